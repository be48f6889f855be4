# Sharing a meeting's chat budget

A meeting's students shared one bucket of 4,000 bytes per second. A participant may send 2 messages of 1,000 bytes per second, so two students emptied it for everybody. The bucket also counted the text, although JSON sends up to 6 bytes for one control character.

| Option | Result |
|---|---|
| A fixed limit per student, such as a tenth | Not built: ten students still empty the bucket, and one student alone is slowed for nothing |
| A hard equal share | Not built: 1.3 bytes per second in an assembly of 3,000 |
| An equal share that only decides priority | Chosen. A message beyond its sender's share must leave half of the bucket, and takes the gateway's store budget before the meeting's own. The shares sum to the rate, so that half stays for those within theirs |

A message now counts its encoded size. In `TestFewStudentsCannotUseUpChatBudget`, three students send as fast as they may, and all 30 messages of a fourth are accepted at the first attempt.

A student can still use up the meeting's own store budget while other meetings have exhausted the gateway's.

## The store budget

| 10,000 members of 1,000 classes each offer 2 messages per second | Accepted per second | Joins beside them, p99 | Store file | Takeover of a killed gateway |
|---|---|---|---|---|
| No chat, for comparison | 0 | 20 ms | 17 MB | 1.7 s |
| 1,000 bytes each | 500 | 20 ms | 119 MB | 1.8 s |
| 1 byte each | 2,436 | 29 ms | 84 MB | 2.1 s |

These are one run each of `go test ./internal/gateway -run '^$' -bench JoinsBesideChat -benchtime 1x -joins.rate 1000 -joins.duration 10s -chat.duration 150s`, with three gateways and all other processes on one 8-vCPU AMD EPYC VM. No join was refused.
They predate the shares.
