# The owner of a secret with a foreign group could not rotate it

**Found by:** the model tester `tester-store`.

**Symptom:** `rotate token-key` failed with `chown: operation not permitted`.

**Cause:** Since rotations keep a file's group, they give that group to a new file, which only root or a member may do.

**Fix:** If that is refused, the rotation syncs its temporary file and then overwrites the existing one in a single write.

**Attempts:** Dropping the group was rejected, because the nodes may read the file through it.

**Cost:** The overwrite is not atomic. A node keeps its previous keys while a file is invalid, and after a crash the temporary file has the new content.

**Test:** `TestOwnerOutsideGroupReplacesSecret`, which needs root.
