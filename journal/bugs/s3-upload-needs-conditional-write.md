# s3-upload-needs-conditional-write

**Found by** the model tester `reports`.

**How it showed.** A service that answers `If-None-Match` with 501 got no object, and nothing said why before the first recording.

**Cause.** Every upload was conditional, although a name always has the same content.

**Fix.** Uploads are unconditional. At its start, a recorder writes, lists, reads and deletes a test object, and logs an error if that fails.

**Cost.** A repeated upload adds a version in a versioned bucket. The bucket no longer refuses other content under an existing name; no caller writes that.

**Test.** `TestBucketNeedsNoConditionalWriteAndProbeReportsOtherRefusals`, `TestStorageThatCannotWorkIsLoggedAtTheStart`.
