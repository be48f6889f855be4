# `history confirm-time` stored a future time, or lost its time

**Found by** a model's [review](../reviews/late-changes.md). Tests with a real store then reproduced both cases.

**How it showed.** On a host with a fast clock, the command failed and left a future time in the store. A controller that later started with a fast clock reported that time at once. And a controller with a slow clock could replace a confirmed time before the others had read it, so the command failed.

**Cause.** The command wrote `clock-peak`, which every later start trusts and which controllers write too.

**Fix.** It writes its own key, `clock-confirmation`. A controller applies each write once, up to its own clock, and none from before its start. The command repeats the write until the reports have reached its time. Only those reports outlast it.

**Rejected.** Comparing the time with the controllers' clocks first. The store has only their limited reports.

**Cost.** One more read per report of a controller.

**Test.** `TestConfirmationAheadOfTheControllersRaisesNoPeakTime`, `TestControllerIgnoresConfirmationFromBeforeItsStart`, `TestRunningControllerReportsTheTimeThatAnOperatorConfirms`.
