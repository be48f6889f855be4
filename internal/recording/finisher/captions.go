package finisher

import (
	"context"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/captions"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/recording"
)

// readCaptions returns the history's captions of a recording that has ended. They are incomplete while its last speech may be in transcription.
func (f *Finisher) readCaptions(ctx context.Context, due *eventdb.DueRecording, changes recording.Changes) (recorded []signaling.CaptionMessage, isComplete bool, err error) {
	// Without the end, a caption could belong to the lesson's next recording.
	if !changes.HasEnd() {
		return nil, true, nil
	}
	// A restore of the store can repeat the end.
	endUnixMs := changes[slices.IndexFunc(changes, func(change recording.Change) bool { return change.Status == "" })].UnixMs
	if f.HasTranscriber {
		clusterTime, err := f.ReadClusterTime(ctx)
		if err != nil || clusterTime.Sub(time.UnixMilli(endUnixMs)) < captions.TranscriptionTimeout {
			return nil, false, err
		}
		if err = f.WaitUntilCurrent(ctx, due.MeetingID); err != nil {
			return nil, false, err
		}
	}
	logged, err := f.Tables.ListLoggedCaptions(ctx, due.MeetingID, due.LessonID)
	for _, caption := range logged {
		if caption.IsRecorded && due.StartUnixMs <= caption.StartUnixMs && caption.StartUnixMs < endUnixMs {
			recorded = append(recorded, caption.CaptionMessage)
		}
	}
	return recorded, true, err
}
