# cached-refusal-hides-ban

**Found by** the model tester `verify-overload-3`. It is a regression of the refusal of retries without a read of the store (e00a4337), and was in no release.

**How it showed.** About 390 students waited for capacity in one lesson, and an edit banned 10 of them. 40 s after its answer, 9 still got `overloaded` and retried. Without the other students, all 10 got `banned` at their next retry.

**Cause.** The owner's cached refusal for capacity came before every check of the join, and the other students' retries kept renewing it. It also preceded an expired token and the lobby.

**Fix.** The cache answers only a join that the owner's roster and schedule would admit. Any other join reads the store, as a first attempt does. In the same run, all 10 get `banned` at their next retry.

**Cost.** One check of the roster in memory per retry.

**Test.** `TestCapacityRefusalHidesNoDecisionOfThePolicy`.
