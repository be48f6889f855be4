package recorder

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/opus"
	"github.com/galewood-learning/galemeet/internal/recording"
)

const (
	// transitMs bounds the time from a frame's sending until the forwarder has it.
	transitMs = 100
	// roundingMs covers the truncation of a frame's and a change's time.
	roundingMs   = 2
	pauseErrorMs = 1000
	// gapErrorMs is the start of a session and of its transport, neither of which is marked below recording.MaxStartDelayMs.
	gapErrorMs = 2 * recording.MaxStartDelayMs
)

// playedFrame is an audio frame of a teacher who never stops speaking.
type playedFrame struct{ sendUnixMs, timeMs int64 }

// recordedLesson has what the roster has committed, and what the recording stores and plays.
type recordedLesson struct {
	changes      recording.Changes
	storedFrames []frameLabel
	playedFrames []playedFrame
	gaps         []recording.Gap
	durationMs   int64
}

// sumStatusMs returns for how long between the two times the roster had one of statuses.
func (l *recordedLesson) sumStatusMs(startUnixMs, endUnixMs int64, statuses ...signaling.RecordingStatus) (totalMs int64) {
	for index, change := range l.changes[:len(l.changes)-1] {
		if slices.Contains(statuses, change.Status) {
			totalMs += max(min(endUnixMs, l.changes[index+1].UnixMs)-max(startUnixMs, change.UnixMs), 0)
		}
	}
	return totalMs
}

func (l *recordedLesson) listViolations() (violations []string) {
	for _, label := range l.storedFrames {
		sendUnixMs := label.sendUnixUs / 1000
		if label.role != signaling.RoleTeacher {
			violations = append(violations, fmt.Sprintf("outside the scope: %+v", label))
		} else if l.sumStatusMs(sendUnixMs-roundingMs, sendUnixMs+transitMs, signaling.RecordingWaiting, signaling.RecordingRunning) == 0 {
			violations = append(violations, fmt.Sprintf("outside the periods: %+v", label))
		}
	}
	frames := slices.Concat([]playedFrame{{l.changes[0].UnixMs, -opus.FrameMs}}, l.playedFrames, []playedFrame{{l.changes[len(l.changes)-1].UnixMs, l.durationMs + opus.FrameMs}})
	for index := 1; index < len(frames); index++ {
		if index > 1 && index < len(frames)-1 && frames[index].sendUnixMs < frames[index-1].sendUnixMs {
			violations = append(violations, fmt.Sprintf("out of order: %+v", frames[index]))
		}
		violations = append(violations, l.checkInterval(frames[index-1], frames[index], index == 1 || index == len(frames)-1)...)
	}
	return violations
}

// checkInterval compares the gaps between two consecutive frames with the roster's statuses between them. A pause at an end needs no gap.
func (l *recordedLesson) checkInterval(previous, next playedFrame, isAtEnd bool) (violations []string) {
	var markedPauseMs, markedLossMs int64
	for _, gap := range l.gaps {
		switch isWithin := previous.timeMs < gap.TimeMs && gap.TimeMs <= next.timeMs; {
		case gap.Cause == recording.GapFreeze:
			markedLossMs += max(min(next.timeMs, gap.TimeMs+gap.DurationMs)-max(previous.timeMs, gap.TimeMs), 0)
		case isWithin && gap.Cause == recording.GapPause:
			markedPauseMs += gap.DurationMs
		case isWithin:
			markedLossMs += gap.DurationMs
		}
	}
	pauseMs := l.sumStatusMs(previous.sendUnixMs, next.sendUnixMs, signaling.RecordingPaused)
	lossMs := l.sumStatusMs(previous.sendUnixMs, next.sendUnixMs, signaling.RecordingWaiting, signaling.RecordingRunning)
	compareDurations := func(kind string, actualMs, markedMs, errorMs int64) {
		if markedMs < actualMs-errorMs {
			violations = append(violations, fmt.Sprintf("unmarked %s: %d of %d ms are marked after %+v", kind, markedMs, actualMs, previous))
		} else if markedMs > actualMs+errorMs {
			violations = append(violations, fmt.Sprintf("false %s: %d instead of %d ms are marked after %+v", kind, markedMs, actualMs, previous))
		}
	}
	if !isAtEnd {
		compareDurations("pause", pauseMs, markedPauseMs, pauseErrorMs)
	}
	compareDurations("loss", lossMs, markedLossMs, gapErrorMs)
	return violations
}

func TestPeriodCheckerReportsInjectedViolations(t *testing.T) {
	makeLesson := func() *recordedLesson {
		lesson := &recordedLesson{
			changes: recording.Changes{
				{Status: signaling.RecordingRunning}, {UnixMs: 5000, Status: signaling.RecordingPaused}, {UnixMs: 10_000, Status: signaling.RecordingWaiting},
				{UnixMs: 15_000, Status: signaling.RecordingRunning}, {UnixMs: 20_000},
			},
			gaps: []recording.Gap{{Cause: recording.GapPause, TimeMs: 5000, DurationMs: 5000}, {Cause: recording.GapRecorder, TimeMs: 5000, DurationMs: 5000}}, durationMs: 10_000,
		}
		for timeMs := int64(0); timeMs < lesson.durationMs; timeMs += opus.FrameMs {
			lesson.playedFrames = append(lesson.playedFrames, playedFrame{timeMs + timeMs/5000*10_000, timeMs})
		}
		return lesson
	}
	require.Empty(t, makeLesson().listViolations())
	for _, testCase := range []struct {
		expectedText    string
		injectViolation func(*recordedLesson)
	}{
		{"outside the scope", func(l *recordedLesson) { l.storedFrames = []frameLabel{{role: signaling.RoleStudent}} }},
		{"outside the periods", func(l *recordedLesson) {
			l.storedFrames = []frameLabel{{role: signaling.RoleTeacher, sendUnixUs: 5_010_000}}
		}},
		{"outside the periods", func(l *recordedLesson) {
			l.storedFrames = []frameLabel{{role: signaling.RoleTeacher, sendUnixUs: 20_010_000}}
		}},
		{"out of order", func(l *recordedLesson) { l.playedFrames[9].sendUnixMs = 0 }},
		{"unmarked loss", func(l *recordedLesson) { l.gaps = l.gaps[:1] }},
		{"unmarked loss", func(l *recordedLesson) { l.playedFrames = l.playedFrames[110:] }},
		{"unmarked loss", func(l *recordedLesson) { l.playedFrames = l.playedFrames[:390] }},
		{"unmarked pause", func(l *recordedLesson) { l.gaps = l.gaps[1:] }},
		{"false pause", func(l *recordedLesson) { l.gaps[1].Cause = recording.GapPause }},
		{"false loss", func(l *recordedLesson) {
			l.gaps = append(l.gaps, recording.Gap{Cause: recording.GapRecorder, TimeMs: 1000, DurationMs: 3000})
		}},
	} {
		lesson := makeLesson()
		testCase.injectViolation(lesson)
		require.Contains(t, fmt.Sprint(lesson.listViolations()), testCase.expectedText)
	}
}
