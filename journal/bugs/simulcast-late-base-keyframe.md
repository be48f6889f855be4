# simulcast-late-base-keyframe

**Found by** the model tester `media`.

**How it showed.** One late repair in the smallest encoding's keyframe took a viewer 430 ms back, and made picture IDs jump.

**Cause.** The other keyframes left as ordinary pictures after 200 ms. The late one then became a merged keyframe, at which all viewers switched.

**Fix.** Keyframes wait while the base encoding awaits a repair. A keyframe that is older than an emitted picture is never a switching point; a new one is requested. A cursor renumbers picture IDs at a merged keyframe if the encodings' counts differ.

**Failed attempts.** The property test rejected three versions: an encoding that skipped to its keyframe still made IDs jump (5 of 300 seeds), and one picture arrived in two encodings (10, then 7, of 2,000 seeds).

**Cost.** The upper layers wait for the base layer's repair, up to 500 ms instead of 200 ms.

**Test.** `TestKeepSimulcastOrderWithLateKeyframe`, `TestForwardIrregularMediaInOrder`.
