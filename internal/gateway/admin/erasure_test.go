package admin

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/events/eventstest"
	"github.com/galewood-learning/galemeet/internal/roster"
)

func TestErasureKeepsTimesOfCuesAndNoCopyOfName(t *testing.T) {
	client, startTime := startTestClient(t), time.Now().Add(-time.Hour)
	eventstest.CommitEvents(t, client.store, "math", eventstest.NewSession(1, "first", startTime, time.Minute)...)
	eventstest.CommitEvents(t, client.store, "math", append(eventstest.NewSession(1, "second", startTime.Add(time.Second), time.Minute),
		roster.Event{Kind: roster.EventCaption, LessonID: 1, ParticipantID: "second", Detail: fmt.Sprintf(`{"start_unix_ms":%d}`, startTime.UnixMilli()+5000)})...)
	_, err := client.EraseParticipant(t.Context(), &auth.Caller{ID: "operator"}, "first")
	require.NoError(t, err)
	cues, err := client.ListCues(t.Context(), "math", 1, 0)
	require.NoError(t, err)
	require.Len(t, cues, 1)
	require.EqualValues(t, 5000, cues[0].StartMs)

	path, err := client.environment.Config.GetEmbeddedDatabasePath()
	require.NoError(t, err)
	for _, suffix := range []string{"", "-wal"} {
		content, err := os.ReadFile(path + suffix)
		require.NoError(t, err)
		require.NotContains(t, string(content), "Name first")
	}
}
