# export-corrupts-captions

**Found by** the model testers `recording` and `reports`.

**How it showed.** The MP4 showed a caption at 0:00 after 36 minutes without one, cut a sentence to 100 ms when somebody interjected, and changed braces and backslashes.

**Cause.** ffmpeg's `mov_text` encoder converts through ASS markup, counts microseconds in 32 bits, and takes one cue at a time.

**Fix.** `captions.EncodeTimedText` writes the track, in milliseconds and with simultaneous captions as lines of one sample. ffmpeg only copies it.

**Rejected and wrong guesses.** Invisible separators in the text and filler cues would depend on one version's parser.

**Cost.** About 120 lines that write MP4 boxes.

**Test.** `TestExportKeepsTheTextAndTimeOfOverlappingCaptions`, `TestTimedTextKeepsTheTimeOfACaptionAfterALongSilence`.
