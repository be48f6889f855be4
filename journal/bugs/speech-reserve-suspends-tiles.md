# speech-reserve-suspends-tiles

**Fixed.** Found by a model that traced the school hour's violations of check 9.

**How it showed.** In [a real run](overload-freezes.md#school-hours-with-more-narrow-links), jitter lowered the estimate of a link of 484 kbps to 304 kbps for one report. A thumbnail was suspended at once and froze for 0.2 s, although no picture was late. Two earlier runs had falls to 69 and 73% with the same effect, but have no trace.

**Cause.** Base layers [outlast a fall for 400 ms](false-suspensions.md). For a viewer who receives no audio, the reserve for speech then lowered the limit to 91.5% of the estimate again. So that tolerance did not apply while nobody spoke, or to the speaker.

**Fix.** During a tolerated fall, the reserve limits only enhancement layers and added tiles.

Simulated, on 100 paired unused seeds without audio, each with 54 links that fall to 397 to 410 kbps, where two tiles barely count as fitting. The second build also has [the fix for repairs](repairs-lower-estimate.md).

| | Failed runs | Violations of check 9 | Late downshifts |
|---|---|---|---|
| Before | 53 | 65 | 10 |
| After | 15 | 7 | 8 |

By itself, on 40 other seeds, it took check 9 from 33 violations to 0, and late downshifts from 4 to 7.

**Cost.** Such a viewer's needed suspension comes up to 0.4 s later, as it does for any other.

**Still open**, as [false-suspensions](false-suspensions.md). In four traced runs, the estimate stayed 3 to 5% too low, which withheld the second tile. And a viewer whose tiles fill 95% of its link has used up the 400 ms, so two slow samples can suspend two tiles, of which one fits: once in 68,000 simulated downshifts. No fix was tried.

**Test.** `TestSpeechReserveSuspendsBaseLayersOnlyAfterLastingFall`.
