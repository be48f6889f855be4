# running-classes-refused (partly fixed)

- **Found by** a model, in the measurements of [growth-prediction.md](../growth-prediction.md).
- **Symptom:** more slowly filling classes open than fit, and their last members are refused.
- **Cause:** imminent growth came from a join rate with a memory of 1.5 s, so a slow class looked like a small meeting however long it grew.
- **Fix:** a rate that has lasted for 12 s is extrapolated over a minute. Younger meetings borrow the mean gain of all growing meetings. This growth only refuses new meetings.
- **Failed attempts:** lending the whole arrival share, also that of fast classes, made tutoring sessions count as classes. `herding.yaml` refused a join on 3 of 3 seeds. Adding the growth to the imminent load also changed the ranking of forwarders, and `TestDistributeJoinsWithStaleReports` reached 1.253 times the mean load, against 1.25.
- **Still open:** classes that open within about 15 s of the first give no evidence yet. Their first joins equal those of a burst of small meetings, which must be admitted.
- **Cost:** none showed in the pass counts or admissions of ten scenarios on ten seeds each (simulator, flow mode).
- **Tests:** `TestSlowlyFillingClassesKeepCapacityForTheirLastMembers`. `TestSlowClassesThatOpenTogetherKeepCapacityForTheirLastMembers` is an expected failure.

Mean admitted share of the members of running classes in `overload.yaml` with `member_arrival_spread_s: 60`, simulator seeds 8101 to 8110. The criterion is 95%.

| 80 classes open within | Before | After |
|---|---|---|
| 50 s | 38% | 57% |
| 150 s | 59% | 86% |

## Second attempt

Six stricter admission rules, each on simulator seeds 8101 to 8110 in flow mode. The first two figures are those of the table above. "Burst" is `small-meeting-burst.yaml`, whose fleet ends about 64% full. Its two variants show the share of refused sessions:

- A: the small meetings open from 25 to 45 s, with `arrival_unit: meeting` and `member_arrival_spread_s: 8`.
- B: the members of the classes arrive over 40 s instead of 10 s.

| Rule | 50 s | 150 s | Burst passes | `herding.yaml` passes | A | B |
|---|---|---|---|---|---|---|
| Present | 57% | 86% | 10 | 10 | 0 | 0 |
| An unmeasured meeting reserves its whole expected size | 97% | 98% | 0 | 0 | Not run | Not run |
| It reserves a quarter of its missing members | 59% | 86% | 0 | 1 | Not run | Not run |
| Growth is measured after 6 s instead of 12 s | 71% | 93% | 10 | 10 | 6.9% | 0 |
| Younger meetings do not dilute the mean | 64% | 92% | 10 | 10 | 0 | 8.6% |
| Both | 77% | 94% | 10 | 10 | 10.0% | 4.3% |
| Both, after 3 s | 85% | 95% | 1 | 5 | Not run | Not run |

None was kept. The only rule that reaches 95% in both columns refuses 36% of the burst's sessions. Those that keep the scenarios' criteria leave the bug, and refuse small meetings in a fleet that has room for all.

The order of refusals does hold: in all 20 runs of the present rule, the leader placed its last new meeting at least 14 s before it first refused a member.

## Third attempt, undone

Schools repeat their periods, but the leader forgot a slow arrival as soon as its class was complete. This attempt remembered the mean slow share of the last 200 undeclared meetings, and credited each new one with it. Without it, `TestEarlierSlowClassesKeepCapacityForLastMembersOfTheNext` admits all 20 classes, where 8 fit, and is an expected failure.

Simulator in flow mode, mean of seeds 8101 to 8105. Each workload follows 30 periods of 10 classes that fill over 60 s:

| Workload | Measure | Before | After |
|---|---|---|---|
| 80 slow classes open within 50 s | Refused members of running classes, from their share | 370 | 79 |
| Within 150 s | The same | 91 | 37 |
| `small-meeting-burst.yaml` | Refused sessions | 0 | 299 |

The last row is [a regression](slow-classes-refuse-burst.md): it refused meetings that fit. The next section shows that no rule avoids both.

## A workload that no admission rule can serve

Assume that the leader decides from past events only, ends no admitted meeting, and keeps the load within the capacity.

1. `small-meeting-burst.yaml` permits no refusal. At 30 s, 22 classes and 160 undeclared meetings of 2 to 4 members therefore run.
2. Take a workload with the same events until 30 s. Each of the 160 meetings then gains a member every 3 s, up to 24. The leader has seen the same events, so it has admitted all 160.
3. The running meetings now have about 525 + 160 × 24 = 4,365 members. The fleet holds about 1,790 of them at 95% (seed 8101, with that group's size set to 24), so under 1,900 at 100%.
4. Over half of the members of running meetings are refused, whatever the rule.

This covers classes whose first joins equal those of small meetings that must be admitted. The model tester `t-media` confirmed it for this constructed workload. The same argument covers the test that is expected to fail. Its ninth class exceeds the capacity, and opens before any has a third member. Until then, the 20 pairs of `TestPairsThatOpenLikeSlowClassesAreAdmitted` cause the same events, and they fill a fifth of the forwarder. No rule passes both tests. It does not show that 57% and 86% are the best possible: there, some evidence exists, and the table shows the price of acting on it earlier. A declared size or a schedule supplies the missing information.
