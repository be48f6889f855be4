# competing-flows-freeze

**Found by** the model that fixed `replay-from-source-off`.

**How it showed.** That fix changes when viewers start. `TestRFC8867/pause-and-resume` then froze 28.7% of the time on its seed 1, against 14.2% before and a limit of 20%. On 476af7e the case already fails 14 of the seeds 1 to 24.

**Cause.** Three flows share 3,500 kbps, and are too few for a provider group. Each took the others for a download and limited itself to half of the capacity, which its top layer still fits. Only heavy loss ended that, and each raised its layer again as soon as the queue had drained.

**Fix.** At a growing queue of other traffic, each transport cuts its enhancement layers to 70% of its delivered rate. If the queue drains, only a trial of padding raises the limit. If it does not, it is a download, and the limit ends.

**Failed attempts.**

- Judging the drain by the usual base delay, which comes to include a download's queue: the enhancement ratio beside downloads fell from 0.92 to between 0.59 and 0.87.
- Ending every limit after 30 s: all flows raised together.
- Cutting at the first loss, which every download's slow start causes.

**Cost.** A download's start can [take layers](downloads-drop-layers.md) for 2.5 s. After a download of 2 s on a link of 2 Mbps, no upshift is within 2 s, against 82% before, and 85% are within 5 s. In `busy-households.yaml`, that share fell from about 90% to 88%. With `disable_provider_groups`, `provider-collapse.yaml --scale 0.15` fails as before: on one seed it drops 22% instead of 15%, with 31 safety violations instead of 171.

**Test.** `TestFewViewersShareLinkWithoutFreezes`, `TestRFC8867/pause-and-resume`. On 100 unused seeds the latter is frozen for at most 0.1% of the time, against a mean of 21%. One run on real processes had no freeze.

**Limits of the test.** The first two cases of `TestFewViewersShareLinkWithoutFreezes` allow 2% of frozen time and an enhancement ratio of 0.7, against acceptance limits of 1% and 0.8. Neither has a share below 900 kbps.
