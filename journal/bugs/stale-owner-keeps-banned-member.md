# stale-owner-keeps-banned-member

**Found by** a model, as the limit of [stale-owner-admits-banned-student](stale-owner-admits-banned-student.md). The model tester `core-8` showed its effects on recordings and moderations on real processes (stale-owner-records-after-disabling, earlier-edit-undoes-later-unban).

**How it showed.** A lesson's owner was cut off from the global leader, but reached its shard. A member whom an acknowledged edit had banned stayed until the owner's replacement or the next newcomer. A teacher could also admit a banned student from the lobby. After `recording_disabled`, 4 s more were recorded, and a resumption was acknowledged. The successor applied an edit's ban after the API's later `unban`.

**Cause.** Only the leader's notification and a newcomer's read gave the owner an edit.

**Fix.** A join that leaves the lobby, a `start_recording` and a moderation of the API wait for a read of the assignment, like a newcomer. After 0.5 s without the leader, a gateway watches the stored assignments, and reads each of its own once to cover that time.

**Rejected.**

- A read per meeting and tick: in an outage of the global group, 20,000 meetings would send their shards 40,000 reads per second, although no edit is possible then.
- A permanent watch: every gateway would get every assignment's writes.
- A watch from an earlier version, without the reads: the gateway does not know at which version it lost the leader.

**Cost.** Those requests wait for one or two reads, and get `unavailable` if they fail. A leader's silence of over 0.5 s, as in most elections, costs one read per meeting, with one in flight per gateway and shard.

**Tests.** `TestEditReachesMembersOfOwnerWithoutGlobalLeader`, `TestAcknowledgedBanHoldsInLobbyOfOwnerThatIsCutOffFromLeader`, `TestEditDoesNotUndoLaterModerationOfAPI`, `TestOwnerWithoutNotificationRefusesDisabledRecording`.
