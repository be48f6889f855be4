package recording

import (
	"cmp"
	"slices"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// MaxStartDelayMs is the time from which the start of a recorder's session is marked as a gap, although nothing has failed.
const MaxStartDelayMs = 1000

// Change is a commit of the lesson's roster that has changed a recording's status or its recorder.
type Change struct {
	// RosterVersion is also the SegmentHeader.Session that starts with signaling.RecordingRunning.
	RosterVersion uint64 `json:"roster_version"`
	UnixMs        int64  `json:"unix_ms"`
	// Status is empty for the end.
	Status signaling.RecordingStatus `json:"status"`
}

// Changes is in the order of RosterVersion. It is incomplete after a gap of the history, or for a recording of an earlier version.
type Changes []Change

// HasEnd reports whether the last change has ended the recording.
func (c Changes) HasEnd() bool { return len(c) > 0 && c[len(c)-1].Status == "" }

// Merge returns the changes of both lists up to the first end. A restore of the store repeats the end.
func (c Changes) Merge(other Changes) Changes {
	merged := slices.SortedFunc(slices.Values(slices.Concat(c, other)), func(a, b Change) int { return cmp.Compare(a.RosterVersion, b.RosterVersion) })
	if endIndex := slices.IndexFunc(merged, func(change Change) bool { return change.Status == "" }); endIndex >= 0 {
		merged = merged[:endIndex+1]
	}
	return slices.Compact(merged)
}

func (c Changes) findSession(session uint64) int {
	return slices.IndexFunc(c, func(change Change) bool {
		return change.RosterVersion == session && change.Status == signaling.RecordingRunning
	})
}

// listGaps returns the gaps between two segments, without their TimeMs. previous is nil for the recording's start, and next for its end.
func (c Changes) listGaps(previous, next *SegmentHeader) []Gap {
	firstIndex, endIndex := 0, len(c)-1
	if previous != nil {
		firstIndex = c.findSession(previous.Session)
	}
	if next != nil {
		endIndex = c.findSession(next.Session)
	}
	if firstIndex < 0 || endIndex < 0 || previous != nil && next != nil && previous.Session == next.Session {
		return estimateGaps(previous, next)
	}
	var gaps gapList
	for index := firstIndex; index < endIndex; index++ {
		// The two times may come from the clocks of two gateways.
		durationMs := max(c[index+1].UnixMs-c[index].UnixMs, 0)
		switch status := c[index].Status; {
		case index == firstIndex && previous != nil:
			gaps.addLoss(max(durationMs-previous.EndMs, 0), !previous.IsFinal)
		case status == signaling.RecordingWaiting || status == signaling.RecordingRunning:
			gaps.addLoss(durationMs, false)
		default:
			gaps.endLoss()
			gaps.items = append(gaps.items, Gap{Cause: GapPause, DurationMs: durationMs})
		}
	}
	if next != nil {
		gaps.addLoss(next.StartMs, next.StartMs > 0)
	} else if endIndex == firstIndex && previous != nil {
		gaps.addLoss(0, !previous.IsFinal)
	} else {
		gaps.addLoss(0, !c.HasEnd() && c[endIndex].Status != signaling.RecordingPaused)
	}
	gaps.endLoss()
	return gaps.items
}

// gapList merges consecutive intervals in which the roster had the recording, but no recorder stored it.
type gapList struct {
	items      []Gap
	lossMs     int64
	hasFailure bool
}

func (l *gapList) addLoss(durationMs int64, isFailure bool) {
	l.lossMs, l.hasFailure = l.lossMs+durationMs, l.hasFailure || isFailure
}

func (l *gapList) endLoss() {
	if l.hasFailure || l.lossMs >= MaxStartDelayMs {
		l.items = append(l.items, Gap{Cause: GapRecorder, DurationMs: l.lossMs})
	}
	l.lossMs, l.hasFailure = 0, false
}

// estimateGaps is listGaps from the segments alone.
func estimateGaps(previous, next *SegmentHeader) []Gap {
	switch {
	case previous == nil, next == nil && previous.IsFinal:
		return nil
	case next == nil:
		return []Gap{{Cause: GapRecorder}}
	}
	gap := Gap{Cause: GapRecorder, DurationMs: max(next.SessionStartUnixMs+next.StartMs-previous.SessionStartUnixMs-previous.EndMs, 0)}
	if previous.IsFinal {
		gap.Cause = GapPause
	}
	return []Gap{gap}
}
