# uplink-replay-after-adoption

**Found by** a model that reviewed the adoption code.

**How it showed.** A keyframe from before an adoption, replayed from the client's address before its next packet, reaches viewers as new.

A replayed RTCP packet also moved the transport to another address.

**Cause.** The successor had the keys, but not the indexes that its predecessor had accepted.

**Fix.** RTCP moves an adopted transport only once its sender has given feedback on one of the successor's own SSRCs, which no earlier packet can name. A forwarder also reports its publishers' SRTP indexes every 3 s, and the successor rejects lower ones. Each report also has the newest RTP timestamps, and a stream's start and end are reported too. The successor extrapolates those timestamps by the report's age, and rejects what was captured before the adoption began. A failed forwarder has stopped at least a lease earlier.

**Open** for a predecessor that still runs, as in a planned move: it forwards for about two round trips after the adoption begins. The extrapolation also ends at 5 s, and when a source is switched off, because Chromium's audio clock stands still during a mute and real speech would be rejected.

**Failed attempt.** New keys for every publisher close the rest. In the simulator, two seeds of `forwarder-crash.yaml --scale 0.05` then had a fault freeze of 525 and 598 ms at p99, against 459 and 498 ms. It was not kept: it ends the promised adoption for publishers, and a browser then [restarts at 180p](transport-adoption.md). A page can neither read the browser's indexes nor mark its packets.

**Cost.** One more control event per 3 s for each member that sends media, and one at each start and end of a stream; not measured. A sender whose timestamps fall behind real time just before an adoption loses that much media. The fields are additive, and earlier releases neither report nor apply them. An adopted client that receives no media changes its address only by a connectivity check.

**Test.** `TestReplayedRTCPDoesNotMoveAdoptedTransport`, and `TestSuccessorRejectsReplayedUplinkPackets`, whose case `running predecessor` is expected to fail.
