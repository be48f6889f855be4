# parse-queue-sustains-overload

**Found by** a run of `school-hour.yaml --scale 9`, seed 27010846, with 50,137 violations of check 8. A second run of that seed had none.

**How it showed.** While thousands of refused clients wait for capacity, a short lack of CPU time at the gateways leaves joins unanswered until the run ends.

**Cause.** The fix of mass-offers-collapse-gateways moved the waiting offers out of the Go scheduler, into a queue that the handshake gate did not see. The gate admitted one connection per scheduler turn, and the queue served one parse, but a join needs one at its gateway, one at its owner and one for each repetition. The queue also kept the joins of closed connections. One gateway had 3,018 entries.

**Fix.** The gate waits its turn in that queue. A join leaves it with its connection, at the owner too, or is refused after 2.5 s. A held repetition is not parsed.

Real processes, 830 members and 3,300 waiting clients, the control plane on one core, which 20 busy loops share for 5 s. The machine was shared, so the generator's delay made every run invalid.

| Build | Violations of check 8 | Recovery |
|---|---|---|
| 476af7e | 1,775, and 2 evictions | Not examined |
| Before | 12,478, 16,802, 25,487 | None in 25 s |
| Gate and held repetitions only | 1,121 | Some joins still timed out at their owner |
| After | 968, all begun before the busy loops ended | No `outcome_unknown` after 5 s |

**Wrong guess.** That the gateways had become more expensive: the control plane used 1.16 cores on 476af7e and in the second run.

**Cost.** During mass offers a new connection, also a resume, waits behind them, and is refused after 1 s.

**Test.** `TestGateRefusesConnectionsWhileABacklogLasts`, `TestJoinLeavesTheParseQueueWhenItsContextEnds`, `TestOwnerCancelsTheJoinOfAConnectionThatHasEnded`, `TestHeldJoinIsNotParsedInSearchOfASilenceReport`.
