package roster_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
)

func (w *writer) makeCaption(participantID string, caption signaling.Caption) *roster.Request {
	return w.makeRequest(participantID, roster.Request{Caption: &caption})
}

func (w *writer) listCaptionTexts(readerID string) (texts []string) {
	for _, caption := range w.ListRecentCaptions(w.wallTime) {
		if w.CanReadCaption(w.FindParticipant(readerID), &caption) {
			texts = append(texts, caption.Text)
		}
	}
	return texts
}

func TestCaptionNeedsPermissionAndIsAppliedOnce(t *testing.T) {
	w := startClass(t)
	w.requireCode(signaling.CodeForbidden, w.makeCaption("a", signaling.Caption{Text: "refused"}))
	w.moderate(signaling.ActionAllowCaptions, "a")
	w.requireCode(signaling.CodeForbidden, w.makeCaption("a", signaling.Caption{Text: "refused", SpeakerID: "absent"}))
	first, second := w.makeCaption("a", signaling.Caption{Text: "first", SpeakerID: "teacher"}), w.makeCaption("a", signaling.Caption{Text: "second"})
	w.requireCode("", first)
	w.requireCode("", second)
	w.takeOver()
	w.requireCode("", second)
	w.requireCode(signaling.CodeOutcomeUnknown, first)
	require.Equal(t, []string{"first", "second"}, w.listCaptionTexts("b"))

	w.leaveMeeting("a")
	w.takeOver()
	require.Equal(t, []string{"first", "second"}, w.listCaptionTexts("b"))
	w.requireCode("", w.makeRejoin("a", "second"))
	require.True(t, w.getReplica().Members["a"].Captioner)
	w.moderate(signaling.ActionRevokeCaptions, "a")
	require.False(t, w.getReplica().Members["a"].Captioner)
}

func TestStoreKeepsOnlyRecentCaptions(t *testing.T) {
	w := startClass(t)
	countStoredCaptions := func() int {
		state, _ := w.store.ReadState()
		return len(state.Captions)
	}
	var texts []string
	for index := range 1002 {
		texts = append(texts, fmt.Sprint(index))
		w.requireCode("", w.makeCaption("teacher", signaling.Caption{Text: texts[index]}))
	}
	w.takeOver()
	require.Equal(t, texts[2:], w.listCaptionTexts("a"))

	w.wallTime = w.wallTime.Add(15 * time.Second)
	w.requireCode("", w.makeCaption("teacher", signaling.Caption{Text: "late"}))
	w.wallTime = w.wallTime.Add(15 * time.Second)
	require.Equal(t, []string{"late"}, w.listCaptionTexts("a"))
	w.moderate(signaling.ActionLock, "")
	require.Equal(t, 1, countStoredCaptions())
	w.moderate(signaling.ActionEnd, "")
	require.Zero(t, countStoredCaptions())
}

func TestAudioIsTranscribedOnlyForPermittedSpeakers(t *testing.T) {
	w := startClass(t)
	makeUtterance := func(participantID string) *roster.Request {
		return w.makeCaption(participantID, signaling.Caption{AudioFormat: "webm", Text: "speech"})
	}
	require.False(t, w.NeedsTranscription(w.wallTime, makeUtterance("teacher")))
	w.moderate(signaling.ActionEnableAutomaticCaptions, "")
	require.False(t, w.NeedsTranscription(w.wallTime, makeUtterance("viewer")))
	applied, overtaken := makeUtterance("a"), makeUtterance("b")
	require.True(t, w.NeedsTranscription(w.wallTime, overtaken))
	w.requireCode("", applied)
	require.False(t, w.NeedsTranscription(w.wallTime, applied))
	w.moderate(signaling.ActionMute, "b")
	w.requireCode(signaling.CodeForbidden, overtaken)
}

func TestCaptionStaysInItsRoomAndSession(t *testing.T) {
	w := startClass(t)
	w.moderate(signaling.ActionAllowCaptions, "a")
	w.requireCode("", w.makeOpening(signaling.RoomPlan{Count: 2, Groups: [][]string{{"a", "b"}}}))
	w.requireCode(signaling.CodeForbidden, w.makeCaption("a", signaling.Caption{Text: "refused", SpeakerID: "teacher"}))
	w.requireCode("", w.makeCaption("a", signaling.Caption{Text: "group"}))
	w.requireCode("", w.makeCaption("teacher", signaling.Caption{Text: "main"}))
	w.moderate(signaling.ActionCloseRooms, "")
	w.requireCode(signaling.CodeForbidden, w.makeCaption("a", signaling.Caption{Text: "refused", Room: new(uint8(1))}))
	w.addMembers(signaling.RoleStudent, "late")
	w.takeOver()
	for readerID, expected := range map[string][]string{"b": {"group"}, "teacher": {"main"}, "viewer": {"main"}, "late": nil} {
		require.Equal(t, expected, w.listCaptionTexts(readerID), readerID)
	}
}

func TestRecorderReadsOnlyCaptionsWithinConsent(t *testing.T) {
	w := startRecordedLesson(t)
	w.addMembers(signaling.RoleStudent, "a")
	w.wallTime = w.wallTime.Add(time.Second)
	w.requireCode("", w.makeCaption("teacher", signaling.Caption{Text: "before the start", DurationMs: 1001}))
	w.requireCode("", w.makeCaption("teacher", signaling.Caption{Text: "student", SpeakerID: "a"}))
	w.requireCode("", w.makeCaption("teacher", signaling.Caption{Text: "teacher", DurationMs: 1000}))
	require.Equal(t, []string{"teacher"}, w.listCaptionTexts(signaling.RecorderID))

	w.moderate(signaling.ActionPauseRecording, "")
	w.requireCode("", w.makeCaption("teacher", signaling.Caption{Text: "pause"}))
	require.Empty(t, w.listCaptionTexts(signaling.RecorderID))
	w.requireCode("", w.makeRequest("teacher", roster.Request{Moderate: &signaling.Moderate{Action: signaling.ActionStartRecording, Scope: signaling.ScopeEveryone}}))
	w.requireCode("", w.makeRecorderJoin())
	w.requireCode("", w.makeCaption("teacher", signaling.Caption{Text: "included student", SpeakerID: "a"}))
	w.requireCode("", w.makeOpening(signaling.RoomPlan{Count: 1}))
	w.requireCode("", w.makeRoomChange("teacher", 1))
	w.requireCode("", w.makeCaption("teacher", signaling.Caption{Text: "breakout room"}))
	require.Equal(t, []string{"included student"}, w.listCaptionTexts(signaling.RecorderID))
}

func TestCaptionNeedsAReaderWhoWasPresentAtTheStartOfItsSpeech(t *testing.T) {
	w := startClass(t)
	w.requireCode("", w.makeOpening(signaling.RoomPlan{Count: 1, Groups: [][]string{{"b"}}}))
	w.wallTime = w.wallTime.Add(3 * time.Second)
	w.moderate(signaling.ActionCloseRooms, "")
	w.addMembers(signaling.RoleStudent, "late")
	w.takeOver()
	require.Nil(t, w.BeginCommit(w.wallTime))
	w.wallTime = w.wallTime.Add(time.Second)
	w.requireCode("", w.makeCaption("teacher", signaling.Caption{Text: "before", DurationMs: 1001}))
	w.requireCode("", w.makeCaption("teacher", signaling.Caption{Text: "after", DurationMs: 1000}))
	for readerID, expected := range map[string][]string{"a": {"before", "after"}, "b": {"after"}, "late": {"after"}} {
		require.Equal(t, expected, w.listCaptionTexts(readerID), readerID)
	}
	w.moderate(signaling.ActionEnableAutomaticCaptions, "")
	w.requireCode("", w.makeRequest("b", roster.Request{Change: &signaling.Change{Microphone: new(true)}}))
	require.False(t, w.NeedsTranscription(w.wallTime, w.makeCaption("b", signaling.Caption{AudioFormat: "webm", DurationMs: 1001})), "the speech began in room 1")
}

func TestSpeechIsNotTranscribedIfItsSenderHadNotSeenAMute(t *testing.T) {
	w := startClass(t)
	w.moderate(signaling.ActionEnableAutomaticCaptions, "")
	makeUtterance := func(rosterVersion uint64) *roster.Request {
		return w.makeCaption("a", signaling.Caption{AudioFormat: "webm", Text: "speech", RosterVersion: rosterVersion})
	}
	versionBeforeMute := w.GetVersion()
	w.moderate(signaling.ActionStopAllAudio, "")
	require.False(t, w.NeedsTranscription(w.wallTime, makeUtterance(0)))
	w.requireCode("", w.makeRequest("a", roster.Request{Change: &signaling.Change{Microphone: new(true)}}))
	require.False(t, w.NeedsTranscription(w.wallTime, makeUtterance(versionBeforeMute)))
	w.requireCode(signaling.CodeForbidden, makeUtterance(versionBeforeMute))
	w.requireCode("", makeUtterance(0))
	w.requireCode("", makeUtterance(w.GetVersion()))
}

func TestCaptionIsRecordedIfAllOfItsSpeechWas(t *testing.T) {
	w := startRecordedLesson(t)
	w.addMembers(signaling.RoleStudent, "a")
	w.moderate(signaling.ActionEnableAutomaticCaptions, "")
	startUnixMs, versionBeforeWidening := w.wallTime.UnixMilli(), w.GetVersion()
	w.wallTime = w.wallTime.Add(time.Second)
	w.requireCode("", w.makeRecordingStart(signaling.ScopeEveryone))
	w.requireCode("", w.makeCaption("teacher", signaling.Caption{Text: "without a recorder", DurationMs: 1000}))
	w.requireCode("", w.makeRecorderJoin())
	w.takeOver()
	w.wallTime = w.wallTime.Add(time.Second)
	w.requireCode("", w.makeCaption("teacher", signaling.Caption{Text: "across the change", DurationMs: 2000}))
	w.requireCode("", w.makeCaption("teacher", signaling.Caption{Text: "student before the change", SpeakerID: "a", DurationMs: 2000}))
	w.requireCode("", w.makeCaption("a", signaling.Caption{Text: "student without a notice", AudioFormat: "webm", RosterVersion: versionBeforeWidening}))
	w.moderate(signaling.ActionPauseRecording, "")
	w.wallTime = w.wallTime.Add(time.Second)
	w.requireCode("", w.makeCaption("teacher", signaling.Caption{Text: "before the pause", StartUnixMs: startUnixMs, DurationMs: 2000}))
	w.requireCode("", w.makeCaption("teacher", signaling.Caption{Text: "into the pause", StartUnixMs: startUnixMs, DurationMs: 2001}))
	var recordedTexts []string
	for _, caption := range w.ListRecentCaptions(w.wallTime) {
		if caption.IsRecorded {
			recordedTexts = append(recordedTexts, caption.Text)
		}
	}
	require.Equal(t, []string{"without a recorder", "across the change", "before the pause"}, recordedTexts)
}
