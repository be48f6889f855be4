# orphaned-stop-command

**Found by** the model tester `overflow`.

**How it showed.** A killed leader's stop command later stopped a zone with 100 members.

**Cause.** Only the leader enforced the timeout and the cancellation.

**Fix.** A second process of the same binary leads the command's process group, and kills it at the timeout or when its pipe from the leader closes. A parent-death signal would reach only the script, not its `ssh` processes. The command of a paused leader runs until its timeout.

**Cost.** One more process per command.

**Test.** `TestCommandEndsWithKilledLeader`.
