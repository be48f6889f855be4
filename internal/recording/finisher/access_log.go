package finisher

import (
	"cmp"
	"context"
	"time"

	"github.com/galewood-learning/galemeet/internal/recording"
)

// accessLogMargin keeps a day of the access log beyond the retention, because a publication can precede the end of its recording.
const accessLogMargin = 7 * 24 * time.Hour

// replayAccessLog repeats the deletions and publications that an older database lacks. It deletes the days whose recordings have all expired.
// One day's failure does not stop the others.
func (f *Finisher) replayAccessLog(ctx context.Context) (replayErr error) {
	ctx, cancel := context.WithTimeout(ctx, orphanInterval)
	defer cancel()
	horizon, err := f.readHorizon(ctx)
	if err != nil {
		return err
	}
	for name, err := range f.Objects.IterateRecordingIDs(ctx) {
		if endTime, isAccessLog := recording.ParseAccessLogName(name); isAccessLog {
			if err = f.replayAccessLogDay(ctx, name); err == nil && endTime.Add(accessLogMargin).Before(horizon) {
				err = f.Objects.DeleteObjects(ctx, name)
			}
		}
		replayErr = cmp.Or(replayErr, err)
	}
	return replayErr
}

func (f *Finisher) replayAccessLogDay(ctx context.Context, logName string) error {
	deletedIDs, publications, readErr := recording.ReadAccessLog(ctx, f.Objects, logName)
	for _, publication := range publications {
		isKnown, err := f.Tables.HasPublication(ctx, &publication)
		if err == nil && !isKnown {
			// The outbox may still have the command, which can also change the metadata.
			if err = f.WaitUntilCurrent(ctx, publication.MeetingID); err == nil {
				err = f.Tables.RestorePublication(ctx, &publication)
			}
		}
		if err != nil {
			return err
		}
	}
	for _, recordingID := range deletedIDs {
		listed, err := f.Tables.FindRecording(ctx, recordingID)
		if listed != nil {
			err = f.Tables.DeleteRecording(ctx, recordingID)
		}
		if err != nil {
			return err
		}
	}
	return readErr
}
