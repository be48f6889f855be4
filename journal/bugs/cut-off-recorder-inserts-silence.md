# cut-off-recorder-inserts-silence

**Found by** the model tester `recording`.

**How it showed.** A recorder was cut off from the gateways and replaced. It stored silence until the partition ended, so 21 s became 93 s, and the stopped recording stayed in the state `recording`.

**Cause.** A session had no timeout for a lost gateway.

**Fix.** Unconfirmed media is not stored ([partition-records-pause](partition-records-pause.md)), and a session without a confirmation for 60 s ends. The roster's end also ends the state `recording`.

**Cost.** The recording is ready up to 60 s after the partition's start, because the cut-off recorder holds its lease until then.

**Test.** `TestCutOffSessionEndsWithoutStoringSilence`.
