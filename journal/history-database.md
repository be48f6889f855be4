# History moves from the store to a SQL database

## Problem

Events had four forms in etcd, three keyed by wall clocks ([event-storage](event-storage.md)). With 14 days stored, a member restarted in 69 s. Nothing could be read by student or school.

## Reading the outbox

| Option | Outcome |
|---|---|
| Poll from the first key | Not built. Each read visits the tombstones of the last minutes |
| Seal records into numbered segments in the store | Not built. It is a second stored form, and a restore numbers the segments again |
| A watch, and a scan by key whenever the watch's history is compacted | Built. The cursor commits with each batch and is compared first, which fences a stale worker and detects a database that went back |

The cursor has one revision per generation, because a restore brings back older records. It is keyed by a random outbox ID, so several stores can share a database.

For read-your-writes, merging a meeting's outbox into each answer would not serve a student's query. A reader writes a barrier record and waits for the cursor instead, at the cost of one store commit per read.

A year of both events per session would double the rows, so sessions have one row, and events stay only for the webhook. Retention is in the database: in the cluster file a stale copy shortened it, and in the store a restore would.

## Ingestion at 50 million sessions

Real processes on 4 vCPUs of a shared AMD EPYC VM, one run each. The load of other work varied, so the steps are not separated well.

| Change | Events/s | Load average of 32 vCPUs |
|---|---|---|
| 5,000 events per batch, `unnest` with `ON CONFLICT` | 11,602 and 10,461 | 56 to 79 |
| 20,000 per batch, `COPY`, rows sorted by meeting, the lesson's indexed time rounded | 14,127 | 49 |
| Ended sessions on two further connections, no sort | 19,662 | 110, with 25% steal |
| The same code at a higher priority | 21,575 | 173 |

One server process was the limit: of its time, 27% went to the webhook's rows, 25% to ended sessions and 17% to the upsert of lessons. The sort cost about 6 s per million events, and was removed. In the second row, the generator gave two events one ID, so the webhook's rows fell back to `ON CONFLICT`. Full-page writes made 4 KB of log per event with `max_wal_size=4GB`. The next step would be to decode a batch during the previous one's commit.

The target of 25,000 is missed on this machine. Two further runs, with `wal_compression` and larger `wal_buffers`, exceeded their 280 s at up to 47% steal.

| Run | p50 of a lesson and a student, in ms | p99 |
|---|---|---|
| 1 | 10 and 10 | 36 and 24 |
| 2 and 3 | | 52 and 31; 47 and 29 |
| 4 and 5, with the final query | 11 and 11 in the last | 83 and 73; 88 and 82 |

The tail rose with the load while the median stayed. So 284fcb6 ran again on an idle 32-vCPU AMD EPYC VM without AVX-512, whose 128 GiB held the whole database. PostgreSQL 15 had `shared_buffers=8GB` and `max_wal_size=4GB`, and was restarted before each run. The runs used `GOGC=400` and one database (`-history.url-file`), to which each added 1.08 million sessions.

| | Generation, without `fsync` or full-page writes | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Million sessions afterwards | 51.1 | 52.2 | 53.3 | 54.4 |
| Events/s while they are committed | 30,706 | 25,957 | 26,285 | 23,644 |
| Events/s from a full outbox | 31,800 | 26,789 | 24,935 | 23,146 |
| A lesson, p50 and p99 in ms | 7, 29 | 7, 32 | 9, 39 | 8, 36 |
| A student | 7, 12 | 8, 12 | 11, 17 | 9, 15 |
| A student within a school | 23, 37 | 28, 42 | 35, 87 | 28, 85 |
| A page of a school's day | 18, 27 | 21, 31 | 27, 69 | 23, 68 |
| A page of a school's lessons | 20, 158 | 21, 178 | 23, 277 | 21, 243 |
| A page of all schools from a date | 161, 251 | 12, 232 | 15, 261 | 13, 220 |

The attendance target of 50 ms is met. Ingestion does not sustain 25,000: three of the six figures with `fsync` are below it. A whole run averaged under 2 busy cores, and even without `fsync` and full-page writes the rate is only a fifth above that of run 1, which suggests that the serial steps are the limit. The decline from run to run was not investigated.

### Building the next batch during a commit

A profile put 16 of 88 s of ingestion into decoding records and building rows, of which 12.6 s held the database's lock. `eventdb.Batch` now lacks the cursor's values, so a goroutine builds it during the previous commit. At 1.6 million sessions, live ingestion rose from 24,805 to 29,271 events/s, and that from a full outbox from 24,085 to 24,354, although the load average rose from 22 to 55 between those two runs.

7d88a184 then ran as above, with `GOMAXPROCS=8`, but on a shared 32-vCPU VM at a load average of 40 to 73, and without an alternating baseline.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Million sessions afterwards | 52.2 | 53.3 | 54.4 |
| Events/s while they are committed | 29,161 | 29,052 | 29,787 |
| Events/s from a full outbox | 26,217 | 27,811 | 24,650 |
| A lesson, p50 and p99 in ms | 12, 44 | 11, 37 | 11, 35 |
| A student | 12, 32 | 12, 20 | 11, 19 |
| The slowest p99 of a page by school or date | 265 | 259 | 851 |

Live ingestion sustains 25,000. What remains serial is the main transaction's server process: webhook rows, open sessions and lessons. The next idea is to upsert the lessons on a further connection.

### A long outage

An outbox of 2.52 million events, over six hours of lessons, made a store file of 631 MB, and all were inserted in 160 s. That run was stopped during the deletion, which five passes with an old position had delayed. They are now skipped.

A first benchmark did not finish: a store client in the member's process counts the whole range for each page.

## Webhook

The first rule set an event aside after two failures of its own. A receiver that answered 500 to everything then lost its backlog to the list of rejected events, which an existing test found. The sender now first needs a later event to be accepted.

With a read and a confirmation per request, a storm's last event came 55 s late. One read and confirmation per second gave 9 s, although the overloaded generator took 111 s for the storm of 90 s. Parallel requests would serve a slow receiver, but receivers were promised one request at a time.

## Recorded runs

PostgreSQL 15 without a standby, one store member and the generator shared an AMD EPYC VM: 32 busy vCPUs with the whole database in the page cache for the first row (three runs), and 4 overloaded vCPUs for the others. Each command is `go test PACKAGE -run '^$' -bench NAME -benchtime 1x -timeout 1h`.

| Benchmark | Result |
|---|---|
| `./internal/gateway/httpapi`, `History`, `-history.sessions 50000000`, `GOGC=400` | A session takes about 325 bytes. At p99, a lesson's attendance takes 35 to 44 ms, a student's 19 to 32 ms, and a page by school or date up to 850 ms. Ingestion runs at 29,000 to 29,800 events/s, and at 24,600 to 27,800 from a backlog |
| `./internal/events/webhook`, `Webhook` | A receiver that answers in 50 ms gets 3,000 events/s, and the last of a storm's 360,000 after 9 s. A slower one gets about 200 events per request |
| `./internal/events/ingest`, `Store`, `-outage.bells 1` | During an outage, 180,000 sessions add 89 MB to the store and 2.3 s to its restart. Afterwards it has its empty size again, and restarts in 0.5 s |
