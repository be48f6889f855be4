package client

import (
	"cmp"
	"context"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// maxRememberedCaptionCount exceeds the captions of one room that a resume repeats.
const maxRememberedCaptionCount = 1000

// CaptionEvent reports a caption of the member's room, once.
type CaptionEvent struct {
	signaling.CaptionMessage
	// Age is the time since the start of the speech. It does not depend on the local wall clock.
	Age time.Duration
}

func (CaptionEvent) isEvent() {}

// SendCaption shows a text, or the transcription of an utterance, to the member's room. It returns once the caption is durable.
func (c *Client) SendCaption(ctx context.Context, caption signaling.Caption) error {
	if !utf8.ValidString(caption.Text) {
		return &signaling.Error{Code: signaling.CodeInvalidRequest, Message: "caption.text is not valid UTF-8"}
	}
	return c.awaitRequest(ctx, func(now time.Duration) uint64 { return c.host.engine.SendCaption(now, caption) })
}

// SendCaption submits a caption and returns the request's ID. Captions keep their order. One is refused if the member moves before its commit.
// caption.RosterVersion and caption.EndRosterVersion default to the versions that the session had at the start and the end of the speech.
func (e *Engine) SendCaption(now time.Duration, caption signaling.Caption) uint64 {
	if caption.Room == nil && e.meeting.memberIndex != 0 {
		caption.Room = new(e.GetRoom())
	}
	duration := time.Duration(caption.DurationMs) * time.Millisecond
	startTime := now - duration
	if caption.StartUnixMs != 0 {
		startTime = min(startTime, time.Duration(caption.StartUnixMs)*time.Millisecond-e.meeting.ownerClockOffset)
	}
	caption.RosterVersion = cmp.Or(caption.RosterVersion, e.meeting.versions.findVersionAt(startTime))
	caption.EndRosterVersion = cmp.Or(caption.EndRosterVersion, e.meeting.versions.findVersionAt(startTime+duration))
	return e.membership.submitRosterRequest(now, &signaling.ClientMessage{Caption: &caption})
}

func (m *meetingReplica) applyCaptions(now time.Duration, message *signaling.ServerMessage) {
	if message.UnixMs != 0 {
		m.ownerClockOffset = time.Duration(message.UnixMs)*time.Millisecond - now
	}
	for _, caption := range message.Captions {
		if !slices.Contains(m.captionIDs, caption.ID) {
			m.captionIDs = append(m.captionIDs[max(0, len(m.captionIDs)+1-maxRememberedCaptionCount):], caption.ID)
			m.emitEvent(now, CaptionEvent{caption, now + m.ownerClockOffset - time.Duration(caption.StartUnixMs)*time.Millisecond})
		}
	}
}
