# slow-classes-refuse-burst

- **Found by** the model developer of [the third attempt at running-classes-refused](running-classes-refused.md#third-attempt-undone), in simulation. The model tester `verify-overload-2` showed it on real processes. It was never released.
- **Symptom:** after 150 slowly filling classes of 12 had ended, 500 pairs opened on the same fleet, now empty. 372 of their 1,000 members were refused as `overloaded`, and waited for up to 20 s.
- **Cause:** the leader reserved a slow class's growth for each new meeting, until it had learned the new sizes.
- **Fix:** the attempt is undone. In the same run, nobody is refused and the longest join takes 49 ms.
- **Test:** `TestPairsAreAdmittedAfterFastAndSlowClasses`.

Simulator in flow mode, seeds 8101 to 8103, after 30 periods of 10 classes that fill over 60 s:

| Workload | Measure | With the attempt | Without |
|---|---|---|---|
| `small-meeting-burst.yaml`, which fills under two thirds of the fleet | Refused sessions | 309, 285, 300 | 0, 0, 0 |
| | Longest admission | 38, 34, 38 s | Under 0.1 s |
| 80 slow classes within 50 s, which exceed the fleet | Refused sessions | 409, 538, 490 | 406, 534, 482 |

**Why the earlier bug is not worse.** It needs an overload, in which explicit refusals are promised, and the attempt refused as many sessions there. It only chose better whom to refuse: new classes instead of the last members of running ones. The regression refused meetings without any overload.

**Cost.** running-classes-refused again occurs in every period, not only in the leader's first.
