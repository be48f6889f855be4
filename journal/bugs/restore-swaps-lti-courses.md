# restore-swaps-lti-courses

**Found by** the model tester `clients-7`, before a release, as was lti-cache-keeps-former-owner.

**How it showed.** Two deployments first launched one context ID after a backup. After its restore, the second deployment's teacher launched first, and entered the other's class. Separately, after a deployment was removed and registered again, one gateway sent both courses to one meeting.

**Cause.** Only the store knew [which deployment owns a meeting](lti-deployments-share-course.md). The cache's key had the list of deployments, which can return to an earlier value.

**Fix.** Each new owner gets the audit record `claim_course:DEPLOYMENT_ID`. If a restored store has no owner for a course of a school with several deployments, the last such record decides. The cache's key has the identity of the gateway's copy of the school, which every write and restore replaces.

**Rejected.** Long meeting IDs for every later deployment need no state, but would change the documented ID under which portals store schedules.

**Cost.** One audit record per course. After a restore, such a school's first launch of a course needs the history database. If that has lost the record too, the first launch decides again.

**Test.** `TestRestoreKeepsOwnersOfLTICourses`, `TestServeLTIOnRealCluster/SeparateDeployments`.
