# running-classes-refused (partly fixed)

- **Found by** a model, in the measurements of [growth-prediction.md](growth-prediction.md).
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
