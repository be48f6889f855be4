# Intermittent test failures

| Failure | Cause | Change |
|---|---|---|
| A nil callback in the tests of `zonecontroller` | The harness omitted three of the driver's callbacks, which only some timings reach | It sets them |
| `address already in use` at the first start of a store member, once | Inferred, not reproduced: a process that a parallel test had forked still held the listener with which `nodetest` probes a port | On Linux, the probe uses another address than any node |
| `audio_loss.test.js`: Firefox conceals 4 to 7.5% on its downlink, with a jitter buffer of 380 to 760 ms | Firefox conceals during stalls of the machine even without loss: 0.8 s per minute when all processes pause for 0.4 s every 4 s. The test itself used 3.2 of its 4 cores, part of it to process unused microphones | A second session of the same page has no loss. What both conceal in the same 500 ms does not count, and shares refer to the samples that were played. Unused microphones are not processed. With 6 s of stalls in the minute, one case still failed, at 2.8%, and another at 2.7% at a load average of 260. The file therefore runs beside no other |
| `publisher_limit.test.js`: a peak of 329 to 647 kbps, or 22 to 30 decoded pictures | With three copies on 4 cores, the test's camera drew as few as 45 of its 60 pictures. The rate was also not sampled while the test read the metrics | Sampling has no gaps. The peak and the decoded pictures are relative to the drawn pictures. Five of six cases failed before, and none after |
| One CI run missed three time limits: `address_change`, `firefox_video` and `video_switch`. The measured values were not kept | Probably stalls of that machine: its `audio_loss` counted 253 ms of them while it ran alone. None of 18 local runs failed, nor one with eight files on 8 cores, so my first guess, a lack of CPUs, was wrong. Pausing all processes for 0.35 s every second reproduces `video_switch`, with 1,016 to 1,311 instead of 800 ms. The other two were not reproduced | The limits are unchanged, but exclude the time that `stalls.js` measures: pauses, steal and run queues. On an idle machine that is none. On a stalled one it excuses too much, because timers also run during a stall. Four files run at a time instead of eight, with their temporary files in memory. The exclusion is [undone](loosened-tests.md), and each file has 8 CPUs of its own |
| `initdb` ends with "caught signal", once, in the tests of `recorder` | Inferred, not reproduced: it has a parent-death signal, which Linux sends when the starting thread exits, and only the server's thread was locked | Every program of `databasetest` runs on a locked thread |
| `restore.test.js`: `ENOTEMPTY` after all assertions had passed, once | Hooks run in the order of their registration, so the site's directory was deleted while the restarted store members still wrote to it | The deletion first ends every node |
| `accessibility.test.js`: the Tab key misses "Show new messages" and "Chat 1", once | Inferred, not reproduced: the test listed the controls between its click on the chat and the page's deferred rendering, which removes both | It first waits until the messages count as read |
| `TestBackupOmitsFlippedBitWithoutThirdCopy`: a member stops because its checkpoint's record is corrupt, once | Inferred from the log, not reproduced in 68 runs: the test read the file of a running member, and flipped a bit at the offsets that it had found. A checkpoint had reused that page meanwhile. My first guess, that the next checkpoint detects the intended flip, was wrong: two members that differ have no majority | The members run without checkpoints during the flip, and the test checks that the first source is corrupt. `flipBit` reads each offset again before it writes |
| `TestTokenCheckDescribesTheRosterOfTheTokensLesson`: paused global controllers answer, in 1 of 4 runs on a loaded machine | Inferred: `kill` returns before the threads have stopped, which `TestPauseReturnsOnceTheProcessHasStopped` shows | `Process.Pause` waits for that. The benchmark's faults send the signal as before |
| `TestReplacedDataIsKeptUntilItsReplacementServes`: 13 of 15 keys, once on a loaded machine | Inferred, not reproduced: it restores an offline backup of one member, which it had killed before that had received the last writes | It first reads all keys through that member |
| The expected failure `TestReleaseExitsOnCurrentStoreFormat` passes, once on loaded cores | Unknown, because its log was not kept. The first controller may have exited. A skipped body gave the same message | The test requires the exit of every controller, and a skipped body skips it |
| `TestSlowReadersOfLargeListsBlockNoOtherList`: 503, once on a loaded machine | The error says that the history lacked the test's own setup | The test first waits until the history has it |
| `TestSecondApplyWaitsForTheMembersOfTheFirst`: "the topology has changed", once at a load average of 250 | [A bug of the leader](bugs/slow-apply-reports-a-conflict.md) | It is fixed, and the test's steps are unchanged |
| `TestAcceptAnyCaseOfBearer` and `TestCallerWithoutSlotCausesNoReadOfNestedSchools`: 503, in the same run | Inferred: the schema migration and the ingester's start counted toward the first request's timeout. The check of the store's generation adds reads to a request, but no wait | `startTestServer` waits until the history is current |
| Three tests of `finisher`: the migration times out, in the same run | It ran within the timeout of `prepareStorage`, which is that of one small transaction | The fixture migrates first |
| `TestTokenCheckDescribesTheRosterOfTheTokensLesson`: `record_unknown`, in the same run | Starvation: each schedule's write took about 4 s, and the check has 2 s. The whole test otherwise takes 6 to 7 s | None |
| `TestStoreRestartsAfterDeletingLogSegmentsAndCompacting`: a timeout, in the same run | Starvation: it used up the harness's 2 minutes during its writes. It takes 23 s on 4 cores at a load average of 100 | None |
| `TestAdditionFailsIfItsMembersAnswerButCannotCopy`, once on starved cores in a build with fixes disabled | Unknown, and not reproduced in 40 runs on 4 shared cores. By reading, two members that are silent for 3 s end the addition with another reason than the expected one. `TestAdditionFailsIfItsMembersAnswerWithoutProgress` passed as often, and needs delays of 2 s to fail | None |
| `teaching.test.js`: the student's microphone stays on after the teacher's button, once on a loaded machine | The teacher pressed it while the microphone was still starting. It then reads "End the turn", and the student, who may speak without a turn, publishes afterwards. Delaying `getUserMedia` by 1.5 s reproduces it | The test waits until the microphone is on in the roster before each of the teacher's two mutes. It then passes with that delay |

## A click on a row that is not yet rendered

`page_integrity.test.js` timed out once on an idle machine, waiting for the notice of a discarded click. In 1 of 46 repetitions, the click reached the moved row itself instead of its button, and did nothing. The likely cause is `content-visibility`, which skips a reinserted row until the next frame. The test now clicks after that frame. The click's timestamp and the assertions are unchanged. A missing microphone or camera, the first guess, changed nothing.

## Two video tests in one CI run

`moving_screen.test.js` and the speaker's case of `video_switch.test.js` failed in one run, of which only the names were kept. Each cause below was reproduced, and is also in e29937d4 where that was run. Which of them CI met is unknown. Timeouts of both files now print the sessions' video statistics.

`moving_screen.test.js` had two causes. The runs used 2 cores of a VM with about 20 to 50% steal, except the last three, which had almost none.

| Cause | Change | Model | Failures before | After |
|---|---|---|---|---|
| [A lost update of the encoding](bugs/screen-freezes-after-smooth-video.md) | The client repeats it | No further load | 2 of 12, and 1 of 12 in e29937d4 | 0 of 16 |
| Chromium's CPU adaptation shrinks a `motion` track, and had not restored it after 90 s. That is a proper reaction to an overload, and not the test's subject | The test disables it. Its waits and limits are unchanged | All processes pause for 0.4 s every 2.5 s | 6 of 7, with waits of 30 s | 0 of 8, on other cores |
| | | The same, beside two busy loops | 2 of 2 | 0 of 3 |

A low uplink estimate was the first guess for the second cause. `qualityLimitationReason` was `cpu`.

The switch to 720p took 280 ms to detect the speaker, about 100 ms to restart the encoder, and then two keyframes that were 300 ms apart. It now takes [one keyframe](screens-and-layers.md#from-a-thumbnail-to-720p). The test also measured its own polling of cached statistics, so it now times the first picture of 720p in the page. Its limit is unchanged, and its file runs beside no other. The table has both changes together, with the medians of 5 runs per cell:

| Model | Before | After |
|---|---|---|
| 6 idle cores | 758 to 877 ms | 493 to 540 ms |
| 4 cores beside four busy loops | 915 to 1,000 ms, 1 failure | 562 to 708 ms |
| 4 cores, and all processes pause for 0.3 s every second | 841 to 1,089 ms, 3 failures | 535 to 801 ms |

e29937d4 failed 1 of 3 runs beside the busy loops, and none of 3 with the pauses. On 2 cores with about 50% steal, both versions mostly fail.

A second model ran both files on 4 cores: beside four busy loops, beside two with pauses of 0.3 s every 2 s, and with pauses of 1.3 to 3.8 s every 12 s. `moving_screen.test.js` passed 6 of 6 runs, and the speaker's case 4 of 4, with rounds of 470 to 669 ms. The longest pauses failed `every layer of L3T1_KEY decodes` in both of their runs, by a keyframe request of the viewer, and they fail it with 792946de too. With pauses of 0.4 to 1.2 s, it passed 4 of 4 times with each build. That case is unchanged.
