# hand-over-precedes-last-packets

**Found by** the model that examined a soak's packets out of order across two transports, by reading.

**How it showed.** In the engine's test harness, a forwarder reported a hand-over while datagrams were still in its send batch. If its loop then stalls, the successor's packets overtake them. It was not seen on real processes.

**Cause.** The report goes to another goroutine at once, and the batch left at the end of the round.

**Fix.** The batch is sent before the report.

**Wrong guess.** This did not cause the soak's reports. Its harness has one emulated queue and one reader per socket. In 5 runs, all 96 reported packets were read from their sockets in order. With one queue per client and kernel timestamps, so were all 9 of 8 runs. Its frozen microphone did not recur in 21 runs.

**Cost.** At most one more system call per hand-over. Off a throttled forwarder, the simulated freeze was 200 ms at p99 against 204 ms, as the mean of 8 seeds.

**Test.** `TestReportHandOverAfterLastPacketIsSent`.
