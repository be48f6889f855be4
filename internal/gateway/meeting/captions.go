package meeting

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/time/rate"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/ordered"
	"github.com/galewood-learning/galemeet/internal/roster"
)

const (
	// The students of a room share this rate of utterances, which is that of about 10 simultaneous speakers.
	// It bounds their load on the speech-to-text server and on each member's link.
	roomUtterancesPerSecond, roomUtteranceBurst = 2, 10
)

var (
	audioFormats = []string{"webm", "ogg", "mp4", "wav"}

	errTranscriptionDisabled = &signaling.Error{Code: signaling.CodeInvalidRequest, Message: config.ErrTranscriptionDisabled.Error()}
	errTooManyUtterances     = &signaling.Error{Code: signaling.CodeRateLimited, Message: "the participant or its room sends too many captions with audio"}
)

// Transcriber is implemented by captions.Transcriber. It blocks.
type Transcriber interface {
	TranscribeAudio(ctx context.Context, audio []byte, format string) (string, error)
}

type captionState struct {
	roomLimiters map[uint8]*rate.Limiter
}

// ValidateCaption checks what does not depend on the roster's content.
func ValidateCaption(caption *signaling.Caption) error {
	isAutomatic := len(caption.Audio) > 0 || caption.AudioFormat != ""
	switch {
	case caption.DurationMs < 0 || caption.DurationMs > signaling.MaxCaptionDurationMs:
		return fmt.Errorf("caption.duration_ms is %d; expected 0 to %d", caption.DurationMs, signaling.MaxCaptionDurationMs)
	case caption.StartUnixMs < 0:
		return errors.New("caption.start_unix_ms is negative")
	case !isAutomatic:
		if err := roster.ValidateText("caption.text", caption.Text, signaling.MaxCaptionBytes); err != nil || caption.SpeakerID == "" {
			return err
		}
		return auth.ValidateID("caption.speaker_id", caption.SpeakerID)
	case caption.Text != "" || caption.SpeakerID != "":
		return errors.New("a caption with audio takes neither text nor speaker_id")
	case len(caption.Audio) == 0 || len(caption.Audio) > signaling.MaxCaptionAudioBytes:
		return fmt.Errorf("caption.audio has %d bytes; expected 1 to %d", len(caption.Audio), signaling.MaxCaptionAudioBytes)
	case !slices.Contains(audioFormats, caption.AudioFormat):
		return fmt.Errorf("caption.audio_format is %.40q; expected one of %v", caption.AudioFormat, audioFormats)
	}
	return nil
}

// handleCaption submits the caption of message, after its transcription if it has audio that the roster would accept.
func (m *Meeting) handleCaption(client *Client, message *Message) {
	audio := message.Caption.Audio
	message.Caption.Audio, message.isUntranscribed = nil, len(audio) > 0
	switch request := (&roster.Request{Origin: client.origin, ID: message.RequestID, Caption: message.Caption}); {
	case len(audio) == 0 || !m.roster.NeedsTranscription(m.services.System.ReadWallClock(), request):
		m.submitRequest(client, message)
	case m.services.Transcriber == nil:
		m.sendError(client, message.RequestID, errTranscriptionDisabled)
	case client.transcriptionRequestID == message.RequestID:
		// The earlier attempt's answer also answers this one.
	case client.transcriptionRequestID != 0 || !m.allowUtterance(m.roster.FindParticipant(client.origin.ParticipantID)):
		m.sendError(client, message.RequestID, errTooManyUtterances)
	default:
		m.startTranscription(client, message, audio)
	}
}

func (m *Meeting) allowUtterance(speaker *roster.Participant) bool {
	if m.captions.roomLimiters == nil {
		m.captions.roomLimiters = map[uint8]*rate.Limiter{}
	}
	if m.captions.roomLimiters[speaker.Room] == nil {
		m.captions.roomLimiters[speaker.Room] = rate.NewLimiter(roomUtterancesPerSecond, roomUtteranceBurst)
	}
	return speaker.Role == signaling.RoleTeacher || m.captions.roomLimiters[speaker.Room].AllowN(m.services.System.ReadWallClock(), 1)
}

func (m *Meeting) startTranscription(client *Client, message *Message, audio []byte) {
	caption := message.Caption
	// The transcription's duration must change neither the caption's room nor its time.
	client.transcriptionRequestID, caption.Room = message.RequestID, new(m.roster.FindParticipant(client.origin.ParticipantID).Room)
	if caption.StartUnixMs == 0 {
		caption.StartUnixMs = m.services.System.ReadWallClock().UnixMilli() - caption.DurationMs
	}
	m.services.System.StartTask(func() {
		text, err := m.services.Transcriber.TranscribeAudio(m.ctx, audio, caption.AudioFormat)
		m.queueTask(func() {
			// Only the roster can refuse it, because the commit of an earlier attempt may be pending.
			client.transcriptionRequestID, caption.Text, message.isUntranscribed = 0, text, err != nil
			m.submitRequest(client, message)
		})
	})
}

// broadcastCaptions sends the captions of a commit to their readers.
func (m *Meeting) broadcastCaptions(captions []roster.Caption) {
	if len(captions) == 0 {
		return
	}
	audiences := map[readMask][]*Client{}
	for client := range m.clients {
		if client.isJoined {
			mask := m.computeCaptionMask(client, captions)
			audiences[mask] = append(audiences[mask], client)
		}
	}
	for mask, audience := range ordered.Entries(audiences) {
		if selected := selectCaptions(captions, mask); len(selected) > 0 {
			m.broadcast.receivers = append(m.broadcast.receivers, audience...)
			m.broadcast.sendToReceivers(&signaling.ServerMessage{Captions: selected})
		}
	}
}

// listMissedCaptions returns the recent captions of the session of client.
func (m *Meeting) listMissedCaptions(client *Client) []signaling.CaptionMessage {
	recent := m.roster.ListRecentCaptions(m.services.System.ReadWallClock())
	return selectCaptions(recent, m.computeCaptionMask(client, recent))
}

func (m *Meeting) computeCaptionMask(client *Client, captions []roster.Caption) readMask {
	reader, mask := m.roster.FindParticipant(client.origin.ParticipantID), make([]byte, len(captions))
	for index := range captions {
		if m.roster.CanReadCaption(reader, &captions[index]) {
			mask[index] = 1
		}
	}
	return readMask(mask)
}

func selectCaptions(captions []roster.Caption, mask readMask) (selected []signaling.CaptionMessage) {
	for index := range captions {
		if mask[index] == 1 {
			selected = append(selected, captions[index].CaptionMessage)
		}
	}
	return selected
}
