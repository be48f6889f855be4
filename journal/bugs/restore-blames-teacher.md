# restore-blames-teacher

**Found by** the model tester `t4-browser`.

**How it showed.** A student turned the microphone on after a backup. After the restore the page said "The teacher turned off your microphone."

**Cause.** The page named a teacher for every source that the roster had off.

**Fix.** `unpublished` has `isAfterRestore` if that roster is the first of a new cluster generation. The page then says that the source was turned off while the service was recovering, which also holds if a teacher did it meanwhile. The client does not turn the source on again: the restore may also have lost a mute that it had not received.

**Cost.** The position of the generation in a version is now part of the protocol.

**Test.** `web/test/network/restore.test.js`.
