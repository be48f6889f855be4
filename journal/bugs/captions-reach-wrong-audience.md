# captions-reach-wrong-audience

**Found by** the model testers `recording` and `sdk`.

**How it showed.** A student who returned from a breakout room got the caption of earlier private speech. What a student said after Mute all, during a stall of the WebSocket, was transcribed and shown to the class.

**Cause.** The audience was that of the commit, up to 18 s after the start of the speech. The check of an utterance tested the permission to speak, which `stop_all_audio` leaves.

**Fix.** A room move has a time, and a reader must have been in the room and the session since the start of the speech. An utterance carries the roster version of its start, and is refused before its transcription if a mute is newer. Without that field, the session's last applied request counts. Since a caption's time now decides its audience, the browser client follows the gateway's clock on its monotonic one; a step of the laptop's clock used to shift captions and the room timer.

**Rejected and wrong guesses.** Requiring an open microphone would drop the last utterance of everybody who mutes themselves.

**Cost.** A member who enters during an utterance gets no caption for it. A teacher's mute also drops the utterance that it interrupts, or that is in transcription.

**Test.** `TestCaptionNeedsAReaderWhoWasPresentAtTheStartOfItsSpeech`, `TestSpeechIsNotTranscribedIfItsSenderHadNotSeenAMute`, `web/test/recording_notice.test.js`.
