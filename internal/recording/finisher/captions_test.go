package finisher

import (
	"context"
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/captions"
	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/recording"
	"github.com/galewood-learning/galemeet/internal/roster"
)

func TestRecordingGetsTheCaptionsThatItsRecorderLacks(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		startTime := time.Now().Add(-time.Minute)
		target := f.addRecording(startTime, "teacher")
		addCaption := func(text string, startMs int64, isRecorded bool) {
			message := signaling.CaptionMessage{ID: text, SpeakerID: "teacher", Text: text, Automatic: true, StartUnixMs: startTime.UnixMilli() + startMs}
			detail, err := json.Marshal(roster.LoggedCaption{CaptionMessage: message, IsRecorded: isRecorded})
			require.NoError(t, err)
			event := roster.Event{Kind: roster.EventCaption, UnixMs: message.StartUnixMs, LessonID: testLessonID, ParticipantID: "teacher", Detail: string(detail)}
			f.insertEvents(f.setVersion(events.StoredEvent{RosterKey: testMeetingID, Event: event}))
		}
		clusterTime := startTime.Add(7 * time.Second)
		f.HasTranscriber, f.ReadClusterTime = true, func(context.Context) (time.Time, error) { return clusterTime, nil }
		require.NoError(t, f.finishRecordings())
		require.Empty(t, f.listWebhookKinds(), "the lesson's first caption may be in transcription")

		addCaption("previous recording", -1000, true)
		addCaption("first", 1000, true)
		addCaption("outside the scope", 2000, false)
		addCaption("next recording", 7000, true)
		require.NoError(t, f.finishRecordings())

		addCaption("transcribed after the stop", 5000, true)
		clusterTime = time.Now()
		require.NoError(t, f.finishRecordings())
		index, err := recording.ReadIndex(t.Context(), f.Objects, target.ID, f.findRecording(target).IndexName)
		require.NoError(t, err)
		require.Equal(t, []captions.Cue{
			{ID: "first", StartMs: 1000, Speaker: "teacher", SpeakerID: "teacher", Text: "first"}, {ID: "transcribed after the stop", StartMs: 5000, Speaker: "teacher", SpeakerID: "teacher", Text: "transcribed after the stop"},
		}, index.Captions)
	})
}

// makeLateCaption returns a caption that is committed now, of speech at startMs after startTime.
func (f *fixture) makeLateCaption(startTime time.Time, text string, startMs int64, isRecorded bool) events.StoredEvent {
	message := signaling.CaptionMessage{ID: text, SpeakerID: "teacher", Text: text, StartUnixMs: startTime.UnixMilli() + startMs}
	detail, err := json.Marshal(roster.LoggedCaption{CaptionMessage: message, IsRecorded: isRecorded})
	require.NoError(f.t, err)
	event := roster.Event{Kind: roster.EventCaption, UnixMs: time.Now().UnixMilli(), LessonID: testLessonID, ParticipantID: "teacher", Detail: string(detail)}
	return f.setVersion(events.StoredEvent{RosterKey: testMeetingID, Event: event})
}

func TestCaptionAfterTheFinishEntersItsRecording(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		startTime := time.Now().Add(-time.Minute)
		targets := []*testRecording{f.addRecording(startTime, "teacher"), f.addRecording(startTime.Add(10*time.Second), "teacher")}
		require.NoError(t, f.finishRecordings())
		listDueIDs := func() []string {
			recordingIDs, err := database.QueryRows(t.Context(), f.database, func(recordingID *string) []any { return []any{recordingID} }, "SELECT recording_id FROM recording_uploads")
			require.NoError(t, err)
			return recordingIDs
		}
		f.insertEvents(f.makeLateCaption(startTime, "outside the scope", 1000, false), f.makeLateCaption(startTime, "third recording", 20_000, true))
		require.Empty(t, listDueIDs())

		late := []events.StoredEvent{f.makeLateCaption(startTime, "first", 1000, true), f.makeLateCaption(startTime, "second", 4000, true)}
		// The second insertion is a replay of the outbox.
		for range 2 {
			require.NoError(t, f.Tables.InsertEvents(t.Context(), &f.cursor, late))
			require.Equal(t, []string{targets[0].ID}, listDueIDs())
			require.NoError(t, f.finishRecordings())
			index, err := recording.ReadIndex(t.Context(), f.Objects, targets[0].ID, f.findRecording(targets[0]).IndexName)
			require.NoError(t, err)
			require.Equal(t, []captions.Cue{
				{ID: "first", StartMs: 1000, Speaker: "teacher", SpeakerID: "teacher", Text: "first"}, {ID: "second", StartMs: 4000, Speaker: "teacher", SpeakerID: "teacher", Text: "second"},
			}, index.Captions)
			require.Equal(t, []roster.EventKind{"recording_ready", "recording_ready", "recording_ready"}, f.listWebhookKinds())
		}
	})
}

func TestRepeatedLateCaptionsDoNotPostponeTheFinish(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		startTime := time.Now().Add(-time.Minute)
		f.addRecording(startTime, "teacher")
		f.insertEvents(f.makeLateCaption(startTime, "first", 1000, true))
		// The delay of the first caption ends.
		_, err := f.database.ExecuteStatement(t.Context(), "UPDATE recording_uploads SET expiry_ms = 0")
		require.NoError(t, err)
		f.insertEvents(f.makeLateCaption(startTime, "second", 4000, true))
		dueUnixMs, err := database.QueryValue[int64](t.Context(), f.database, "SELECT max(expiry_ms) FROM recording_uploads")
		require.NoError(t, err)
		require.EqualValues(t, 1, dueUnixMs, "the second caption may add only 1 ms to the due time")
	})
}
