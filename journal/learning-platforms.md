# Learning platforms

**Problem.** A school had to program a portal. Options without numbers were compared by reading the clients of Moodle (`mod/bigbluebuttonbn`) and Canvas (`big_blue_button_conference.rb`).

## Secrets

| Option | Result |
|---|---|
| Derive them from `token.keys` | Backups would lack them, but every key rotation would disconnect every school |
| Store them, and revoke by deletion | A restore revives a deleted one |
| Store them, and give each the ID and time of issue of an API token | Chosen. Revocation, the restore's cutoff and the repair from the audit log apply unchanged. The price is a new secret for every school after a restore |

The school's name is in the URL's path, so a request costs at most four checksums. Canvas builds `https://DOMAIN/bigbluebutton/api/`, so its domain carries that path.

## `create`

Each student's click in Moodle calls `create` if `getMeetingInfo` finds nothing, and Canvas calls it for every join.

| Option | Result |
|---|---|
| A gateway reads, and then adds a schedule | Concurrent clicks split the class |
| Round the start to a time slot | The same, at each boundary |
| Reuse the lesson until its schedule expires | For 2 hours Moodle would send no changed setting, and two lessons would share their join URLs and `recordID` |
| The leader returns the active lesson or replaces it | Chosen. A repeated `create` is one read |

Both platforms send `record=false` by default. It can be neither refused nor ignored, hence `policy.recording_disabled`. Moodle knows only the `recordID` that equals `internalMeetingID`, so a lesson's recordings are formats of one.

## `join`

The response is the meeting page with the token in it, because a browser's history keeps the targets of redirects. The signed URL cannot be single-use: both platforms sign the same one when a student returns. The browser's history keeps it. These options were compared by reading:

| Option | Result |
|---|---|
| Bind the URL to its first browser with a cookie | The computer's next user has that browser, and a student who changes devices is refused |
| Refuse a navigation that no platform page has started (`Sec-Fetch-Site: none`) | It would stop a click in the history, but also the platforms' mobile apps, which open the system's browser. Any other page with the link passes |
| Require `createTime` | It is optional in BigBlueButton's API, so other clients would stop working |

No rule can refuse a copy and accept the original, because they are the same bytes. Canvas's `join_url` has only the user's name, ID, avatar and pronouns, the meeting, a password and `createTime`; Greenlight's `join_meeting` has the name, role, avatar, meeting and `createTime`. A second click in one lesson therefore repeats the URL, and without `createTime` so does a click in the next lesson. All three platforms send `createTime`, so requiring it would protect none of their users, and would stop every join of the other clients, whose schools cannot change them. Seven of ten test programs that models wrote from the documents omit it.

## LTI's nonces

| Option | Result |
|---|---|
| Store a nonce at the login, and delete it at the launch | Two writes, and anybody can cause the first |
| Only a cookie | A copy of the launch and the cookie works again |
| Sign it, and store it at the launch on the shard of its hash | The addition of a shard would permit a second use |
| The same, with the shard's number in the nonce | Chosen. Its key starts with the expiry, so range deletions remove it |

go-oidc fetches the platform's keys after every invalid signature, and never drops a withdrawn key otherwise. Hence one fetch per second at most, and a new key set every 10 minutes.

## Speed

An earlier `BenchmarkLaunches` with single requests, three to nine runs of 10,000 requests per row, one version after the other. Real processes (2 gateways, 2 shards) and the load share 4 cores of a 32-vCPU AMD EPYC VM with a load average of about 75. The CPU times include idle work, about 0.4 cores for the controllers.

| Request | Per second | Gateways, µs | Controllers and shards, µs |
|---|---|---|---|
| `join` | 4,570 to 5,390 | 239 to 259 | 233 to 275 |
| `join`, with one leadership confirmation per batch of calls | 4,600 to 5,560 | 224 to 260 | 198 to 237 |
| Repeated `create` | 6,060 to 8,540 | 159 to 218 | 164 to 231 |
| `getMeetingInfo`, with a connection to the owner per call | 650 to 720 | 3,400 to 3,600 | 1,510 to 1,710 |
| `getMeetingInfo`, with shared connections | 1,630 to 2,270 | 509 to 665 | 669 to 914 |
| The same, with batched confirmations | 1,490 to 1,680 | 650 to 687 | 876 to 948 |
| LTI login | 14,200 to 18,800 | 76 to 100 | 20 to 37 |
| LTI launch | 2,490 to 3,340 | 405 to 456 | 417 to 535 |

The guess that the leader's confirmation dominates was wrong, and batching was dropped: etcd already batches the round trip. The profiles are flat, with system calls and scheduling at the top.

## 10,000 launches/s

The benchmark now runs whole launches, one in 30 by a teacher. Three alternating runs of 40,000, with 4 gateways, 2 shards and the load as real processes on an idle 32-core AMD EPYC VM:

| Launch | Before, per second | After | Controllers before, µs | After |
|---|---|---|---|---|
| Moodle | 7,910, 7,450, 8,080 | 16,120, 15,250, 14,280 | 881 to 938 | 154 to 163 |
| Canvas | 13,810, 14,090, 14,540 | 20,490, 20,010, 16,150 | 437 to 457 | 127 to 147 |
| LTI | 13,940, 11,670, 14,290 | 14,850, 14,730, 12,120 | 323 to 359 | 236 to 293 |

The 99th percentile is at most 34 ms. Moodle's launch cost three calls of the leader and a place in a group commit.

| Change | Reason or gain |
|---|---|
| The owner answers `getMeetingInfo` from its committed roster | The leader has just named it. Only a deposed owner can be stale, until it learns of that |
| A teacher's launch is logged instead of audited | It was a write to the global group. The history database instead would refuse teachers during its outages |
| Each gateway batches its lookups, which also return the owner | By itself, in one run on 4 busy cores: Moodle 1,810 to 2,370 per second, Canvas 2,710 to 4,250. A lookup joins no call that has begun, so it is still linearizable |
| Cache the lesson in the gateway | Not tried: a `join` after `end` would get a token |

`getMeetingInfo` lists every attendee, so launching an assembly from Moodle is quadratic. That was not measured.

## Independent check

A model that had not written the adapters read them against Canvas's `big_blue_button_conference.rb`, and Moodle's `meeting.php` and `bigbluebutton_proxy.php`. It sent their parameters to real processes and killed the owner gateway with the leader (`TestLaunchesSurviveCrashesOfOwnerGatewayAndLeader`). It found no wrong answer.

## Recorded runs of BenchmarkLaunches

| Launch | Per second |
|---|---|
| Moodle: `getMeetingInfo`, `join` | 14,300 to 16,100 |
| Canvas: `create`, `join` | 16,200 to 20,500 |
| LTI: login, launch | 12,100 to 14,800 |

These are three runs of `BenchmarkLaunches` in `internal/gateway`, without TLS handshakes: 4 gateways, 2 shards and the load as real processes on an idle 32-core AMD EPYC VM.
