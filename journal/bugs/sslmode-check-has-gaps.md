# A remote database could be used without a chosen `sslmode`

**Found by** the model tester `operator-6`.

**How it showed.** A URL with the hosts `localhost,REMOTE`, or with an empty `sslmode=`, was accepted, and the remote server was not verified.

**Cause.** The check read only the first host, and looked only for the word.

**Fix.** Every host counts, and `sslmode` needs a value.

**Cost.** Such a URL must be corrected before the upgrade.

**Test.** `TestInvalidURLIsRefusedWithoutItsPassword`.
