# A backup replaced links and FIFOs, and killed backups left files

**Found by:** model testers, the leftover files by reading.

**Symptom:** A symbolic link or FIFO at the path became a regular file, so its target got no backup. Each killed backup left up to two `.partial` files.

**Cause:** The rename did not examine its target, and nothing knew the random names of earlier temporary files.

**Fix:** `backup` follows a link, refuses a dangling link and any file that is not regular, and deletes its path's temporary files that have had no write for 30 minutes.

**Attempts:** None failed.

**Cost:** One directory listing; not measured.

**Test:** `TestBackupChecksItsPath`.
