# ending-meeting-refuses-joins

**Found by** the model tester `tester-core`.

**How it showed.** An empty meeting refused every join for 42 s.

**Cause.** Its ending waited for the confirmation of a dead, abandoned forwarder.

**Fix.** A meeting does not end, and cancels an ending that it has not requested yet, while a forwarder is abandoned.

**Cost.** Its assignment stays up to a minute longer.

**Test.** `TestEmptyMeetingWithAbandonedForwarderAdmitsJoins`, `TestEndingIsCanceledWhenItsForwarderIsAbandoned`.
