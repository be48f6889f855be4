# rehoming-refused

**Open.** Found by a model that read this journal.

**How it shows.** After a loss beyond the failover reserve, that is one of two forwarders or two of more, a survivor refuses re-homing at 30 to 70% of its CPU time. A real run of two forwarders on a starved machine also refused one offer without a fault.

**Cause.** A survivor reserves every layout with all cameras on, and keeps slack for keyframes. A forwarder that was starved cannot see the end of the shortage, and regains its capacity over 30 s.

| Attempt | Result |
|---|---|
| A reserve for a fleet of two | `camera-surge.yaml` in flow mode admits 868 instead of 1,259, below its minimum of 1,100. Two losses remain uncovered |
| Re-homing counts on all cores unless the forwarder is starved now | Three of four seeds with a throttle and a kill do not change. In seed 991526, refusals fall from 191 to 33, and freezes rise from 92 to 215 |

Admission by the cameras that are on was not built: the next camera surge would take base layers from viewers that no fault touched.

**Test.** `TestKnownBugsOfOverloadAndFailover/survivor-reserves-cameras-that-are-off`.
