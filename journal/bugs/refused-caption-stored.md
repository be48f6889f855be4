# refused-caption-stored

**Found by** a model tester, in the clients' record while a shard was down: 1 of about 2,900 captions.

**How it showed.** An utterance got `outcome_unknown`, and its retry `transcription_failed`, but the room and the export had its caption.

**Cause.** The gateway answered a failed transcription itself, while the first attempt's commit was pending. By reading, a refusal was also not stored, so its retry could apply, and an utterance that arrived during the commit of its permission was acknowledged without a transcription.

**Fix.** The roster decides every outcome of a caption, and stores the last one with the session.

**Test.** The three tests of `internal/gateway/meeting/captions_test.go`.
