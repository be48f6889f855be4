# firefox-wrong-first-frame

**Found by** the model tester `clients`.

**How it showed.** Firefox showed one frame of a slot's previous person: 47 times in 681 changes on a loaded machine.

**Cause.** Inferred: Firefox lists the new contributing source before the track has its picture.

**Fix.** In Firefox the track is returned with the second picture, or after 250 ms. The same check then had no wrong frame in 690 changes (one run).

**Cost.** A tile in Firefox starts one picture later.

**Test.** `web/test/frame_gate.test.js`, for the rule only.
