# one-way-fault-delays-answer

**Found by** the model tester `record-5`'s random faults, seed 8302.

**How it showed.** All traffic to a meeting's owner was dropped, and its own was not. Two requests on other gateways' connections had no answer for 3.02 and 3.08 s, while heartbeats told the clients that those connections worked.

**Cause.** A proxy stream ends after 2 s without a batch. The owner's batches continued to arrive until its TCP connection stalled for lack of acknowledgements, so the 2 s began up to 0.9 s after the fault. With a larger congestion window, they can begin only when the owner's own timeout ends, 4.1 s in total.

**Wrong guess.** The shard addition of that fault, or the roster's request timeout. The requests never reached the owner.

**Fix.** Each batch says for how many intervals its sender has received nothing, in the additive field `silent_interval_count`. The receiver adds that to its own count. It does not report the peer for it, because a starved gateway would then blame a healthy owner.

**Rejected.** An echo of heartbeat numbers would count a long queue as silence, and end streams under overload.

**Result.** In 9 such faults on real processes, the longest wait fell from 2.85 to 2.35 s.

**Cost.** A stream also ends if the two directions fail in succession, for 2 s in total.

**Test.** `TestOwnerThatReceivesNothingClosesConnectionInTime`.
