# roster-loads-exceed-timeout

**Found by** a model developer who repeated the tester's script of [roster-loads-saturate-store](roster-loads-saturate-store.md), before b5090c41.

**How it showed.** A gateway with 2,000 meetings of 600 chat messages each was killed. On 6e25e7ef, the last refusal of another meeting's join came after 16.5 s, against the script's 15 s, at a load average of 170. Another run reached the script's timeout.

**Later runs.** Model developers saw the script pass three times, on later builds. One of those runs had four cores and no refused join.

**No result.** The model tester `verify-overload` ran it twice on b5090c41 and twice with the later overload fixes, on four vCPUs that other programs also used, at load averages of 138 to 378. One run of each build had its stores on a tmpfs. In all four, a sender's connection closed during the setup, which offers 12,000 chat messages per second, so the gateway was never killed. The closures were not traced, and the script's clients do not resume.

**On four cores of its own.** The script passes on 233e64f8, with 44 of 44 joins and no refusal.

**Cause and fix.** No fix is known. A saturated machine is the likely cause, but that is unproven. No run has failed since, so there is nothing that could be an expected failure. `TestTakeoverBoundsTheBytesInFlight` bounds the work of these loads, but not their time.

**Next step.** Run the script with a limited CPU share from the kill on.
