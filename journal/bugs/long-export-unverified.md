# long-export-unverified

**Found by** a model reviewer of the journal.

**How it showed.** An export of 450 minutes had failed with `argument list too long`, and its [fix](../interface-timing.md) was never run at that length.

**Cause.** None was found: the export works.

**Check.** `ExportMP4` got the 450 minutes of `storeLesson` with 180p sources: speech, a screen, a camera and 2,250 turns of a second one. A wrapper of ffmpeg 5.1 shrank the output to 160x90, which also left the insets outside the picture. After 14 minutes on four shared cores, the file had 810,001 pictures and 27,000.02 s of audio, and its captions were at 2,200 s and 26,990 s as stored.

**Not run to its end.** The same export at 1280x720 was stopped for lack of time after 49 minutes at a low priority. It had read 51% of its input without an error, in about 320 MB of memory. One of 180 minutes with 720p sources was stopped at 71%, without an error, in about 310 MB. Its first 59% took 76 CPU-minutes on a loaded host.

**Cost.** None.

**Test.** `TestFilterArgumentDoesNotGrowWithTheChangesOfSpeaker`, `TestTimedTextKeepsTheTimeOfACaptionAfterALongSilence`; `BenchmarkPlayback` with `-playback.duration 450m` for the whole export.
