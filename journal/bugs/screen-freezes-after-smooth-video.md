# screen-freezes-after-smooth-video

**Found by** a model, while it reproduced a failure of `moving_screen.test.js` in CI.

**How it showed.** After a shared screen's `contentHint` changed from `motion` to `detail`, as when **Smooth video** is turned off, its viewers got no further picture. On 2 cores that ended 2 of 12 runs of the test, and 1 of 12 with e29937d4.

**Cause.** The hint takes effect before the client's update of the encoding. Chromium's VP9 encoder then fails to start: "Flexible mode is required for screenshare with several spatial layers". If Chromium's reaction to that fell between the client's `getParameters` and `setParameters`, the latter failed with `InvalidStateError`. The client took that for a closed connection, so the encoding kept the two layers. A camera's update ignored the same error.

**Wrong guess.** The forwarder's keyframe sizes or its estimate were thought to hold a layer. The sender's statistics showed that it encoded nothing.

**Fix.** `updateSenderParameters` repeats such an attempt with current parameters, for screens and cameras. Afterwards 16 of 16 runs passed. So did 40 changes to `detail` in two sessions, during which Chromium logged 6 of those refusals. Before, the sixth and the eighth change had frozen the screen.

**Test.** `web/test/sender_parameters.test.js`.

**Cost.** A closed connection rejects five attempts instead of one.
