package roster_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/knownbug"
	"github.com/galewood-learning/galemeet/internal/roster"
)

func (w *writer) listRecordedTexts() (texts []string) {
	for _, caption := range w.ListRecentCaptions(w.wallTime) {
		if caption.IsRecorded {
			texts = append(texts, caption.Text)
		}
	}
	return texts
}

func TestCaptionIsNotRecordedIfItsSenderHadSeenThePause(t *testing.T) {
	w := startRecordedLesson(t)
	startUnixMs, runningVersion := w.wallTime.UnixMilli(), w.GetVersion()
	w.wallTime = w.wallTime.Add(2 * time.Second)
	w.moderate(signaling.ActionPauseRecording, "")
	pausedVersion := w.GetVersion()
	w.takeOver()
	for text, versions := range map[string][2]uint64{
		"before the pause": {runningVersion, runningVersion}, "into the pause": {runningVersion, pausedVersion}, "in the pause": {pausedVersion, 0},
	} {
		// The sender's estimate of the owner's clock dates each of them before the pause.
		w.requireCode("", w.makeCaption("teacher", signaling.Caption{Text: text, StartUnixMs: startUnixMs, DurationMs: 1000, RosterVersion: versions[0], EndRosterVersion: versions[1]}))
	}
	require.Equal(t, []string{"before the pause"}, w.listRecordedTexts())
}

func TestCaptionOfAnEarlierPeriodIsRecorded(t *testing.T) {
	for _, action := range []signaling.Action{signaling.ActionPauseRecording, signaling.ActionStopRecording} {
		w := startRecordedLesson(t)
		var captions []signaling.Caption
		for index := range 3 {
			recorded := signaling.Caption{Text: fmt.Sprint("recorded ", index), StartUnixMs: w.wallTime.UnixMilli(), DurationMs: 1000, RosterVersion: w.GetVersion()}
			w.wallTime = w.wallTime.Add(time.Second)
			w.moderate(action, "")
			captions = append(captions, recorded, signaling.Caption{Text: "across the gap", StartUnixMs: recorded.StartUnixMs, DurationMs: 2000},
				signaling.Caption{Text: "in the gap", StartUnixMs: w.wallTime.UnixMilli(), DurationMs: 500})
			w.wallTime = w.wallTime.Add(time.Second)
			w.moderate(signaling.ActionStartRecording, "")
			w.requireCode("", w.makeRecorderJoin())
		}
		w.takeOver()
		for _, caption := range captions {
			w.requireCode("", w.makeCaption("teacher", caption))
		}
		require.Equal(t, []string{"recorded 0", "recorded 1", "recorded 2"}, w.listRecordedTexts(), action)
		require.Empty(t, w.listCaptionTexts(signaling.RecorderID), "the recorder's session began after the speech")
	}
}

func TestRecordedPeriodHoldsAfterTakeoverBySlowClock(t *testing.T) {
	for _, isPaused := range []bool{true, false} {
		w := startRecordedLesson(t)
		offset, expected := -time.Minute, []string{"after the takeover"}
		if w.wallTime = w.wallTime.Add(10 * time.Second); isPaused {
			w.moderate(signaling.ActionPauseRecording, "")
			offset, expected = -5*time.Second, nil
		}
		w.wallTime = w.wallTime.Add(offset)
		w.takeOver()
		require.Nil(t, w.BeginCommit(w.wallTime))
		w.wallTime = w.wallTime.Add(2 * time.Second)
		w.requireCode("", w.makeCaption("teacher", signaling.Caption{Text: "after the takeover", DurationMs: 1000}))
		require.Equal(t, expected, w.listRecordedTexts(), "isPaused is %v", isPaused)
	}
}

// takeOverWithOffset starts an owner whose clock is offset.OffsetMs behind that of the only leader that it has heard.
func (w *writer) takeOverWithOffset(offset roster.ClockOffset) {
	w.options.ReadClockOffset = func(string) roster.ClockOffset { return offset }
	w.takeOver()
	require.Nil(w.t, w.BeginCommit(w.wallTime))
}

// sendCaptionsAcrossTakeover returns the recorded texts of captions without versions. The successor's clock is lead ahead of its predecessor's, which equals that of global-1.
func sendCaptionsAcrossTakeover(t *testing.T, lead time.Duration, successorOffset roster.ClockOffset, isDatedBySuccessor bool) []string {
	w := startRecordedLesson(t)
	w.takeOverWithOffset(roster.ClockOffset{LeaderName: "global-1"})
	var captions []signaling.Caption
	addSpeech := func(text string) {
		startTime := w.wallTime.Add(time.Second)
		if isDatedBySuccessor {
			startTime = startTime.Add(lead)
		}
		captions = append(captions, signaling.Caption{Text: text, StartUnixMs: startTime.UnixMilli(), DurationMs: 1000})
		w.wallTime = w.wallTime.Add(3 * time.Second)
	}
	w.wallTime = w.wallTime.Add(time.Minute)
	addSpeech("recorded")
	w.wallTime = w.wallTime.Add(10 * time.Second)
	addSpeech("just before the pause")
	w.moderate(signaling.ActionPauseRecording, "")
	addSpeech("in the pause")
	w.moderate(signaling.ActionStartRecording, "")
	w.requireCode("", w.makeRecorderJoin())
	w.wallTime = w.wallTime.Add(5*time.Second + lead)
	w.takeOverWithOffset(successorOffset)
	addSpeech("after the takeover")
	captions[len(captions)-1].StartUnixMs = 0
	for _, caption := range captions {
		w.requireCode("", w.makeCaption("teacher", caption))
	}
	return w.listRecordedTexts()
}

func TestPausedSpeechWithoutVersionsIsNotRecordedAfterTakeoverByAnotherClock(t *testing.T) {
	for _, lead := range []time.Duration{-4 * time.Second, 0, 4 * time.Second} {
		for _, isDatedBySuccessor := range []bool{true, false} {
			texts := sendCaptionsAcrossTakeover(t, lead, roster.ClockOffset{LeaderName: "global-1", OffsetMs: -lead.Milliseconds()}, isDatedBySuccessor)
			require.NotContains(t, texts, "in the pause", "lead is %v, and isDatedBySuccessor is %v", lead, isDatedBySuccessor)
			require.Subset(t, texts, []string{"recorded", "after the takeover"})
			if lead == 0 {
				require.Contains(t, texts, "just before the pause")
			}
		}
	}
}

func TestSpeechJustBeforeAPauseIsRecordedAfterTakeoverByAnotherClock(t *testing.T) {
	knownbug.ExpectFailure(t, "leader-clock-step-drops-caption", `does not contain "just before the pause"`, func(t *testing.T) {
		// The gateways' clocks are equal, and that of the successor's only leader is 4 s ahead.
		require.Contains(t, sendCaptionsAcrossTakeover(t, 0, roster.ClockOffset{LeaderName: "global-2", OffsetMs: 4000}, true), "just before the pause")
	})
}

func TestSpeechOfAnUnseenPauseIsNotRecordedAfterTakeoverByAnotherClock(t *testing.T) {
	for _, lead := range []time.Duration{-4 * time.Second, 4 * time.Second} {
		w := startRecordedLesson(t)
		w.takeOverWithOffset(roster.ClockOffset{LeaderName: "global-1"})
		w.moderate(signaling.ActionPauseRecording, "")
		w.moderate(signaling.ActionStartRecording, "")
		w.requireCode("", w.makeRecorderJoin())
		seenVersion, pauseTime := w.GetVersion(), w.wallTime.Add(time.Minute)
		// The faster clock dates the pause, and the slower one dates the speech.
		if w.wallTime = pauseTime; lead < 0 {
			w.moderate(signaling.ActionPauseRecording, "")
			w.wallTime = pauseTime.Add(5 * time.Second)
		}
		w.wallTime = w.wallTime.Add(lead)
		w.takeOverWithOffset(roster.ClockOffset{LeaderName: "global-1", OffsetMs: -lead.Milliseconds()})
		if lead > 0 {
			w.moderate(signaling.ActionPauseRecording, "")
		}
		w.wallTime = w.wallTime.Add(5 * time.Second)
		for text, delay := range map[string]time.Duration{"before the pause": -time.Second, "in the pause": time.Second} {
			startUnixMs := pauseTime.Add(delay + min(lead, 0)).UnixMilli()
			w.requireCode("", w.makeCaption("teacher", signaling.Caption{Text: text, StartUnixMs: startUnixMs, DurationMs: 1000, RosterVersion: seenVersion, EndRosterVersion: seenVersion}))
		}
		require.Equal(t, []string{"before the pause"}, w.listRecordedTexts(), "lead is %v", lead)
	}
}

func TestPausedSpeechWithoutVersionsIsNotRecordedWithoutACommonLeader(t *testing.T) {
	knownbug.ExpectFailure(t, "versionless-caption-enters-recording", `should not contain "in the pause"`, func(t *testing.T) {
		// The successor and its only leader share one slow clock.
		require.NotContains(t, sendCaptionsAcrossTakeover(t, -4*time.Second, roster.ClockOffset{LeaderName: "global-2"}, true), "in the pause")
	})
}

func TestPausedSpeechWithoutVersionsIsNotRecordedAfterResumeBySlowClock(t *testing.T) {
	knownbug.ExpectFailure(t, "versionless-caption-enters-recording", `Should be empty, but was \[in the pause\]`, func(t *testing.T) {
		w := startRecordedLesson(t)
		w.takeOverWithOffset(roster.ClockOffset{LeaderName: "global-1"})
		w.wallTime = w.wallTime.Add(time.Minute)
		w.moderate(signaling.ActionPauseRecording, "")
		w.wallTime = w.wallTime.Add(time.Minute)
		caption := signaling.Caption{Text: "in the pause", StartUnixMs: w.wallTime.UnixMilli(), DurationMs: 1000}
		// The takeover takes 4 s, and the successor's clock is 4 s behind.
		w.takeOverWithOffset(roster.ClockOffset{LeaderName: "global-1", OffsetMs: 4000})
		w.moderate(signaling.ActionStartRecording, "")
		w.requireCode("", w.makeRecorderJoin())
		w.wallTime = w.wallTime.Add(time.Second)
		w.requireCode("", w.makeCaption("teacher", caption))
		require.Empty(t, w.listRecordedTexts())
	})
}

func TestLateCaptionWithTheVersionOfItsSendingIsRecorded(t *testing.T) {
	knownbug.ExpectFailure(t, "sending-version-drops-caption", `does not contain "recorded"`, func(t *testing.T) {
		w := startRecordedLesson(t)
		startUnixMs := w.wallTime.UnixMilli()
		w.wallTime = w.wallTime.Add(2 * time.Second)
		w.moderate(signaling.ActionPauseRecording, "")
		w.requireCode("", w.makeCaption("teacher", signaling.Caption{Text: "recorded", StartUnixMs: startUnixMs, DurationMs: 1000, RosterVersion: w.GetVersion()}))
		require.Contains(t, w.listRecordedTexts(), "recorded")
	})
}

func TestCaptionIsRecordedAfterManyResumes(t *testing.T) {
	w := startRecordedLesson(t)
	var captions []signaling.Caption
	var expected []string
	for index := range 20 {
		expected = append(expected, fmt.Sprint("recorded ", index))
		captions = append(captions, signaling.Caption{Text: expected[index], StartUnixMs: w.wallTime.UnixMilli(), DurationMs: 1000, RosterVersion: w.GetVersion()})
		w.wallTime = w.wallTime.Add(10 * time.Second)
		w.moderate(signaling.ActionPauseRecording, "")
		captions = append(captions, signaling.Caption{Text: "in the pause", StartUnixMs: w.wallTime.UnixMilli(), DurationMs: 500})
		w.wallTime = w.wallTime.Add(time.Second)
		w.moderate(signaling.ActionStartRecording, "")
		w.requireCode("", w.makeRecorderJoin())
	}
	w.addMembers(signaling.RoleStudent, "a")
	captions = append(captions, signaling.Caption{Text: "outside the scope", SpeakerID: "a", StartUnixMs: captions[0].StartUnixMs})
	for range 2 {
		w.wallTime = w.wallTime.Add(time.Minute)
		for _, caption := range captions {
			w.requireCode("", w.makeCaption("teacher", caption))
		}
		require.Equal(t, expected, w.listRecordedTexts())
		w.takeOver()
	}
}
