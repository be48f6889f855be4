# followers-defragment-together

**Found by** the model tester `t-ops`.

**How it showed.** Once, under heavy load, both followers defragmented together, one won an election, and no term started for 13 s.

**Cause.** Only random timing kept them apart. A defragmenting member applies nothing, but can be elected.

**Fix.** A member first takes the store key `defragmentation`. Another takes it over after 10 minutes. A member that is elected while it defragments transfers the leadership at once. Earlier releases ignore the key.

**Cost.** Two writes per defragmentation.

**Test.** `TestOnlyOneMemberDefragmentsAtOnce`, `TestDefragmentingMemberTransfersLeadership`.
