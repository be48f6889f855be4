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

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/events/eventstest"
	"github.com/galewood-learning/galemeet/internal/recording"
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

func listAttendees(t *testing.T, client *Client) (participantIDs []string) {
	page, err := client.ReadAttendance(t.Context(), "math", 1, PageRequest{})
	require.NoError(t, err)
	for _, session := range page.Items {
		participantIDs = append(participantIDs, session.ParticipantID)
	}
	return participantIDs
}

func TestErasureCoversExactlyTheEarlierSessionsWhateverTheirClock(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		for _, hasInsertedSession := range []bool{false, true} {
			t.Run(fmt.Sprint(offset, hasInsertedSession), func(t *testing.T) {
				client, startTime := startTestClient(t), time.Now().Add(offset)
				client.environment.Config.Gateway.WebhookURL = "https://portal.example"
				eventstest.CommitEvents(t, client.store, "math", eventstest.NewSession(1, "bo", startTime.Add(-2*time.Hour), time.Minute)...)
				require.Equal(t, []string{"bo"}, listAttendees(t, client))
				running := eventstest.NewSession(1, "ada", startTime.Add(time.Minute), time.Minute)
				eventstest.CommitEvents(t, client.store, "math", append(eventstest.NewSession(1, "ada", startTime, time.Second), running[0])...)
				if hasInsertedSession {
					require.Len(t, listAttendees(t, client), 3)
				}
				failOver := saveStandby(t, client)
				_, err := client.EraseParticipant(t.Context(), &auth.Caller{ID: "operator"}, "ada")
				require.NoError(t, err)
				eventstest.CommitEvents(t, client.store, "math", running[1])
				eventstest.CommitEvents(t, client.store, "math", eventstest.NewSession(1, "ada", time.Now().Add(-time.Minute), time.Second)...)
				for range 2 {
					require.Equal(t, []string{"bo", "ada"}, listAttendees(t, client))
					backlogCount, err := client.CountBacklog(t.Context())
					require.NoError(t, err)
					require.EqualValues(t, 4, backlogCount)
					failOver()
				}
			})
		}
	}
}

func TestErasureOfRecordingsUsesTheClusterTime(t *testing.T) {
	t.Parallel()
	client, clusterTime := startTestClient(t), time.Now().Add(time.Hour)
	require.NoError(t, client.store.ReportClock(t.Context(), "global-1", clusterTime))
	running := client.addReadyRecording(t, clusterTime.Add(-time.Minute))
	client.executeTestStatement(t, "INSERT INTO recording_participants (recording_id, participant_id) VALUES ($1, 'ada')", running.ID)
	require.NoError(t, client.EraseRecordings(t.Context(), "ada"))
	_, err := client.GetRecording(t.Context(), running.ID)
	require.Equal(t, ErrNoSuchRecording, err)
}

func TestErasureCoversExactlyTheEarlierRecordingsWhateverTheirClock(t *testing.T) {
	t.Parallel()
	client := startTestClient(t)
	startRecording := func(startTime time.Time) string {
		detail := fmt.Sprintf(`{"status":%q,"start_unix_ms":%d}`, signaling.RecordingRunning, startTime.UnixMilli())
		eventstest.CommitEvents(t, client.store, "math", roster.Event{Kind: roster.EventRecording, LessonID: 1, UnixMs: startTime.UnixMilli(), Detail: detail})
		return recording.MakeID("math", 1, startTime.UnixMilli())
	}
	earlierID := startRecording(time.Now().Add(time.Hour))
	require.NoError(t, client.EraseRecordings(t.Context(), "ada"))
	laterID := startRecording(time.Now().Add(-time.Hour))
	require.NoError(t, client.callHistory(t.Context(), func(ctx context.Context, tables *eventdb.Tables) error {
		for recordingID, isKept := range map[string]bool{earlierID: false, laterID: true} {
			due := &eventdb.DueRecording{ID: recordingID, MeetingID: "math", LessonID: 1}
			require.NoError(t, tables.FinishRecording(ctx, due, &eventdb.Recording{State: eventdb.RecordingReady}, []string{"ada"}, time.Now()))
			found, err := tables.FindRecording(ctx, recordingID)
			require.NoError(t, err)
			require.Equal(t, isKept, found != nil)
		}
		return nil
	}))
}
