package finisher

import (
	"cmp"
	"context"
	"time"

	"github.com/galewood-learning/galemeet/internal/recording"
)

// accessLogMargin keeps an access log beyond the retention, because a publication can precede the end of its recording.
const accessLogMargin = 7 * 24 * time.Hour

// replayAccessLogs repeats the deletions and publications that an older database lacks, and deletes the logs whose recordings
// have all expired. The failure of one log does not stop the others.
func (f *Finisher) replayAccessLogs(ctx context.Context) (replayErr error) {
	ctx, cancel := context.WithTimeout(ctx, orphanInterval)
	defer cancel()
	horizon, err := f.readRestoredHorizon(ctx)
	if err != nil {
		return err
	}
	for name, err := range f.Objects.IterateRecordingIDs(ctx) {
		if recording.IsAccessLog(name) {
			err = f.replayAccessLog(ctx, name, horizon.Add(-accessLogMargin))
		}
		replayErr = recording.SelectEntryError(replayErr, err)
	}
	return replayErr
}

func (f *Finisher) replayAccessLog(ctx context.Context, logName string, horizon time.Time) error {
	log, readErr := recording.ReadAccessLog(ctx, f.Objects, logName)
	if _, err := f.Tables.RestorePublications(ctx, log.Publications, f.WaitUntilCurrent); err != nil {
		return err
	}
	for _, recordingID := range log.DeletedIDs {
		listed, err := f.Tables.FindRecording(ctx, recordingID)
		if listed != nil {
			err = f.Tables.DeleteRecording(ctx, recordingID)
		}
		if err != nil {
			return err
		}
	}
	// An empty log may be about to get its first entry.
	if readErr != nil || log.LastWriteTime.IsZero() || log.LastWriteTime.After(horizon) {
		return cmp.Or(readErr, log.EntryErr)
	}
	return f.Objects.DeleteObjects(ctx, logName)
}
