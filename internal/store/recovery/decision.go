package recovery

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

const (
	// generationTermShift places the cluster generation in the Raft term of a
	// restored store, so that its log is higher than every earlier log.
	generationTermShift = 32
	// lineageTermShift selects the generation and one further bit, which a migration sets for the same purpose.
	lineageTermShift = generationTermShift - 1
)

// position identifies a log entry. The zero value is an empty log.
type position struct{ term, index uint64 }

// compare orders logs as a Raft election does.
func (p position) compare(other position) int {
	return cmp.Or(cmp.Compare(p.term, other.term), cmp.Compare(p.index, other.index))
}

// hasNeverHadLeader reports a log that is empty or holds only the initial
// membership, which etcd writes in term 1.
func (p position) hasNeverHadLeader() bool { return p.term <= 1 }

// getLineage returns a number that each restore and each migration raises.
func (p position) getLineage() uint64 { return p.term >> lineageTermShift }

func (p position) isMigrated() bool { return p.getLineage()%2 == 1 }

// isRestored reports a log that a restore or a migration wrote and no leader has extended.
func (p position) isRestored() bool { return p.term != 0 && p.term%(1<<lineageTermShift) == 0 }

// memberStatus is what one member reports.
type memberStatus struct {
	name        string
	isRunning   bool
	hasLeader   bool
	last        position
	currentTerm uint64
	// isUnusable is true if the disk holds a store that is unreadable, corrupt or a superseded restore. last is then zero.
	isUnusable bool
	// restoreID identifies the last restore in the history of the database, or is zero.
	restoreID uint64
	// writeTime is that of the last write to the log. For a pending restore, it is the time of the restore.
	writeTime timeInterval
	// absentNames is the content of absentMembersFileName.
	absentNames []string
	// unmigratedRevision is the revision after last if the store needs a migration, and otherwise zero.
	unmigratedRevision int64
	// membership is that after last, or nil if the log has none.
	membership *clusterpb.StoreMembership
	// hasOtherFormat is true if the member's build has another store.Format.
	hasOtherFormat bool
	// isFirstStart is true if the member has provably never voted. Only the deciding member's own status has it.
	isFirstStart bool
}

// omitOtherFormats fails while a member of another release runs and the upgraded ones have no leader. This
// member's start would change the format under that release's nodes, and end the lessons that they still serve.
func omitOtherFormats(statuses []memberStatus) ([]memberStatus, error) {
	hasOtherFormat := func(status memberStatus) bool { return status.hasOtherFormat }
	upgraded := slices.DeleteFunc(slices.Clone(statuses), hasOtherFormat)
	if index := slices.IndexFunc(statuses, hasOtherFormat); index >= 0 && !slices.ContainsFunc(upgraded, func(status memberStatus) bool { return status.hasLeader }) {
		return nil, fmt.Errorf("global controller %q runs a release with another store format; stop every node, and start all with one release", statuses[index].name)
	}
	return upgraded, nil
}

// newUnusableStatus returns a status that counts as a lost disk, but prevents a bootstrap.
func newUnusableStatus(name string) memberStatus { return memberStatus{name: name, isUnusable: true} }

// checkNoUnusableStore returns an error that names the first member with an unusable store.
func checkNoUnusableStore(statuses []memberStatus) error {
	if index := slices.IndexFunc(statuses, func(status memberStatus) bool { return status.isUnusable }); index >= 0 {
		return fmt.Errorf("global controller %q has a store that cannot be read or used, and its log has the cause; repair its data directory or run galemeet restore",
			statuses[index].name)
	}
	return nil
}

type action int

const (
	// actionBootstrap creates a new store.
	actionBootstrap action = iota + 1
	// actionCopyAfterBarrier copies the database of a member that has a leader.
	actionCopyAfterBarrier
	// actionCopyHighestLog copies the database and log of the highest member.
	actionCopyHighestLog
	// actionCopyRestore copies a pending restore that no quorum holds yet. The member does not start afterwards.
	actionCopyRestore
	// actionMigrate turns the member's own unmigrated store into a pending restore. The member does not start afterwards.
	actionMigrate
)

// decision says from where a starting member takes its state.
type decision struct {
	action action
	source memberStatus
	// term is, for actionCopyHighestLog, above every reported term. Starting in it
	// voids the votes and acknowledgements that a lost disk no longer records.
	term uint64
}

// decideStart returns how a member with status own may start, given the statuses
// of the other members that answered. Its error says what the member waits for.
func decideStart(own memberStatus, others []memberStatus, memberCount int, allowsBootstrap bool) (decision, error) {
	if index := slices.IndexFunc(others, func(status memberStatus) bool { return status.hasLeader }); index >= 0 {
		return decision{action: actionCopyAfterBarrier, source: others[index]}, nil
	}
	statuses := append([]memberStatus{own}, others...)
	if isRestoreSuperseded(own, statuses, memberCount) {
		return decision{}, errRestoreSuperseded
	}
	highest, maxTerm, dataCount := own, uint64(0), 0
	for _, status := range statuses {
		if isRestoreSuperseded(status, statuses, memberCount) {
			continue
		}
		// All members must select the same one for a migration.
		if order := cmp.Or(status.last.compare(highest.last), cmp.Compare(status.restoreID, highest.restoreID)); order > 0 ||
			order == 0 && status.unmigratedRevision > 0 && status.name < highest.name {
			highest = status
		}
		if status.last != (position{}) {
			dataCount++
		}
		maxTerm = max(maxTerm, status.currentTerm)
	}
	// minDataCount members intersect every quorum. One more allows for a stale disk.
	// Four voters exist only during a change, and until that is applied, two of them can be a quorum of the previous voters.
	minDataCount := memberCount/2 + 1
	answerCount, unusableErr := len(statuses), checkNoUnusableStore(statuses)
	if own.isFirstStart {
		// Its empty log is accurate, so Raft's own majority suffices.
		minDataCount, unusableErr = 0, checkNoUnusableStore(statuses[:1])
	}
	switch {
	case allowsBootstrap && unusableErr == nil && own.last == position{} && highest.last.hasNeverHadLeader():
		if answerCount < memberCount && !own.isFirstStart {
			return decision{}, fmt.Errorf("bootstrap needs all %d global controllers, and %d answer", memberCount, answerCount)
		}
		return decision{action: actionBootstrap}, nil
	case answerCount <= minDataCount && own.unmigratedRevision > 0:
		return decision{}, fmt.Errorf("the store needs a migration, and %d of the %d required global controllers answer; restart all of them with this version", answerCount, minDataCount+1)
	case answerCount <= minDataCount:
		return decision{}, fmt.Errorf("the store has no leader, and %d of the %d required global controllers answer", answerCount, minDataCount+1)
	case unusableErr != nil && dataCount < minDataCount && !highest.last.isRestored():
		return decision{}, unusableErr
	case dataCount == 0:
		return decision{}, fmt.Errorf("none of %d global controllers has a store; mount their disks or run galemeet restore, or for a new cluster galemeet bootstrap", answerCount)
	case dataCount < minDataCount && !highest.last.isRestored():
		return decision{}, fmt.Errorf("%d global controllers have a store and %d are required, so acknowledged writes may be missing; run galemeet restore",
			dataCount, minDataCount)
	case highest.unmigratedRevision > 0 && highest.name == own.name:
		return decision{action: actionMigrate, source: own}, nil
	case highest.unmigratedRevision > 0:
		return decision{}, fmt.Errorf("global controller %q has the highest log, and migrates the store", highest.name)
	case highest.last.isRestored() && !isRestoreOnQuorum(highest, statuses, memberCount):
		if err := checkRestoreOrder(highest, statuses); err != nil {
			return decision{}, err
		}
		if own.includesRestore(highest) {
			return decision{}, errRestoreLacksQuorum
		}
		return decision{action: actionCopyRestore, source: highest}, nil
	}
	return decision{action: actionCopyHighestLog, source: highest, term: maxTerm + 1}, nil
}
