package roster_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/knownbug"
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

func TestPausedSpeechWithoutVersionsIsNotRecordedAfterTakeoverBySlowClock(t *testing.T) {
	knownbug.ExpectFailure(t, "versionless-caption-enters-recording", `Should be empty, but was \[in the pause\]`, func(t *testing.T) {
		w := startRecordedLesson(t)
		w.wallTime = w.wallTime.Add(time.Minute)
		w.moderate(signaling.ActionPauseRecording, "")
		// The speech begins 1 s into the pause, and the load follows 4 s later. The successor's clock is 4 s behind.
		w.wallTime = w.wallTime.Add(time.Second)
		w.takeOver()
		require.Nil(t, w.BeginCommit(w.wallTime))
		startUnixMs := w.wallTime.Add(-4 * time.Second).UnixMilli()
		w.requireCode("", w.makeCaption("teacher", signaling.Caption{Text: "in the pause", StartUnixMs: startUnixMs, DurationMs: 1000}))
		require.Empty(t, w.listRecordedTexts())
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
