# expiry-during-store-outage

**Found by** the model tester `lessons`.

**How it showed.** The store stopped 0.2 s before a teacher's timeout. The teacher's resume was acknowledged, and the lesson ended when the store returned.

**Cause.** The outage is noticed after 1 s. By then the expiry was in a commit, which cannot be withdrawn, and the resume ignored that commit.

**Fix.** A commit that starts after the timeout must succeed before the expiry is written. While an expiry may still apply, the resume gets `unavailable`.

**Rejected without a trial.** Refusing the resume alone gives no wrong answer, but the member still expires during the outage.

**Cost.** One read-only transaction before each batch of expiries. Not measured.

**Test.** `TestMemberResumesDuringOutageThatStartsBeforeItsTimeout`, `TestResumeIsRefusedWhileExpiryMayApply`.
