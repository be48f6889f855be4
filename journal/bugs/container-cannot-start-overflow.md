# container-cannot-start-overflow

**Found by** the model tester `tester-operator`.

**How it showed.** In a root with only the binary, every node was ready, and each start command failed.

**Cause.** The image had no shell, and the check at startup read only the mode bits.

**Fix.** The image is Debian with `ssh`. The check also requires the interpreter of the `#!` line. The new image has not been built: no container engine was available.

**Cost.** A larger image. Not measured.

**Test.** `TestCheckCommandsRequiresInterpreter`.
