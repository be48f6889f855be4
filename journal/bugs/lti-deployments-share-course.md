# lti-deployments-share-course

**Found by** the model tester `access`.

**How it showed.** Two deployments' courses with the context ID 12 were one meeting, with each other's teachers and chat.

**Cause.** The meeting ID omitted the deployment, within which alone LTI makes a context ID unique.

**Fix.** The store records which deployment owns `lti:CONTEXT_ID`. Another registered one gets a meeting ID with its own ID, and keeps that.

**Rejected.** Adding the deployment to every ID, or to all but the first deployment's: existing courses would lose their history and schedules.

**Cost.** One key per course, and a read of the global group at each gateway's first launch of it. Not measured. A restore [keeps the owners](restore-swaps-lti-courses.md).

**Test.** `TestServeLTIOnRealCluster/SeparateDeployments`.
