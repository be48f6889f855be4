# Second reading of the changed media tests

A model that had written none of them read the changes to existing tests since b5090c41.

## Restored

| Test | Change | Now |
|---|---|---|
| `TestSaturatedLoop…` | Its limit of padding rose from 18 to 20% | The old limit was not wrong. The loop pads 19.2%, which is an expected failure, and fails above 19.5% |
| `TestDeferredViewerKeeps…` | It expects a deferral of one picture instead of two | That is right, but its 12 lost reports then spanned less time, and it also passed without the code that it tests. With 16 it fails without that code again |
| `short-queue`, `fifteen-viewers-fit-in-time` | Expected failures on 24 seeds became passing cases on 8 | The bug is rarer, and still open: 2 and 1 of 120 seeds have a late downshift (1 to 96, and 24 from 8840001). Both run on those 24 seeds again, where they may fail twice, and only by check 10. The 8 passing seeds remain beside them |

## Confirmed

| Test | Why the new one is as strict |
|---|---|
| `TestDeferMorePictures…` | It asserted the wait for a third picture, which [caused freezes](../bugs/admission-leaves-no-margin.md). The tolerance is the same |
| `TestCapacityFollowsTheCPUTime…` | The capacity fell from 98 to 88% of the CPU on purpose, and the expected value with it. The tolerance is the same |
| `TestCollapseLastsUntil…` | It asserted a pause of a viewer without loss or delay, which was the bug. Its assertion remains for loss, and two were added |
| `TestSlotStatusApplies…` | A joined client must now apply a report that is newer than its gateway's status. The old assertion holds after such a status, and another test covers the rest |
| `TestLimitKeyframesOfConsecutiveJoins`, `TestLoopThatLosesCPU…` | A lower limit, and more cost factors. Those of b5090c41 keep every assertion |
| The link emulator (459959cd) | The old test asserted a drop that Linux does not make. The limit of 74 slow downshifts is unchanged, and 187 are an expected failure |
| The browser tests (510c999e) | Each change removes an allowance or adds a bound |
| The checker and the scorer (39902772) | They only add a check and criteria |
