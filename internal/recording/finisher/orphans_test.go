package finisher

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/events/eventdb"
)

func TestRecordingThatTheDatabaseLacksIsListedAgainOnlyByItsCluster(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		addRecording := func(startTime time.Time, ownerIDs ...string) *testRecording {
			f.ReadOwnerIDs = func(context.Context) ([]string, error) { return ownerIDs, nil }
			added := f.addRecording(startTime, "teacher")
			require.NoError(t, f.finishRecordings())
			return added
		}
		foreign := addRecording(time.Now().Add(-time.Hour), "other-database", "other-store")
		ofEarlierDatabase := addRecording(time.Now().Add(-time.Minute), "earlier-database", "store")
		own := addRecording(time.Now(), "database", "store")
		expected := f.findRecording(own)
		expected.IsPublished = false
		require.NoError(t, f.Objects.CreateObject(t.Context(), "backups", "name", nil))
		for _, table := range []string{"recordings", "recording_changes", "recording_participants"} {
			_, err := f.database.ExecuteStatement(t.Context(), "DELETE FROM "+table)
			require.NoError(t, err)
		}
		known := addRecording(time.Now().Add(time.Minute), "database", "store")

		foreignIDs, err := f.AdoptOrphans(t.Context())
		require.NoError(t, err)
		require.Equal(t, []string{foreign.ID}, foreignIDs)
		require.NoError(t, f.finishRecordings())
		require.Equal(t, expected, f.findRecording(own))
		require.True(t, f.findRecording(known).IsPublished)

		const day = 24 * time.Hour
		for _, elapsed := range []time.Duration{89 * day, 91 * day} {
			f.ConfirmTime = func(_ context.Context, now time.Time) (time.Time, error) { return now.Add(elapsed), nil }
			require.NoError(t, f.DeleteExpiredRecordings(t.Context()))
			require.NoError(t, f.finishRecordings())
			isRetained := elapsed < 90*day
			listed, err := f.Tables.ListRecordings(t.Context(), eventdb.Filter{ParticipantID: "teacher"}, nil, 10)
			require.NoError(t, err)
			require.Len(t, listed, map[bool]int{true: 3}[isRetained])
			for recordingID, hasObjects := range map[string]bool{own.ID: isRetained, ofEarlierDatabase.ID: isRetained, foreign.ID: true, "backups": true} {
				objects, err := f.Objects.ListObjects(t.Context(), recordingID)
				require.NoError(t, err)
				require.Equal(t, hasObjects, len(objects) > 0, "%s after %v", recordingID, elapsed)
			}
		}
	})
}
