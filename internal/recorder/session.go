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
	checkInterval = 250 * time.Millisecond
	// confirmationTimeout outlasts a restart of all gateways, and bounds the unconfirmed media in memory.
	confirmationTimeout = time.Minute
	// transportTimeout outlasts the failover of a forwarder, also after the loss of its zone.
	transportTimeout = 10 * time.Second
)

var (
	errNoTransport = errors.New("no forwarder is reachable")
	errUnconfirmed = fmt.Errorf("no gateway has confirmed the session for %v", confirmationTimeout)
	errStalled     = fmt.Errorf("the process or its disk has stalled for over %v", signaling.RecorderTimeout)
)

// capturedSegment is a segment with everybody whose media the session has so far.
type capturedSegment struct {
	header         *recording.SegmentHeader
	participantIDs []string
}

// lessonClient is the part of client.Client that a session uses.
type lessonClient interface {
	ReadEvent(context.Context) (client.Event, error)
	CheckSession(signaling.SessionCheck)
	RequestKeyframe(signaling.SourceID)
	Subscribe([]client.Subscription) error
	GetRoster() signaling.RosterSnapshot
	GetSpeaker() signaling.Speaker
}

// session connects a joined client to a capture.
type session struct {
	client    lessonClient
	capture   *capture
	startTime time.Time
	// now counts from startTime. It stops before a stall, so that the stall becomes a gap between two sessions.
	now time.Duration
	// segments blocks while the disk does. The checks then stop, and the lesson gets another recorder.
	segments chan<- capturedSegment
	// connectedID is the newest connected transport, or zero since disconnectionTime.
	connectedID       uint16
	disconnectionTime time.Duration
	freezes           freezeLog
	// confirmedTime is the latest time at which the roster is known to have had the session. A segment that ends later stays in the capture.
	confirmedTime time.Duration
	// isEndConfirmed is set if the latest check has signaling.SessionCheck.IsLast.
	isEndConfirmed bool
	// idleTime is the end of the latest interval in which the process ran and no frame arrived. No earlier frame waits in the socket.
	idleTime time.Duration
}

// captureMedia returns nil after a pause or a stop, and otherwise the reason why the lesson needs another recorder.
func (s *session) captureMedia(ctx context.Context) (err error) {
	for err == nil {
		s.client.CheckSession(signaling.SessionCheck{TimeMs: s.now.Milliseconds()})
		err = s.handleEvents(ctx)
		// One segment per interval keeps the backlog of a gateway's outage from filling s.segments.
		s.sendDueSegment()
		switch {
		case err != nil:
		case s.connectedID == 0 && s.now-s.disconnectionTime > transportTimeout:
			err = errNoTransport
		case s.now-s.confirmedTime > confirmationTimeout:
			err = errUnconfirmed
		}
	}
	if refusal, isRefusal := errors.AsType[*signaling.Error](err); isRefusal && refusal.Code == signaling.CodeRemoved {
		err = nil
	}
	s.sendLastSegments(err == nil && s.isEndConfirmed)
	return err
}

func (s *session) sendDueSegment() (isSent bool) {
	header := s.capture.takeDueSegment(min(max(s.capture.getMediaTime(s.now), s.idleTime), s.confirmedTime+segmentDelay))
	if header != nil {
		s.sendSegment(header)
	}
	return header != nil
}

// sendLastSegments discards the media that may follow a pause, a stop or the recorder's replacement.
func (s *session) sendLastSegments(isFinal bool) {
	for s.sendDueSegment() {
	}
	s.sendSegment(s.capture.takeLastSegment(s.confirmedTime, isFinal))
}

func (s *session) sendSegment(header *recording.SegmentHeader) {
	s.freezes.updateSegment(s.now, header)
	s.segments <- capturedSegment{header, slices.Clip(s.capture.participantIDs)}
}

// handleEvents returns nil after checkInterval.
func (s *session) handleEvents(ctx context.Context) error {
	intervalContext, cancel := context.WithTimeout(ctx, checkInterval)
	defer cancel()
	for intervalStartTime := s.now; ; {
		event, err := s.client.ReadEvent(intervalContext)
		now := time.Since(s.startTime)
		if now-s.now > signaling.RecorderTimeout {
			return errStalled
		}
		if s.now = now; err == nil {
			err = s.handleEvent(now, event)
		} else if intervalContext.Err() != nil {
			s.observeInterval(intervalStartTime)
			return context.Cause(ctx)
		}
		if err != nil {
			return err
		}
	}
}

// observeInterval updates idleTime at the end of an interval. A long one shows a stall of the process.
func (s *session) observeInterval(startTime time.Duration) {
	if s.capture.lastMediaMs < startTime.Milliseconds() && s.now-startTime < 2*checkInterval && s.freezes.isForwarderReachable {
		s.idleTime = s.now
	}
}

func (s *session) handleEvent(now time.Duration, event client.Event) error {
	switch event := event.(type) {
	case client.PictureEvent:
		s.freezes.endOutage(now)
		if s.capture.addPicture(now, &event) {
			s.client.RequestKeyframe(event.SourceID)
		}
	case client.AudioEvent:
		s.freezes.endOutage(now)
		s.capture.addAudio(now, &event)
	case client.CaptionEvent:
		s.capture.addCaption(now, &event)
	case client.SenderClockEvent:
		s.capture.clocks.observeSenderClock(event)
	case client.RosterEvent, client.SpeakerEvent:
		s.capture.selectSources(now, s.client.GetRoster().Members, s.client.GetSpeaker())
	case client.NoticeProgressEvent:
		s.capture.observeNotices(now, event.NoticeProgress, event.IsComplete)
	case client.SessionCheckEvent:
		s.confirmedTime, s.isEndConfirmed = max(s.confirmedTime, time.Duration(event.TimeMs)*time.Millisecond), event.IsLast
		s.capture.discardConfirmedSilences(s.confirmedTime)
	case client.PublisherFailoverEvent:
		s.capture.observePublisherFailovers(now, event.MemberIndexes)
	case client.SilenceEvent:
		if event.TransportID == s.connectedID && event.Duration > 0 {
			s.freezes.startOutage(max(now-event.Duration, 0))
		} else if event.TransportID == s.connectedID {
			s.freezes.endOutage(now)
		}
	case client.RehomeEvent:
		s.capture.isFailingOver = !event.Planned
	case client.TransportEvent:
		if event.State == client.TransportConnected {
			s.connectedID = event.TransportID
			s.capture.observeConnection(now)
			s.freezes.endOutage(now)
		} else if event.TransportID == s.connectedID {
			s.connectedID, s.disconnectionTime = 0, now
			s.freezes.startOutage(now)
		}
	}
	if subscriptions, mayDiffer := s.capture.takeSubscriptions(); mayDiffer {
		// The cause of a closed session follows the remaining events.
		if err := s.client.Subscribe(subscriptions); !errors.Is(err, client.ErrClosed) {
			return err
		}
	}
	return nil
}
