package finisher

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/events/eventdb"
)

// The storage has a log of the changes of the retention. It outlives a restore of the history database,
// whose earlier, shorter retention would otherwise delete media that no backup has.
const (
	retentionLogName = "retention-log"
	// retentionEntryFormat names an empty object by its index in the log and its eventdb.RetentionChange.
	retentionEntryFormat = "%08d-%d-%d"
)

// restoreRetention extends a retention that the log has replaced with a longer one. It returns the name of
// the entry for the database's last change if the log lacks that, or an empty string.
func (f *Finisher) restoreRetention(ctx context.Context) (missingName string, _ error) {
	known, err := f.Tables.ReadRetentionChange(ctx, eventdb.RecordingRetention)
	if err != nil {
		return "", err
	}
	listed, err := f.Objects.ListObjects(ctx, retentionLogName)
	if err != nil {
		return "", err
	}
	var logged []eventdb.RetentionChange
	var lastIndex int
	for _, object := range listed {
		var index int
		var change eventdb.RetentionChange
		// Other names do not belong to this service.
		if _, err := fmt.Sscanf(object.Name, retentionEntryFormat, &index, &change.CommitOrder, &change.Retention); err == nil {
			logged, lastIndex = append(logged, change), index
		}
	}
	// A restore can lower CommitOrder, so only the position in the log orders two changes.
	if known != (eventdb.RetentionChange{}) && !slices.Contains(logged, known) {
		return fmt.Sprintf(retentionEntryFormat, lastIndex+1, known.CommitOrder, known.Retention), nil
	}
	if len(logged) == 0 {
		return "", nil
	}
	return "", f.Tables.ExtendRetention(ctx, eventdb.RecordingRetention, known, logged[len(logged)-1].Retention)
}

// retentionState changes with each eventdb.RetentionChange, and is cheaper to read. The log needs even a change that
// repeats the current retention, because a restored database's change that the log lacks counts as the newest.
type retentionState struct {
	retention        time.Duration
	fleetCommitOrder int64
}

// synchronizeRetention gives the log and the database each other's last change, unless the database still has *lastState.
// The next call repeats it after a failure, which the work on the recordings reports.
func (f *Finisher) synchronizeRetention(ctx context.Context, lastState *retentionState) {
	ctx, cancel := context.WithTimeout(ctx, f.Tables.GetCallTimeout())
	defer cancel()
	retention, err := f.Tables.ReadRetention(ctx, eventdb.RecordingRetention)
	fleetCommitOrder, orderErr := f.Tables.ReadFleetCommitOrder(ctx)
	state := retentionState{retention, fleetCommitOrder}
	if err != nil || orderErr != nil || state == *lastState {
		return
	}
	missingName, err := f.restoreRetention(ctx)
	if missingName != "" {
		err = f.Objects.CreateObject(ctx, retentionLogName, missingName, nil)
	}
	if err == nil {
		*lastState = state
	}
}
