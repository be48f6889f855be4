# teacher-speech-is-lost

**Found by** the model tester `recording`.

**How it showed.** Beside three students' open microphones, a recording of teachers had nothing of a quiet teacher. Four stalls of 1 s in a lossless uplink cost about 80 audio frames, without a gap.

**Cause.** The forwarder filled the recorder's three slots from all speakers, and the recorder then discarded the students. It also dropped every frame that would play over 60 ms late, which a backlog does once the silence before it is in a closed segment.

**Fix.** While only teachers are recorded, the main room has a second selector for them, which fills the recorder's slots. An audio track queues late speech, and catches up by shortening pauses: 100 ms or more that are 20 dB below the recent speech. Speech beyond a backlog of 10 s is a marked gap.

**Rejected and wrong guesses.** The scope in the recorder's admission could be outdated by its commit, so it is part of the meeting's state. Closing segments later would lengthen what a crash loses. A fixed level for pauses would drop a quiet teacher, or never catch up in a noisy room.

**Cost.** Up to four more audio streams are relayed between loops. After a stall, the voice can lag its picture until the speaker has paused for as long.

**Test.** `TestRecorderOfTeachersHearsAQuietTeacherBesideLouderStudents`, `TestBacklogOfAStalledUplinkLosesNoSpeech`, `TestSpeechBeyondTheLongestBacklogIsAMarkedGap`.
