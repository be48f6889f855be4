# slow-link-reconnect-loop

**Found by** the model testers `lessons` and `review`.

**How it showed.** At 800 kbps, a snapshot of 3,000 members or 240 KB of chat caused 22 connections in 45 s, and never arrived.

**Cause.** Clients counted only whole messages as progress. The gateway's ping could also time out behind a long message, and JSON's HTML escapes could make one six times as long.

**Fix.** With `?fragments=1`, the gateway sends fragments of 4 KiB in short TLS records. Each restarts the timeouts of the client, whose `{}` stands for a late pong. `<`, `>` and `&` are not escaped. A released client still gets whole messages, and still has the loop.

**Cost.** One write per 4 KiB of a long message instead of one per 16 KiB. CPU time not measured.

**Test.** `TestLongMessageIsFragmentedOnlyOnRequest`, `TestProgressReportReplacesOnePong`, `TestKeepConnectionWhileFragmentsOfResumeAnswerArrive`, `web/test/connection.test.js`.
