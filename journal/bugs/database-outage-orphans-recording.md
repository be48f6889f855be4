# database-outage-orphans-recording

**Found by** the model developer who fixed [restore-orphans-running-recording](restore-orphans-running-recording.md), by reading, and shown by the model tester `verify-recording-2`.

**How it showed.** A recording began while PostgreSQL was down. The disks of the store and the recorder were lost before it returned. After the restore, the segments stayed unlisted, and `history erase --delete-recordings` answered that no recording had the teacher's voice.

**Cause.** A recorder wrote the description only after its registration in the database, and read the IDs for it only then.

**Fix.** A recorder reads the IDs at its start, and writes the description without waiting for the registration.

**Cost.** One read per start of a recorder. One that has never reached the database since its start still cannot write a description; the gateway's log counts such a recording.

**Test.** `TestRecordingThatBeginsInADatabaseOutageIsAdoptable`.
