# planned-move-freezes

**Open.** Found by a model that read this journal.

**How it shows.** A simulated drain at a round trip of 250 ms freezes main tiles for 533 to 567 ms at p99, in 4 of 4 seeds.

**Cause.** The old forwarder stops before the client learns of its successor, so that no packet is sent twice. The gap is then about two round trips (`planned-move-handover.md`). No fix was attempted. The single gaps of real runs in `denied-cpu.md` were not traced.

**Test.** `TestKnownBugsOfOverloadAndFailover/drain-at-long-round-trip`.
