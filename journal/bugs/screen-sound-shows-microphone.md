# screen-sound-shows-microphone

**Found by** a model tester of the pages, in Chromium.

**How it showed.** A member who shared a screen with sound and had the microphone off was shown as speaking.

**Cause.** The sound uses the member's only audio source, and the roster had one flag for it.

**Fix.** The member's change sets `screen_audio_only`, which the roster stores. Tiles and lists show such a member as muted, and a teacher can still stop the sound.

**Cost.** One optional field in the protocol and in the participant's record. An earlier gateway ignores it.

**Test.** `web/test/class_controls.test.js`.
