package finisher

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/knownbug"
)

func TestOlderDatabaseListsNoRecordingThatWasDeletedSince(t *testing.T) {
	knownbug.ExpectFailure(t, "older-database-lists-deleted-recording", "the deleted recording is listed", func(t *testing.T) {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			executeStatements := func(statements ...string) {
				for _, statement := range statements {
					_, err := f.database.ExecuteStatement(t.Context(), statement)
					require.NoError(t, err)
				}
			}
			target := f.addRecording(time.Now(), "teacher")
			require.NoError(t, f.finishRecordings())
			executeStatements("CREATE TABLE backup AS SELECT * FROM recordings")
			f.insertEvents(f.makeCommand(eventdb.RecordingCommand{IsDeletion: true}, &target.Recording))
			require.NoError(t, f.finishRecordings())
			executeStatements("DELETE FROM recordings", "INSERT INTO recordings SELECT * FROM backup")
			_, err := f.AdoptOrphans(t.Context())
			require.NoError(t, err)
			require.NoError(t, f.finishRecordings())
			require.Nil(t, f.findRecording(target), "the deleted recording is listed")
		})
	})
}

func TestRecordingDoesNotGrowAfterItsReadyEvent(t *testing.T) {
	knownbug.ExpectFailure(t, "ready-event-precedes-uploads", "the announced recording has grown", func(t *testing.T) {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			target := f.makeRecording(time.Now())
			f.storeSegment(target, 0)
			f.insertEvents(target.changes...)
			require.NoError(t, f.finishRecordings())
			// A crashed recorder returns with its last segment.
			f.storeSegment(target, 3000)
			require.NoError(t, f.Tables.PostponeRecording(t.Context(), target.ID, 0))
			require.NoError(t, f.finishRecordings())
			require.Len(t, f.listWebhookKinds(), 1, "the announced recording has grown")
		})
	})
}
