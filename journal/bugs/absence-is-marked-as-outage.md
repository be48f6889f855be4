# absence-is-marked-as-outage

**Found by** the model tester `clients-10`. The fix of [publisher-outage-is-unmarked](publisher-outage-is-unmarked.md) caused it.

**How it showed.** The gateway stalled for 1.4 s while a teacher with a camera pressed Leave. The teacher's whole absence of 33 to 37 s became a `freeze`, in 3 of 4 runs.

**Cause.** The camera stopped over 1 s before the roster removed the teacher. The recorder took every removal during an outage for an expiry.

**Fix.** An absence is a gap only if the member had no frame for 10 s before the removal. A new join that replaces the member still extends the gap to its first frame.

**Cost.** The wait for the late departure remains a gap, because it looks like a frozen camera.

**Test.** The case "absence after a departure that is committed late" of `TestOutagesOfAPublisherAreGapsAndItsPausesAreNot`.
