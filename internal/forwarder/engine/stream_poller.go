package engine

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/media/keyframe"
)

// streamPollInterval is the resolution of the timers for repair and keyframe requests.
const streamPollInterval = 10 * time.Millisecond

// streamPoller holds the streams that have repair or keyframe requests to send, from nextTime on.
type streamPoller struct {
	streams  []*stream
	nextTime time.Duration
}

// findNextTime returns the time of the next poll, or limit if there is none before it.
func (p *streamPoller) findNextTime(limit time.Duration) time.Duration {
	if len(p.streams) == 0 {
		return limit
	}
	return min(limit, p.nextTime)
}

func (s *stream) startPolling() {
	if loop := s.getLoop(); !s.isPolled {
		s.isPolled = true
		loop.poller.streams, loop.poller.nextTime = append(loop.poller.streams, s), loop.now
	}
}

// pollStreams sends the repair and keyframe requests that are due.
func (p *streamPoller) pollStreams(now time.Duration) {
	if now < p.nextTime {
		return
	}
	p.nextTime = now + streamPollInterval
	remaining := p.streams[:0]
	for _, stream := range p.streams {
		if stream.isPolled = !stream.source.meeting.isDiscarded && stream.pollRequests(now); stream.isPolled {
			remaining = append(remaining, stream)
		}
	}
	clear(p.streams[len(remaining):])
	p.streams = remaining
}

// pollRequests reports whether the stream needs another poll.
func (s *stream) pollRequests(now time.Duration) bool {
	defer s.source.meeting.containPanic()
	var hasPendingRepairs bool
	if s.uplink != nil {
		hasPendingRepairs = s.uplink.sendRequests()
	} else {
		s.sendUpstreamRequests()
		hasPendingRepairs = s.log.HasPendingRepairs()
	}
	s.pollReorderDeadline()
	return hasPendingRepairs || s.reorderDeadline != 0 || s.isAwaitingAnswer() || s.keyframes.GetPendingPriority(now) != keyframe.PriorityNone
}
