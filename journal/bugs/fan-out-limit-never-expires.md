# fan-out-limit-never-expires

**Found by** the model tester `tester-forwarder`. The limit on a keyframe's fan-out caused it; no release has it.

**How it showed.** After simultaneous joins in six classes, two stayed below layer 2 for all 30 s, on unlimited links.

**Cause.** The limit was computed only at a keyframe, and a limited viewer requests none.

**Fix.** The maintenance raises a limit whose cause has ended, for as many sources at a time as their keyframes fit together. The viewers then request their upshift. A source that is limited by its own subscribers is raised only by a whole layer, so that varying keyframe sizes cause no requests.

**Cost.** One more keyframe per limited source. Not measured.

**Test.** `TestRestoreLayersAfterConcurrentKeyframes`.
