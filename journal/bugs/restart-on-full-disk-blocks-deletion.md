# restart-on-full-disk-blocks-deletion

**Found by** the model tester `verify-recording-2`.

**How it showed.** The gateway and the recorder were restarted while SQLite's disk was full. `recording delete` then failed with `disk I/O error (4874)`, and freed nothing.

**Cause.** SQLite's last connection deletes `history.db-shm`, and the next one needs 32 KiB for it even to read. The command reads the recording before it [deletes the media](full-database-blocks-deletion.md).

**Fix.** The command releases the reserve, as `prune` does.

**Cost.** In that state the API and `recording list` still answer 503, until one of the three commands has run. The IDs are the names in `recording.directory`.

**Test.** The end of `TestErasureAndPruneWorkRepeatedlyOnAFullDisk`.
