package admin

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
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

// The refill after a failover inserts an erasure without the command that completes it.
func TestWebhookListsOmitEventsOfRefilledErasure(t *testing.T) {
	t.Parallel()
	for name, countEvents := range map[string]func(*Client) (int, error){
		"backlog": func(client *Client) (int, error) {
			page, err := client.ListBacklog(t.Context(), PageRequest{})
			return len(page.Items), err
		},
		"rejected": func(client *Client) (int, error) {
			page, err := client.ListRejected(t.Context(), PageRequest{})
			return len(page.Items), err
		},
	} {
		t.Run(name, func(t *testing.T) {
			client := startTestClient(t)
			client.environment.Config.Gateway.WebhookURL = "https://portal.example"
			eventstest.CommitEvents(t, client.store, "math", eventstest.NewSession(1, "ada", time.Now().Add(-time.Hour), time.Minute)...)
			require.NoError(t, client.callHistory(t.Context(), func(ctx context.Context, tables *eventdb.Tables) error {
				backlog, err := tables.ListBacklog(ctx, math.MinInt64, 1)
				require.NoError(t, err)
				return tables.SetAside(ctx, backlog[0], http.StatusBadRequest)
			}))
			eventCount, err := countEvents(client)
			require.NoError(t, err)
			require.Equal(t, 1, eventCount)

			erasure := roster.Event{Kind: events.KindChanged, Detail: eventdb.ActionErase, ParticipantID: "ada", UnixMs: time.Now().UnixMilli()}
			require.NoError(t, client.outbox.AddChanges(t.Context(), []events.StoredEvent{{RosterKey: events.FleetID, Event: erasure}}))
			eventCount, err = countEvents(client)
			require.NoError(t, err)
			require.Zero(t, eventCount)
		})
	}
}
