# How a gateway holds many meetings and connections

Figures are from real processes on one 32-vCPU AMD EPYC VM that was shared with other work.

## Joins are level-triggered

A join is admit, commit, acknowledge, and a forwarder, the connection or the store can fail between any two. Instead of a callback per step, `advanceJoin` looks at the session and does the next missing step, and every event calls it. A repeated join, a new connection and an admission on a dead forwarder need no code of their own. One case does: a join that is committed and then finds no forwarder must get `outcome_unknown`, not `overloaded`.

## Transports are not stored

Storing each transport would put a commit on the path of every re-homing, and stop failover while the store is down. A new owner asks the forwarders instead. The first version of the sync command replaced the list of publishers, which a new owner does not know yet, so a takeover would have cut all media. `keep_publishers` leaves it until every forwarder has reported, or for 2 s.

## Goroutines and memory

A meeting and a socket's writer have a goroutine only while they have work, and one sweep sends all heartbeats. With 2,000 connections per process, resident memory was about 65 KB per connection. The two 4 KiB buffers of `net/http` were 35% of the live heap; with small ones, and a reader goroutine that does not inherit a grown stack, it was about 48 KB. Both figures include the processes' base memory.

## SDP

Chromium's offer with six sections has 20 KB, nearly all about other codecs. One pass over it and the answer take 66 µs and 8 KB. pion's general parser takes 117 µs and 48 KB before anything is extracted. The gain is small, and the main reason to keep the parser is that its errors name the section and the attribute. Tests parse its answers with pion.

## Reconnecting after an owner failure

Clients moved to the next gateway in their list, which could be the paused owner, and lost 2 s there. The error now says `same_gateway` if only the owner has changed.
