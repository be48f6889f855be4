package meeting

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// fakeTranscriber returns the audio as its text.
type fakeTranscriber struct{ isFailing atomic.Bool }

func (f *fakeTranscriber) TranscribeAudio(_ context.Context, audio []byte, _ string) (string, error) {
	if f.isFailing.Load() {
		return "", errors.New("the server is down")
	}
	return string(audio), nil
}

func makeUtterance(text string) signaling.ClientMessage {
	return signaling.ClientMessage{Caption: &signaling.Caption{Audio: []byte(text), AudioFormat: "webm"}}
}

// retryRequest sends message with the last request ID, and requires an answer with expectedCode.
func (p *participant) retryRequest(expectedCode signaling.ErrorCode, message signaling.ClientMessage) {
	p.lastRequestID--
	p.requireCode(expectedCode, message)
}

func (p *participant) listCaptionTexts() (texts []string) {
	for _, message := range p.receive().messages {
		for _, caption := range message.Captions {
			texts = append(texts, caption.Text)
		}
	}
	return texts
}

func TestFailedTranscriptionOfRetryDoesNotRefuseStoredCaption(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher, student := c.addTeacher(), c.addStudent("a")
		teacher.moderate(signaling.ActionEnableAutomaticCaptions, "")
		c.update(func() { c.dropsCommitResults = true })
		student.request(makeUtterance("speech"))
		c.advance(10 * stepDuration)
		require.Equal(t, signaling.CodeOutcomeUnknown, student.findErrorCode())

		c.transcriber.isFailing.Store(true)
		c.update(func() { c.dropsCommitResults = false })
		student.retryRequest("", makeUtterance("speech"))
		require.Equal(t, []string{"speech"}, teacher.listCaptionTexts())
	})
}

func TestRetryOfRefusedCaptionIsRefusedByNextOwner(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher, speaker, typist := c.addTeacher(), c.addStudent("a"), c.addStudent("b")
		teacher.moderate(signaling.ActionEnableAutomaticCaptions, "")
		c.transcriber.isFailing.Store(true)
		speaker.requireCode(signaling.CodeTranscriptionFailed, makeUtterance("speech"))
		typed := signaling.ClientMessage{Caption: &signaling.Caption{Text: "typed"}}
		typist.requireCode(signaling.CodeForbidden, typed)

		c.transcriber.isFailing.Store(false)
		teacher.moderate(signaling.ActionAllowCaptions, "b")
		c.replaceOwner()
		for _, member := range []*participant{teacher, speaker, typist} {
			requestID := member.lastRequestID
			member.resume()
			member.lastRequestID = requestID
		}
		typist.retryRequest(signaling.CodeForbidden, typed)
		speaker.retryRequest(signaling.CodeTranscriptionFailed, makeUtterance("speech"))
		speaker.requireCode("", makeUtterance("later"))
		require.Equal(t, []string{"later"}, teacher.listCaptionTexts())
	})
}

func TestUtteranceBeforeCommitOfItsPermissionIsNotAcknowledgedWithoutCaption(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher, student := c.addTeacher(), c.addStudent("a")
		teacher.notify(signaling.ClientMessage{RequestID: 50, Moderate: &signaling.Moderate{Action: signaling.ActionEnableAutomaticCaptions}})
		c.advance(commitLatency / 2)
		student.requireCode(signaling.CodeTranscriptionFailed, makeUtterance("speech"))
		require.Empty(t, teacher.listCaptionTexts())
	})
}

func TestNextOwnerRepeatsCaptionOfTheAPI(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		student := c.addStudent("a")
		require.NotNil(t, c.owner.RunCall(&Call{CallerID: "portal", Caption: &signaling.Caption{Text: "typed"}}).Acknowledgement)
		c.replaceOwner()
		require.Len(t, student.resume().Captions, 1, "the resume lacks the caption")
	})
}
