# unmounted-storage

**Found by** the model tester `recording`.

**How it showed.** The volume of `recording.directory` was unmounted for some seconds. A complete recording became `failed` for good, and a deletion succeeded without deleting the media.

**Cause.** A missing directory was taken for an empty one. A recorder would also have written to the mount point, where the volume hides the segments later.

**Fix.** The directory gets a marker file at its first use, and the database remembers that path. Each write, list and deletion requires the file before and after it.

**Rejected designs.** None was built. Creating the marker at each start repeats the bug if a node starts without the volume.

**Cost.** Two `stat` calls per operation. An operator who replaces the volume with an empty one must create the file. A new path or a new database while the volume is unmounted still marks the mount point.

**Test.** `TestUnmountedVolumeDelaysUploadsFinishingAndDeletion`.
