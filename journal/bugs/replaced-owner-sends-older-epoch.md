# replaced-owner-sends-older-epoch

**Found by** the promise checker's check 4, in two [collapsed school hours](overload-freezes.md#traced-school-hours). Their records were not kept, so that they had this cause is an inference.

**How it showed.** On real processes, an owner was paused until its meeting had moved. A member resumed at the new owner, and then at the previous one just before that continued. In 3 of 25 rounds, the previous owner acknowledged the resume with its older assignment. Both clients ignore such an assignment, but took the connection as joined until that owner noticed its replacement.

**Cause.** A resume needs no commit, so that it works during an outage of the store. Nothing else told the owner that it was replaced.

**Fix.** A resume has `assignment_epoch`. An owner with a lower epoch closes the connection with `unavailable`, and asks the store whether it still owns the meeting. The same script then had no older epoch in 20 rounds, of which 7 got that error.

**Rejected.** A read of the store for each resume would end resumes during its outage. A check of the gateway's lease misses an owner that was replaced for its slowness, and still has it. Stopping the meeting on the client's word would let any student do that.

**Cost.** An optional field. A client that omits it can still be sent an older epoch, which the protocol tells it to ignore.

**Tests.** `TestReplacedOwnerSendsNoOlderEpochToResume`, `TestResumeWithUncommittedEpochAffectsNoOtherMember`, `TestResumeNamesHighestAssignmentEpoch`, and the resume in `page.test.js`.
