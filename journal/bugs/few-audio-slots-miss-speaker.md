# few-audio-slots-miss-speaker

**Found by** the model tester `media`.

**How it showed.** Listeners with one or two audio slots got none of the teacher's 500 frames.

**Cause.** The selector reported no change of the order among the loudest sources, of which such a listener hears a prefix.

**Fix.** It reports a new order when a source is 3 dB louder than the one whose position it takes, or is a speaking teacher.

**Cost.** Not measured.

**Test.** `TestFillFewAudioSlotsWithLoudestMember`, `TestReportOrderChangeOnlyForClearlyLouderSource`.
