# firefox-simulcast-loss

**Found by** the model tester `tester-clients`.

**How it showed.** At 15% uplink loss, about one upshift per run went 250 ms back.

**Cause.** Inferred: that of simulcast-late-base-keyframe.

**Fix.** No change of its own. After that bug's fix, its statistical script passed 2 of 2 runs.

**Test.** Those of simulcast-late-base-keyframe.md.
