# mute-is-marked-as-gap

**Found by** the model tester `verify-recording`.

**How it showed.** A Firefox teacher muted during sound. In 3 of 60 such mutes, the recording marked the whole mute as a `freeze`.

**Cause.** By reading: the roster's mute can reach the recorder before the last audio frame. That frame restarted the member's `audioProgress`, so the first frame after the mute seemed to end a loss.

**Fix.** A frame counts for that evidence only while the roster has the member's microphone on. Then 0 of 96 mutes were marked.

**Cost.** None known.

**Test.** `TestOutagesOfAPublisherAreGapsAndItsPausesAreNot/mute_that_overtakes_the_last_frame`.
