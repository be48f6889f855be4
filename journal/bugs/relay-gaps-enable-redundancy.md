# relay-gaps-enable-redundancy

**Found by** a model developer, in 5 of 24 simulated assemblies with open microphones.

**How it showed.** Check 6 failed: repair was 1.5 to 8% of the bytes on clean links.

**Cause.** A request for an audio packet that is over 120 ms old turns on 20 s of RED for that viewer. That included packets which the viewer's forwarder had lacked and never sent, so one gap upstream did it for every viewer. A microphone is relayed only while it is among the loudest, which probably causes these gaps: a class on two forwarders shows them without any loss.

**Fix.** Only a packet that was sent before counts. One assembly went from 5.0% to 0.5%, and a class of 60 in two zones from 1.2% to 0.05%. On 38 paired seeds of the population, commit 59d107a, which has this fix and others, misses 0.56 ± 0.20 s of audio per hour less than the [baseline](../population-benchmark.md).

That left a case in 1 of 16 seeds: the first repair marked the packet as sent, so a request that crossed it still counted. The record now keeps that the cursor skipped the packet.

**Test.** `TestGapsOfRelayedAudioEnableNoRedundancyOnCleanLinks`.
