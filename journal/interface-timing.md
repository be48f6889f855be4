# How long each interface takes

**Problem.** Each feature had a benchmark of its busiest path. Nothing called every operation, command and page, and nothing did so on ten times the usual data.

## Method

All figures are from real processes on 4 cores of a shared 32-vCPU AMD EPYC VM, at a load average of 30 to 140. Differences under a factor of 2 mean nothing. An API call includes its TCP connection, but no TLS. A command includes about 40 ms for the start of its process. Cells are medians of 3 to 5 calls, except for operations that change the cluster, the recordings and the pages' clicks, which ran once.

```sh
go test ./internal/gateway -run '^$' -bench Interfaces -benchtime 1x -interfaces.scale 10  # also -interfaces.postgresql
go test ./internal/recorder -run '^$' -bench Playback -benchtime 1x -timeout 0 -playback.duration 450m
node --experimental-websocket web/tools/measure_pages.js 30 300
```

| Data | Usual size |
|---|---|
| The timed lesson | 30 students, 5 polls, 6 rooms, 500 captions, 5,000 earlier audit records |
| The store | 20,000 schedules, 20 running lessons, 10 schools, 200 revocations |
| The history | 180,000 sessions, 60,000 audit records, 6,000 recordings, 36,000 delivered webhook events |
| A recording | 45 minutes of speech, a screen and two cameras, with a change of speaker every 6 s |

Each is multiplied by ten. One school keeps its size: 2,000 schedules, 18,000 sessions and 600 recordings.

## Gaps, worst first

| Gap | Cause | Change | Before | After |
|---|---|---|---|---|
| The export of 450 minutes failed with `argument list too long` | The filter graph repeated each span of each track up to four times, in one argument of at most 128 KiB | Go computes each overlay's spans, and a file switches them | Failure | The argument has under 1 KB for 10,000 spans. The whole export of that length was not run |
| The export is slow | 43% of its CPU time decodes VP9 and 24% encodes. Overlays that never show were scaled too | Those are omitted | 37 s for 2 minutes | 29 s, in one run each |
| The first page of all attendance grew with the table, on SQLite | Without a bound on `joined_ms`, it sorted every row | Always a lower bound | 108 ms; 603 ms at ten times | 25 ms; 26 ms |
| Each request of a player parsed the recording's index and encoded its cues | No state between requests | A gateway keeps 32 indexes, with their tracks' headers | A seek took 18 ms; 120 ms at ten times | 1.5 ms. With only the index kept, 65 ms remained at ten times |

Two wrong guesses. The first list of schedules after `shard add` waited for 54 s, which looked like a reload. It was the documented `lease.outage_duration` after the preceding restore. And every call on a running lesson took 30 ms, which looked like a connection per call. It is the store's `smallGroupInterval` between consecutive commits of one gateway.

These remain:

- **An export takes a quarter of the recording's length** on four cores, or 11 minutes for this lesson by extrapolation. A recording with one camera decodes less than half as much. Next: export ranges between keyframes in parallel, since FFmpeg 5.1 runs the filters on one thread.
- **`shard add` copies the schedules while joins wait**, so that wait grows with the timetable. Next: copy them before the freeze, and only the later changes during it.
- Lists without a limit, backups and imports are linear in their data.

## API and commands

The usual size uses SQLite. The two larger runs used different cores beside a test suite, so they do not compare the databases.

| ms | Usual | Ten times | Ten times, PostgreSQL |
|---|---|---|---|
| `POST /v1/schedules with 1,000` | 39 | 52 | 114 |
| `GET /v1/schedules` | 108 | 1,618 | 2,412 |
| `GET /v1/schedules?limit=100` | 2 | 3 | 10 |
| `GET /v1/schedules?meeting_prefix=school-1` | 12 | 18 | 42 |
| `GET /v1/schedules?from=DATE&to=DATE` | 3 | 16 | 33 |
| `GET /v1/schedules/MEETING` | 2 | 5 | 8 |
| `GET /v1/schedules/MEETING/ID` | 2 | 3 | 6 |
| `PATCH /v1/schedules/MEETING/ID` | 7 | 6 | 22 |
| `PUT /v1/schedules/MEETING` | 6 | 6 | 25 |
| `DELETE /v1/schedules/MEETING/LESSON` | 6 | 5 | 18 |
| `DELETE /v1/schedules/MEETING` | 8 | 8 | 19 |
| `galemeet meeting schedules` | 231 | 2,054 | 3,027 |
| `galemeet meeting schedules --meeting-prefix school-1` | 70 | 75 | 233 |
| `galemeet meeting schedule extra --size 30 --zone north --start DATE` | 62 | 55 | 195 |
| `galemeet meeting unschedule extra` | 59 | 51 | 154 |
| `BigBlueButton create` | 8 | 9 | 20 |
| `BigBlueButton join role=VIEWER&meetingID=0` | 2 | 3 | 10 |
| `BigBlueButton isMeetingRunning meetingID=0` | 4 | 6 | 11 |
| `BigBlueButton getMeetingInfo meetingID=0` | 4 | 6 | 11 |
| `BigBlueButton getMeetings` | 22 | 61 | 162 |
| `BigBlueButton end` | 12 | 11 | 20 |
| `LTI login and launch, with the platform's signature` | 10 | 11 | 14 |
| `galemeet school register` | 195 | 130 | 250 |
| `galemeet school list` | 48 | 55 | 206 |
| `galemeet school rotate other-1` | 150 | 119 | 723 |
| `galemeet school revoke other-1 --all` | 62 | 58 | 386 |
| `PUT /v1/meetings/MEETING/revocations/TOKEN` | 5 | 6 | 16 |
| `POST /v1/tokens` | 1 | 1 | 1 |
| `POST /v1/tokens (teacher)` | 3 | 5 | 13 |
| `POST /v1/meetings/m/tokens` | 1 | 7 | 11 |
| `galemeet meeting tokens m FILE` | 35 | 47 | 189 |
| `galemeet token --meeting m --participant p --role teacher` | 52 | 56 | 160 |
| `galemeet token revoke ID` | 49 | 54 | 164 |
| `galemeet connection-test-link https://meet.example` | 37 | 35 | 92 |
| `GET /v1/meetings/MEETING with a lobby` | 11 | 10 | 21 |
| `admit_all until all have joined` | 25 | 103 | 249 |
| `open_poll, all votes and close_poll` | 54 | 209 | 216 |
| `open_rooms and close_rooms` | 22 | 120 | 488 |
| `POST /v1/meetings/MEETING/captions` | 30 | 58 | 49 |
| `POST /v1/meetings/MEETING/chat` | 30 | 64 | 62 |
| `POST /v1/meetings/MEETING/moderation` | 30 | 59 | 56 |
| `GET /v1/meetings/MEETING` | 29 | 12 | 63 |
| `GET /v1/meetings/MEETING/participants/teacher` | 30 | 10 | 58 |
| `GET /v1/meetings` | 2 | 6 | 9 |
| `GET /v1/meetings/MEETING/polls?lesson_id=ID` | 23 | 110 | 181 |
| `GET /v1/meetings/MEETING/polls.csv?lesson_id=ID` | 22 | 104 | 208 |
| `GET /v1/meetings/MEETING/captions.vtt?lesson_id=ID` | 21 | 54 | 107 |
| `GET /v1/meetings/MEETING/quality?lesson_id=ID` | 10 | 14 | 38 |
| `GET /v1/meetings/MEETING/attendance?lesson_id=ID` | 9 | 18 | 30 |
| `GET /v1/meetings/MEETING/attendance.csv` | 17 | 22 | 45 |
| `GET /v1/meetings/MEETING/audit?limit=100` | 11 | 11 | 33 |
| `GET /v1/meetings/MEETING/audit` | 60 | 513 | 1,094 |
| `GET /lesson-attendance.csv` | 12 | 18 | 34 |
| `galemeet meeting list` | 49 | 58 | 130 |
| `galemeet meeting show MEETING` | 61 | 55 | 147 |
| `galemeet meeting attendance MEETING` | 83 | 76 | 202 |
| `galemeet meeting audit MEETING` | 189 | 1,165 | 2,161 |
| `galemeet quality MEETING` | 64 | 73 | 252 |
| `end` | 10 | 26 | 36 |
| `GET /v1/attendance?participant_id=s21-1` | 9 | 10 | 26 |
| `GET /v1/attendance?meeting_prefix=school-1&from=DATE&to=DATE` | 15 | 22 | 47 |
| `GET /v1/attendance?from=DATE&to=DATE` | 69 | 502 | 728 |
| `GET /v1/attendance.csv?meeting_prefix=school-1` | 177 | 170 | 324 |
| `GET /v1/attendance?limit=1000` | 24 | 26 | 47 |
| `GET /v1/attendance/lessons?meeting_prefix=school-1` | 32 | 33 | 58 |
| `GET /v1/attendance/lessons?limit=100&from=DATE&to=DATE` | 14 | 17 | 39 |
| `GET /v1/attendance/lessons?participant_id=s21-1` | 13 | 23 | 33 |
| `GET /v1/audit` | 11 | 11 | 31 |
| `GET /v1/webhook/backlog` | 20 | 21 | 71 |
| `GET /v1/webhook/rejected` | 9 | 10 | 26 |
| `POST /v1/webhook/resend` | 11 | 15 | 36 |
| `galemeet attendance sessions --meeting-prefix school-1` | 325 | 308 | 441 |
| `galemeet attendance lessons --meeting-prefix school-1` | 106 | 80 | 207 |
| `galemeet audit` | 63 | 53 | 172 |
| `galemeet history retention` | 71 | 51 | 155 |
| `galemeet webhook export` | 65 | 403 | 1,614 |
| `galemeet prune --keep 90d` | 76 | 64 | 261 |
| `galemeet history erase` | 84 | 171 | 391 |
| `galemeet webhook replay --since DATE` | 68 | 195 | 363 |
| `GET /v1/recordings?limit=100` | 4 | 3 | 12 |
| `GET /v1/recordings?meeting_prefix=school-1` | 10 | 35 | 14 |
| `GET /v1/recordings?meeting_id=MEETING` | 2 | 1 | 7 |
| `GET /v1/recordings?limit=100&participant_id=teacher-1` | 1 | 6 | 10 |
| `GET /v1/recordings?limit=100&from=DATE` | 2 | 3 | 5 |
| `GET /v1/recordings/ID` | 1 | 1 | 2 |
| `PATCH /v1/recordings/ID` | 5 | 6 | 24 |
| `POST /v1/recordings/ID/links` | 4 | 5 | 21 |
| `DELETE /v1/recordings/RECORDING` | 5 | 5 | 21 |
| `BigBlueButton getRecordings` | 21 | 19 | 40 |
| `BigBlueButton getRecordings meetingID=class-1` | 2 | 2 | 6 |
| `BigBlueButton getRecordings recordID=ID-ID` | 2 | 1 | 4 |
| `BigBlueButton publishRecordings publish=true&recordID=ID` | 7 | 6 | 29 |
| `BigBlueButton updateRecordings meta_name=x&recordID=ID-1` | 8 | 6 | 23 |
| `BigBlueButton getRecordings recordID=ID-ID,54` | 9 | 25 | 37 |
| `BigBlueButton deleteRecordings` | 7 | 6 | 18 |
| `galemeet recording list --meeting-prefix school-1` | 76 | 87 | 124 |
| `galemeet recording share ID --link https://meet.example` | 53 | 53 | 158 |
| `GET /v1/status` | 3 | 3 | 10 |
| `GET /v1/provider-groups` | 2 | 1 | 2 |
| `galemeet status` | 64 | 58 | 212 |
| `galemeet status --nodes` | 64 | 63 | 124 |
| `galemeet cluster show` | 48 | 41 | 82 |
| `galemeet backup FILE` | 1,005 | 8,093 | 4,122 |
| `galemeet restore` | 360 | 1,692 | 2,378 |
| `start after the restore, until every node is ready` | 1,809 | 4,597 | 6,830 |
| `the first join after that, with a lease.outage_duration of 10 s` | 9,855 | 9,878 | 9,816 |
| `the longest join during the following` | 1,053 | 7,386 | 5,893 |
| `galemeet shard add, shard 1` | 1,731 | 10,924 | 8,516 |
| `the longest join during the following` | 677 | 3,851 | 4,233 |
| `galemeet shard add, shard 2` | 1,121 | 7,326 | 9,452 |
| `GET /v1/schedules?limit=100` | 3 | 3 | 9 |
| `GET /v1/schedules?meeting_prefix=school-1` | 14 | 24 | 46 |
| `GET /v1/status` | 2 | 3 | 6 |
| `galemeet cluster apply, moving a global controller` | 1,443 | 3,904 | 6,223 |
| `galemeet history import` | 5,058 | 52,791 |  |

The migration of the store was not run again: [500,000 keys take 24 to 28 s](store-format-3.md). [Lessons of 3,000](polls.md), [captions](captions.md#figures), [launches](learning-platforms.md#recorded-runs-of-benchmarklaunches) and [50 million sessions](history-database.md#recorded-runs) have their own benchmarks. The quality report above has almost no impairments; [its entry](quality-summaries.md) has the cost of summaries.

## Recordings

| ms | 45 minutes | 450 minutes |
|---|---|---|
| Writing the index | 39 | 424 |
| The first request for the manifest, and a later one | 12, 6 | 78, 2 |
| The first range of a track | 9 | 65 |
| A whole camera track, of 250 MB or 2.5 GB | 220 | 2,420 |
| Chromium: the page until its first pictures | 400 | 728 |
| Chromium: pictures after a seek | 138 | 395, before the tracks' headers were kept |

## Pages in Chromium

| ms | 30 members | 300 members |
|---|---|---|
| The meeting page until its join button | 563 | 831 |
| From that button to the teacher's first picture | 714 | 658 |
| Opening the list of people | 63 | 89 |
| CPU time for a raised hand, with that list closed and open | 7, 16 | 7, 17 |
| 25 simultaneous chat messages until all are shown | 79 | 106 |
| The dashboard | 298 | 363 |
| The connection test's page, and its run | 260, 8,640 | 455, 8,880 |

A linter and tests ran on the same cores. A chat message from each of 300 members at once never completed: the meeting's chat budget refuses a part, and the script, unlike the page, does not retry.
