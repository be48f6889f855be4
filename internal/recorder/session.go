package recorder

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/recording"
)

const (
	heartbeatInterval = 500 * time.Millisecond
	// transportTimeout outlasts the failover of a forwarder, also after the loss of its zone.
	transportTimeout = 10 * time.Second
)

var (
	errNoTransport = errors.New("no forwarder is reachable")
	errStalled     = fmt.Errorf("the process or its disk has stalled for over %v", signaling.RecorderTimeout)
)

// capturedSegment is a segment with everybody whose media the session has so far.
type capturedSegment struct {
	header         *recording.SegmentHeader
	participantIDs []string
}

// session connects a joined client to a capture.
type session struct {
	client    *client.Client
	capture   *capture
	startTime time.Time
	// now counts from startTime. It stops before a stall, so that the stall becomes a gap between two sessions.
	now time.Duration
	// segments blocks while the disk does. The heartbeats then stop, and the lesson gets another recorder.
	segments chan<- capturedSegment
	// connectedID is the newest connected transport, or zero since disconnectionTime.
	connectedID       uint16
	disconnectionTime time.Duration
}

// captureMedia returns nil after a pause or a stop, and otherwise the reason why the lesson needs another recorder.
func (s *session) captureMedia(ctx context.Context) (err error) {
	for err == nil {
		s.client.SendHeartbeat()
		err = s.handleEvents(ctx)
		mediaTime := s.capture.getMediaTime(s.now)
		for segment := s.capture.takeDueSegment(mediaTime); segment != nil; segment = s.capture.takeDueSegment(mediaTime) {
			s.sendSegment(segment)
		}
		if err == nil && s.connectedID == 0 && s.now-s.disconnectionTime > transportTimeout {
			err = errNoTransport
		}
	}
	if refusal, isRefusal := errors.AsType[*signaling.Error](err); isRefusal && refusal.Code == signaling.CodeRemoved {
		err = nil
	}
	s.sendSegment(s.capture.takeLastSegment(s.now, err == nil))
	return err
}

func (s *session) sendSegment(header *recording.SegmentHeader) {
	s.segments <- capturedSegment{header, slices.Clip(s.capture.participantIDs)}
}

// handleEvents returns nil after heartbeatInterval.
func (s *session) handleEvents(ctx context.Context) error {
	intervalContext, cancel := context.WithTimeout(ctx, heartbeatInterval)
	defer cancel()
	for {
		event, err := s.client.ReadEvent(intervalContext)
		now := time.Since(s.startTime)
		if now-s.now > signaling.RecorderTimeout {
			return errStalled
		}
		if s.now = now; err == nil {
			err = s.handleEvent(now, event)
		} else if intervalContext.Err() != nil {
			return context.Cause(ctx)
		}
		if err != nil {
			return err
		}
	}
}

func (s *session) handleEvent(now time.Duration, event client.Event) error {
	switch event := event.(type) {
	case client.PictureEvent:
		if s.capture.addPicture(now, &event) {
			s.client.RequestKeyframe(event.SourceID)
		}
	case client.AudioEvent:
		s.capture.addAudio(now, &event)
	case client.CaptionEvent:
		s.capture.addCaption(now, &event)
	case client.SenderClockEvent:
		s.capture.clocks.observeSenderClock(event)
	case client.RosterEvent, client.SpeakerEvent:
		subscriptions := s.capture.selectSources(now, s.client.GetRoster().Members, s.client.GetSpeaker())
		// The cause of a closed session follows the remaining events.
		if err := s.client.Subscribe(subscriptions); !errors.Is(err, client.ErrClosed) {
			return err
		}
	case client.RehomeEvent:
		s.capture.isFailingOver = !event.Planned
	case client.TransportEvent:
		if event.State == client.TransportConnected {
			s.connectedID = event.TransportID
			s.capture.observeConnection(now)
		} else if event.TransportID == s.connectedID {
			s.connectedID, s.disconnectionTime = 0, now
		}
	}
	return nil
}
