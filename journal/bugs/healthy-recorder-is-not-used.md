# healthy-recorder-is-not-used

**Found by** the model tester `recording`.

**How it showed.** Two idle recorders reached the leader but no gateway, and a recording waited for 60 s beside a working third. After a leader's SIGTERM, a start was refused with "0 running".

**Cause.** A placement avoided only the previous recorder. A new leader listed the recorders before their first polls.

**Fix.** A lesson avoids all recorders that it has tried since the last join, and repeats the oldest first. For its first 2 s, a leader answers the list with `UNAVAILABLE`, which refuses no start.

**Cost.** Each unreachable recorder still costs a new recording 2 s. `galemeet status` takes up to 2 s longer after an election.

**Test.** `TestPlacementTriesEveryRecorderBeforeItRepeatsOne`, `TestNewLeaderDoesNotReportAnEmptyFleet`.
