# A comment in `token.keys` broke its rotation

**Found by:** the model tester `operator`.

**Symptom:** With `# production` as the first line, two rotations revoked nothing. With a longer comment, the new file could not be loaded.

**Cause:** The rotation split the file into words, while the keyring read lines and skipped comments.

**Fix:** Both use one parser. A rotation keeps the comments, and refuses a file that the keyring would refuse.

**Cost:** None.

**Test:** `TestRotateTokenKeysReadsCommentsAsTheKeyringDoes`.
