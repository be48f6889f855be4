# one-error-disables-segmentation

**Found by** the model tester `review`, by reading.

**How it showed.** One EIO turned UDP segmentation off until a restart.

**Cause.** The error of one route was taken for that of the socket.

**Fix.** Only the refused message is sent in separate datagrams.

**Cost.** A route that cannot segment costs one failed system call per message, unless `disable_segmentation` is set. Not measured.

**Test.** `TestKeepSegmentationAfterErrorOfOneRoute`, with an injected EIO.
