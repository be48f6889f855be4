# import-moves-teacher-into-other-class

**Found by** the model tester `verify-lessons`, in Chromium.

**How it showed.** A teacher prepared the next period alone. The portal deleted the timetable and imported it unchanged, and the page entered the current period with camera and microphone. The documented change to an added lesson took them along too, against rule 11.

**Cause.** Between both requests the teacher's lesson was the only one, and so open. The page took the restored period for an added one. Its reload restores the sources.

**Fix.** The page changes by itself only if its own lesson has been the open one throughout, and stops the sources first.

**Rejected.** Remembering the IDs of the lessons seen: an import in several requests briefly opens past periods that the page has never seen.

**Cost.** A teacher who entered a lesson before it opened gets only the offer of an added one.

**Test.** `web/test/added_lesson.test.js`.
