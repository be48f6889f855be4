package recovery

import (
	"bufio"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
)

// A restore is pending until a leader has extended its log. It is written to one disk while the other members are
// stopped, so four of five members can start without learning of it. Two rules make it take effect before any
// later write is acknowledged, or never:
//
//   - Members copy a pending restore, but start on it only once a quorum holds it. The earlier store then has no quorum.
//   - It is superseded if a quorum may have written to the earlier store since. Its holders then count as empty disks.
//     That includes every member that has started without the holder (see absentMembersFileName), whatever the clocks say.
//     The logs' ages cover members that were only unreachable during the restore, and never stopped.

// supersededFileName marks a member directory whose restore must never take effect.
const supersededFileName = "restore-overtaken"

var (
	errRestoreSuperseded = errors.New("the restore on this global controller cannot take effect, " +
		"because the others have run without it or already have its generation")
	errRestoreLacksQuorum = errors.New("a majority of the global controllers has not copied the restored store yet")
)

// timeInterval bounds an instant on this process's clock. Members exchange ages, so their clocks need not agree.
// The zero value is an unknown instant.
type timeInterval struct{ earliest, latest time.Time }

func (i timeInterval) isAfter(other timeInterval) bool {
	return !other.latest.IsZero() && i.earliest.After(other.latest)
}

// includesRestore reports whether the member's database is the pending restore of holder, or continues it.
func (s memberStatus) includesRestore(holder memberStatus) bool {
	return s.last.getLineage() == holder.last.getLineage() && s.restoreID == holder.restoreID
}

// isRestoreOnQuorum reports whether a quorum of memberCount members includes the pending restore of holder.
func isRestoreOnQuorum(holder memberStatus, statuses []memberStatus, memberCount int) bool {
	holderCount := 0
	for _, status := range statuses {
		if status.includesRestore(holder) {
			holderCount++
		}
	}
	return holderCount > memberCount/2
}

// isRestoreSuperseded reports whether holder has a pending restore that would discard writes made after it, or repeat a generation.
func isRestoreSuperseded(holder memberStatus, statuses []memberStatus, memberCount int) bool {
	if !holder.last.isRestored() || isRestoreOnQuorum(holder, statuses, memberCount) {
		return false
	}
	writerCount, unknownCount := 0, memberCount-len(statuses)
	for _, status := range statuses {
		switch {
		case status.last == position{}:
			unknownCount++
		case status.last.isRestored() || status.includesRestore(holder):
		case status.last.getLineage() >= holder.last.getLineage():
			return true
		case slices.Contains(status.absentNames, holder.name) || status.writeTime.isAfter(holder.writeTime):
			writerCount++
		}
	}
	return writerCount > 0 && writerCount+unknownCount > memberCount/2
}

// removeAnsweredNames removes from absentMembersFileName each member whose status has no pending restore. A member
// that cannot start must do that too, or it would supersede every later restore on the absent one.
func (d dataDirectory) removeAnsweredNames(statuses []memberStatus) error {
	names := d.readAbsentNames()
	remainingNames := slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return slices.ContainsFunc(statuses, func(status memberStatus) bool { return status.name == name && !status.last.isRestored() })
	})
	if len(remainingNames) == len(names) {
		return nil
	}
	return writeList(d, absentMembersFileName, remainingNames)
}

// checkRestoreOrder returns an error if a pending restore was made after that of highest, which would supersede it.
func checkRestoreOrder(highest memberStatus, statuses []memberStatus) error {
	index := slices.IndexFunc(statuses, func(status memberStatus) bool {
		return status.last.isRestored() && !status.includesRestore(highest) && status.writeTime.isAfter(highest.writeTime)
	})
	// Each of two migrations has all acknowledged writes.
	if index < 0 || highest.last.isMigrated() {
		return nil
	}
	return fmt.Errorf("global controllers %q and %q hold conflicting restores; stop all global controllers and restore the right backup on %q",
		highest.name, statuses[index].name, highest.name)
}

// rejectRestore records that the member's pending restore is superseded, and returns the error that tells the operator what to do.
func (d dataDirectory) rejectRestore() error {
	if !d.isRestoreRejected() {
		if err := writeSyncedFile(d.getPath(memberDirectory, supersededFileName), func(*bufio.Writer) error { return nil }); err != nil {
			return err
		}
	}
	return fmt.Errorf("%w; to keep their store, delete %s; to replace it, stop all global controllers, "+
		"run galemeet restore again and start the restored one first", errRestoreSuperseded, d.getPath(memberDirectory))
}

func (d dataDirectory) isRestoreRejected() bool {
	return fileutil.Exist(d.getPath(memberDirectory, supersededFileName))
}
