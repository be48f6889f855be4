package recorder

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/recording"
)

// freezeLog assigns the intervals without media to the segments that they overlap. Its zero value has an outage from the session's start.
type freezeLog struct {
	// spans has those that end after the last segment.
	spans []recording.Span
	// isForwarderReachable is false from outageStartTime on.
	isForwarderReachable bool
	outageStartTime      time.Duration
}

func (l *freezeLog) startOutage(startTime time.Duration) {
	if l.isForwarderReachable {
		l.isForwarderReachable, l.outageStartTime = false, startTime
	}
}

func (l *freezeLog) endOutage(now time.Duration) {
	l.spans, l.isForwarderReachable = l.appendOutage(l.spans, now), true
}

// appendOutage omits an outage that is as short as the usual wait for the first transport.
func (l *freezeLog) appendOutage(spans []recording.Span, now time.Duration) []recording.Span {
	if l.isForwarderReachable || (now-l.outageStartTime).Milliseconds() < recording.MaxStartDelayMs {
		return spans
	}
	return append(spans, recording.Span{StartMs: l.outageStartTime.Milliseconds(), EndMs: now.Milliseconds()})
}

// updateSegment adds the Freezes of header to the log, and replaces them with all that start before its end.
func (l *freezeLog) updateSegment(now time.Duration, header *recording.SegmentHeader) {
	l.spans, header.Freezes = append(l.spans, header.Freezes...), nil
	for _, span := range l.appendOutage(slices.Clip(l.spans), now) {
		if span.StartMs < header.EndMs {
			header.Freezes = append(header.Freezes, recording.Span{StartMs: span.StartMs, EndMs: min(span.EndMs, header.EndMs)})
		}
	}
	slices.SortFunc(header.Freezes, func(a, b recording.Span) int { return cmp.Compare(a.StartMs, b.StartMs) })
	l.spans = slices.DeleteFunc(l.spans, func(span recording.Span) bool { return span.EndMs <= header.EndMs })
}
