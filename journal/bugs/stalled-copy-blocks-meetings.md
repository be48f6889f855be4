# stalled-copy-blocks-meetings

**Open. Found by** the model that fixed [failed-addition-freezes-meetings](failed-addition-freezes-meetings.md), of which it is the remainder. It was not run on real processes.

**How it shows.** Most new members hang on their disks during the copy of `shard add`, and still answer. The moving meetings take no join or change until the operator stops those members. No write is lost.

**Cause.** The leader cancels an addition only for members that are silent or report failures. A timeout for the whole copy [has failed before](large-shard-addition-never-ends.md).

**Not tried.** Each member could report its copied bytes, so that the leader can time the absence of progress.

**Test.** `TestAdditionFailsIfItsMembersAnswerWithoutProgress`, expected to fail. Members that have not started stand in for blocked disks.
