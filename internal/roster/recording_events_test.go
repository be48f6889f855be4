package roster_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
)

func TestEachChangeOfARecordingHasAnEvent(t *testing.T) {
	for name, endRecording := range map[string]func(*writer){
		"stop":           func(w *writer) { w.moderate(signaling.ActionStopRecording, "") },
		"end":            func(w *writer) { w.moderate(signaling.ActionEnd, "") },
		"last departure": func(w *writer) { w.leaveMeeting("teacher") },
	} {
		w := startRecordedLesson(t)
		lessonID, startUnixMs := w.GetLesson().ID, w.GetSettings().Recording.StartUnixMs
		w.addMembers(signaling.RoleStudent, "a")
		w.leaveMeeting("a")
		w.moderate(signaling.ActionPauseRecording, "")
		w.moderate(signaling.ActionStartRecording, "")
		endRecording(w)
		var statuses []signaling.RecordingStatus
		for _, event := range w.store.ListEvents() {
			if event.Kind == roster.EventRecording {
				var state signaling.Recording
				require.NoError(t, json.Unmarshal([]byte(event.Detail), &state))
				require.Equal(t, []int64{lessonID, startUnixMs}, []int64{event.LessonID, state.StartUnixMs}, name)
				statuses = append(statuses, state.Status)
			}
		}
		require.Equal(t, []signaling.RecordingStatus{signaling.RecordingWaiting, signaling.RecordingRunning, signaling.RecordingPaused, signaling.RecordingWaiting, ""}, statuses, name)
	}
}
