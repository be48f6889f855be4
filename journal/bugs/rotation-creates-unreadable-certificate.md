# Root's rotation created a key that the recorder could not read

**Found by** the model tester `restore`.

**How it showed.** After the changelog's `rotate certificates`, `recorder.key` belonged to root, and the recorder exited.

**Cause.** Only an existing file gave its owner to the new one.

**Fix.** A new file gets the owner and mode of the gateway's.

**Cost.** None.

**Test.** `TestRotationKeepsOwnerAndMode`.
