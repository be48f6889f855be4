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
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/recording"
	"github.com/galewood-learning/galemeet/internal/recording/webm"
	"github.com/galewood-learning/galemeet/internal/roster"
)

// makeCaptionAfterEnd returns a caption of the first second of target, committed commitDelay after its end.
func (f *fixture) makeCaptionAfterEnd(target *testRecording, commitDelay time.Duration) events.StoredEvent {
	message := signaling.CaptionMessage{ID: commitDelay.String(), Text: "late", StartUnixMs: target.StartTime.UnixMilli() + 500}
	detail, err := json.Marshal(roster.LoggedCaption{CaptionMessage: message, IsRecorded: true})
	require.NoError(f.t, err)
	commitUnixMs := target.changes[len(target.changes)-1].UnixMs + commitDelay.Milliseconds()
	event := roster.Event{Kind: roster.EventCaption, UnixMs: commitUnixMs, LessonID: testLessonID, ParticipantID: "teacher", Detail: string(detail)}
	return f.setVersion(events.StoredEvent{RosterKey: testMeetingID, Event: event})
}

// isPostponedByCaption expires all leases, inserts caption, and reports whether the due time has advanced by captions.TranscriptionTimeout.
func (f *fixture) isPostponedByCaption(caption events.StoredEvent) bool {
	nowUnixMs, err := f.database.ReadUnixMs(f.t.Context())
	require.NoError(f.t, err)
	_, err = f.database.ExecuteStatement(f.t.Context(), "UPDATE recording_uploads SET expiry_ms = $1", nowUnixMs-1000)
	require.NoError(f.t, err)
	f.insertEvents(caption)
	dueUnixMs, err := database.QueryValue[int64](f.t.Context(), f.database, "SELECT max(expiry_ms) FROM recording_uploads")
	require.NoError(f.t, err)
	if dueUnixMs >= nowUnixMs {
		require.GreaterOrEqual(f.t, dueUnixMs, nowUnixMs+captions.TranscriptionTimeout.Milliseconds())
	}
	return dueUnixMs >= nowUnixMs
}

func (f *fixture) countCaptions(target *testRecording) int {
	index, err := recording.ReadIndex(f.t.Context(), f.Objects, target.ID, f.findRecording(target).IndexName)
	require.NoError(f.t, err)
	return len(index.Captions)
}

func (f *fixture) registerUpload(target *testRecording) {
	upload := &eventdb.Upload{RecordingID: target.ID, MeetingID: testMeetingID, LessonID: testLessonID, StartUnixMs: target.StartTime.UnixMilli(), Session: target.session}
	require.NoError(f.t, f.Tables.RegisterUploads(f.t.Context(), []eventdb.Registration{{Upload: upload}}))
}

func TestLateCaptionsPostponeMediaOnlyWithinTheQueueTimeout(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		target := f.makeRecording(time.Now().Add(-time.Hour))
		f.storeSegment(target, 0)
		f.insertEvents(target.changes...)
		require.True(t, f.isPostponedByCaption(f.makeCaptionAfterEnd(target, 40*time.Second)), "the last utterance of a full queue")
		require.False(t, f.isPostponedByCaption(f.makeCaptionAfterEnd(target, 41*time.Second)), "a pending recording")
		_, err := f.FinishDueRecordings(t.Context())
		require.NoError(t, err)
		require.Equal(t, []roster.EventKind{"recording_ready"}, f.listWebhookKinds())
		require.Equal(t, 2, f.countCaptions(target))

		for _, commitDelay := range []time.Duration{time.Minute, time.Minute + 5*time.Second} {
			require.True(t, f.isPostponedByCaption(f.makeCaptionAfterEnd(target, commitDelay)), "the queue of a page after an outage")
		}
		f.storeSegment(target, 3000)
		f.registerUpload(target)
		require.False(t, f.isPostponedByCaption(f.makeCaptionAfterEnd(target, 2*time.Minute)), "a crashed recorder has delivered a segment")
	})
}

func TestCaptionDuringTheFinishKeepsItsRecordingDue(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		target := f.addRecording(time.Now().Add(-time.Hour), "teacher")
		f.registerUpload(target)
		// The finisher calls ReadPeakTime between WriteIndex and FinishRecording.
		f.ReadPeakTime = func(ctx context.Context) (time.Time, error) {
			return time.Now(), f.Tables.InsertEvents(ctx, &f.cursor, []events.StoredEvent{f.makeCaptionAfterEnd(target, time.Minute)})
		}
		require.NoError(t, f.finishRecordings())
		require.Zero(t, f.countCaptions(target))
		f.ReadPeakTime = nil
		require.NoError(t, f.finishRecordings())
		require.Equal(t, 1, f.countCaptions(target))
	})
}

func TestCaptionMakesASilentRecordingReadyRegardlessOfItsDelay(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		addSilentRecording := func(age time.Duration, cues ...captions.Cue) *testRecording {
			target := f.makeRecording(time.Now().Add(-age))
			header := &recording.SegmentHeader{Session: target.session, Span: recording.Span{EndMs: 6000}, IsFinal: true, Captions: cues}
			header.Tracks = []recording.TrackPart{{Track: recording.Track{Name: recording.TrackFirstAudio}, Frames: []webm.Frame{{IsKeyframe: true, Data: []byte{0xf8}}}}}
			content, _, err := recording.EncodeSegment(header)
			require.NoError(t, err)
			require.NoError(t, f.Objects.CreateObject(t.Context(), target.ID, header.GetName(), content))
			f.insertEvents(target.changes...)
			return target
		}
		punctual, late := addSilentRecording(3*time.Hour, captions.Cue{ID: "1m0s", StartMs: 500, Text: "late"}), addSilentRecording(2*time.Hour)
		withoutSegments := f.makeRecording(time.Now().Add(-time.Hour))
		f.insertEvents(withoutSegments.changes...)
		require.NoError(t, f.finishRecordings())
		require.Equal(t, eventdb.RecordingReady, f.findRecording(punctual).State)
		require.Equal(t, eventdb.RecordingFailed, f.findRecording(late).State)

		f.insertEvents(f.makeCaptionAfterEnd(late, time.Minute), f.makeCaptionAfterEnd(withoutSegments, time.Second))
		require.NoError(t, f.finishRecordings())
		require.Equal(t, eventdb.RecordingReady, f.findRecording(late).State)
		require.Equal(t, 1, f.countCaptions(late))
		require.Equal(t, eventdb.RecordingFailed, f.findRecording(withoutSegments).State)
	})
}
