package roster_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
)

// startRecordingOfStudents returns a lesson whose students a, b and c have not confirmed the notice.
func startRecordingOfStudents(t *testing.T) *writer {
	w := startRecordedLesson(t)
	w.addMembers(signaling.RoleStudent, "a", "b", "c")
	w.requireCode("", w.makeRecordingStart(signaling.ScopeEveryone))
	w.requireCode("", w.makeRecorderJoin())
	return w
}

func (w *writer) confirmNotice(participantID string) {
	w.ConfirmNotice(w.FindParticipant(participantID), w.FindRecorder().Session.JoinVersion)
}

// listInformedSpeakers returns the students whose typed caption is recorded, although they have confirmed nothing to this owner.
func (w *writer) listInformedSpeakers() []string {
	previousCount := len(w.listRecordedTexts())
	for _, speakerID := range []string{"a", "b", "c"} {
		request := w.makeCaption("teacher", signaling.Caption{Text: speakerID, SpeakerID: speakerID, RosterVersion: w.GetVersion()})
		request.SpeakerNoticeID = new(uint64)
		w.requireCode("", request)
	}
	return w.listRecordedTexts()[previousCount:]
}

func TestConfirmationsAreStoredOncePerPeriod(t *testing.T) {
	w := startRecordingOfStudents(t)
	w.confirmNotice("a")
	require.False(t, w.IsIdle())
	require.NotNil(t, w.BeginCommit(w.wallTime))
	w.FinishCommit(w.now, roster.StatusNotSubmitted, 0)
	commit := w.BeginCommit(w.wallTime)
	require.Nil(t, commit.Head)
	require.Empty(t, commit.Participants)
	w.confirmNotice("b")
	status, version := w.store.Apply(w.ownerEpoch, commit)
	w.FinishCommit(w.now, status, version)
	w.commitPending()
	w.takeOver()
	w.confirmNotice("a")
	require.True(t, w.IsIdle())
	require.Equal(t, []string{"a", "b"}, w.listInformedSpeakers())

	w.moderate(signaling.ActionPauseRecording, "")
	w.moderate(signaling.ActionStartRecording, "")
	w.requireCode("", w.makeRecorderJoin())
	w.confirmNotice("b")
	w.commitPending()
	w.takeOver()
	require.Equal(t, []string{"b"}, w.listInformedSpeakers())

	w.confirmNotice("c")
	w.moderate(signaling.ActionEnd, "")
	require.True(t, w.IsIdle())
	state, _ := w.store.ReadState()
	require.Zero(t, state.RecordingLog)
}

func TestPeriodOfAnEarlierBuildCountsAsConfirmed(t *testing.T) {
	w := startRecordingOfStudents(t)
	state, _ := w.store.ReadState()
	state.Head.StudentPeriods[0].HasStoredNotices = false
	w.Roster = roster.New(state, w.options, w.now)
	require.Equal(t, []string{"a", "b", "c"}, w.listInformedSpeakers())
}

func TestRestoreConfirmsNoNotice(t *testing.T) {
	const generationStep = 1 << 40
	w := startRecordingOfStudents(t)
	w.confirmNotice("a")
	w.commitPending()
	w.addMembers(signaling.RoleStudent, "later")
	state, _ := w.store.ReadState()
	// A record that was last written by its join takes JoinVersion from its key, which a restore moves to the next generation.
	for index, stored := range state.Participants {
		restored := *stored
		restored.Session.JoinVersion += generationStep
		state.Participants[index] = &restored
	}
	w.Roster = roster.New(state, w.options, w.now)
	require.Equal(t, []string{"a"}, w.listInformedSpeakers())
	request := w.makeCaption("teacher", signaling.Caption{Text: "later", SpeakerID: "later"})
	request.SpeakerNoticeID = new(uint64)
	w.requireCode("", request)
	require.Equal(t, []string{"a", "later"}, w.listRecordedTexts())
}

func TestFirstConfirmationAfterRestoreSurvivesTakeover(t *testing.T) {
	w := startRecordingOfStudents(t)
	state, _ := w.store.ReadState()
	for index, stored := range state.Participants {
		restored := *stored
		restored.Session.JoinVersion += 1 << signaling.GenerationShift
		state.Participants[index] = &restored
	}
	w.Roster = roster.New(state, w.options, w.now)
	w.confirmNotice("a")
	w.commitPending()
	state, _ = w.store.ReadState()
	w.Roster = roster.New(state, w.options, w.now)
	require.Equal(t, []string{"a"}, w.listInformedSpeakers())
}
