package rosterstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestListSessionsOmitsRecorder(t *testing.T) {
	l := startLargeLesson(t)
	l.commitAll(makeJoin(l.Roster, "teacher", "session", signaling.RoleTeacher))
	l.commitAll(makeModeration(signaling.ActionStartRecording, ""))
	l.commitAll(makeJoin(l.Roster, signaling.RecorderID, "session", signaling.RoleRecorder))
	require.NotNil(t, l.FindRecorder())

	joins, _, err := ListSessions(t.Context(), l.store.client)
	require.NoError(t, err)
	require.Len(t, joins, 1)
	require.Equal(t, "teacher", joins[0].ParticipantID)
}
