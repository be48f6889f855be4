# Polls

A vote must be durable and counted once, and an anonymous one must stay anonymous.

| Option | Decision |
|---|---|
| The vote in the participant's record | Rejected. A delta lists each rewritten record, so a teacher would see who has just voted |
| Votes that can be changed | Rejected. The store would have to keep an anonymous voter's option |
| One record of ballots per commit, and the counts in the poll's record | Chosen. A ballot has the request's key, which tells a retry from a second vote |
| Live counts in an anonymous poll | Rejected. A teacher who watches a student vote sees which count rises |
| Exports from the owner's memory | Built in ca5def17, then removed: "End for all" deleted the results |
| Exports from `poll` and `voted` events | Chosen. They need no table, and get the audit log's retention and erasure |

Erasure gives all erased voters one ID, which the export would have listed as one voter. It now counts them without listing them.

`BenchmarkVotes` lets 3,000 Go clients vote at the same instant. On real processes, sharing three cores of a busy AMD EPYC VM with those clients, the slowest of six polls took 348 ms until the last acknowledgement, and the slowest export 306 ms. All counts were exact.
