# losses-are-unmarked

**Found by** the model tester `recording`.

**How it showed.** Two crashes just after a start and a resume lost 49 s with `gap_count` 0, and one loss was shown as a pause. An outage between the recorder and its forwarder lost 20 s of speech, of which 25 ms were marked. A lesson with `policy.record` and no free recorder had neither a listed recording nor an event.

**Cause.** Only a recorder created a recording's row, and gaps were inferred from neighboring segments. A freeze was marked only at a camera's keyframe or after a failover.

**Fix.** Each commit that changes a recording's status or recorder emits an event. The ingester creates the row from it, and stores it in `recording_changes`. The index takes each gap's cause and duration from those changes, on the gateways' clocks. Segments of sessions without a change, as those of b5090c41, keep the earlier estimate. The Go client reports a forwarder's silence, and the recorder marks it.

**Not marked.** The failover of a publisher's forwarder that is not the recorder's, unless a camera freezes: the recorder cannot tell it from a pause in speech. With real processes on one machine, one SIGKILL lost 180 ms of speech, and one SIGSTOP 380 ms.

**Cost.** One outbox event and one row per change. A start that takes 1 s or more now counts as a gap.

**Test.** `TestEachChangeOfARecordingHasAnEvent`, `TestGapsFollowTheChangesOfTheRoster`, `TestSilenceOfTheForwarderIsAGapWithoutACamera`, `TestEachResultOfARecordingIsAnnouncedOnce`. `TestRecordingAgreesWithTheRosterUnderRandomFaults` compares each stored frame and gap with the roster's periods (`-fault-seed`), and `TestPeriodCheckerReportsInjectedViolations` checks its checker.
