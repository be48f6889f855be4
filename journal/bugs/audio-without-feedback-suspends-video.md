# audio-without-feedback-suspends-video

**Found by** the model tester `media`.

**How it showed.** A viewer that offered transport-wide feedback only for video got 0 of 600 pictures.

**Cause.** Its audio packets entered the send history, where they stayed overdue.

**Fix.** The gateway passes `omits_audio_feedback`, and such audio has no transport-wide sequence number. Both the gateway and the forwarder need the new version.

**Cost.** None for other clients.

**Test.** `TestSendVideoToViewerWithoutAudioFeedback`, `TestDetectAudioSlotsWithoutTransportFeedback`.
