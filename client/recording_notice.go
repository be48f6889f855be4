package client

import (
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// NoticeProgressEvent is only for the service's recorder.
type NoticeProgressEvent struct {
	*signaling.NoticeProgress
	// IsComplete means that Pending is set.
	IsComplete bool
}

func (NoticeProgressEvent) isEvent() {}

// applyRecordingNotice confirms a notice after the RosterEvent that shows the recording.
func (e *Engine) applyRecordingNotice(now time.Duration, message *signaling.ServerMessage) {
	if message.RecordingNotice != nil {
		e.meeting.unconfirmedNotice = message.RecordingNotice
	}
	if e.meeting.unconfirmedNotice != nil && !e.meeting.isResyncPending {
		e.media.gateway.sendMessage(&signaling.ClientMessage{ConfirmRecording: e.meeting.unconfirmedNotice})
		e.meeting.unconfirmedNotice = nil
	}
	if message.NoticeProgress != nil {
		e.environment.emitEvent(now, NoticeProgressEvent{message.NoticeProgress, message.Joined != nil})
	}
}
