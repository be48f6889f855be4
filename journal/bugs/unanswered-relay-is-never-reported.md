# unanswered-relay-is-never-reported

**Found by** a model, while it reproduced relay-fault-fences-wrong-end.

**How it showed.** After the publisher had moved, a viewer on a forwarder without relays had no video for the 30 s observed, in 2 of 2 runs.

**Cause.** A subscription could time out only after its first answer.

**Fix.** An upstream forwarder that sends nothing for 5 s after the first subscription is reported. The longer timeout lets a new owner tell it of its peer first.

**Cost.** Such a path is repaired after about 8 s (calculated).

**Test.** `TestUpstreamThatNeverAnswersIsReported`.
