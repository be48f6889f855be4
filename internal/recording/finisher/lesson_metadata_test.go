package finisher

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/events/eventstest"
)

func TestLessonMetadataPrecedesItsRecordingsAndOutlivesADeletedOne(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		planned, metadata := f.makeRecording(time.Now()), map[string]string{"title": "Fractions"}
		lesson := &eventdb.Recording{MeetingID: planned.MeetingID, LessonID: planned.LessonID}
		f.insertEvents(f.makeCommand(eventdb.RecordingCommand{Update: &eventdb.RecordingUpdate{Metadata: metadata}, CoversLesson: true}, lesson))
		for _, participantID := range []string{"teacher", "student", "student"} {
			for _, event := range eventstest.NewSession(planned.LessonID, participantID, time.Now(), time.Second) {
				f.insertEvents(f.setVersion(events.StoredEvent{RosterKey: planned.MeetingID, Event: event}))
			}
		}
		for index := range 2 {
			added := f.addRecording(time.Now().Add(time.Duration(index)*time.Minute), "teacher")
			require.NoError(t, f.finishRecordings())
			listed, err := f.Tables.ListRecordings(t.Context(), eventdb.Filter{}, nil, 10)
			require.NoError(t, err)
			require.Len(t, listed, 1)
			require.Equal(t, []any{metadata, 2}, []any{listed[0].Metadata, listed[0].AttendeeCount})
			f.insertEvents(f.makeCommand(eventdb.RecordingCommand{IsDeletion: true}, &added.Recording))
			require.NoError(t, f.finishRecordings())
		}
	})
}

func TestRepeatedDefaultMetadataReplacesOnlyDefaults(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		target := f.addRecording(time.Now(), "teacher")
		setMetadata := func(isDefault bool, metadata map[string]string) {
			f.insertEvents(f.makeCommand(eventdb.RecordingCommand{Update: &eventdb.RecordingUpdate{Metadata: metadata}, CoversLesson: true, IsDefault: isDefault}, &target.Recording))
		}
		setMetadata(true, map[string]string{"title": "Math", "course": "7b"})
		setMetadata(false, map[string]string{"title": "Fractions"})
		setMetadata(true, map[string]string{"title": "Math", "course": "7c"})
		require.NoError(t, f.finishRecordings())
		require.Equal(t, map[string]string{"title": "Fractions", "course": "7c"}, f.findRecording(target).Metadata)
	})
}
