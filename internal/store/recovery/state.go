package recovery

import (
	"context"
	"fmt"
	"sort"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/store/checkpoint"
)

// raftState is a member's state apart from its database.
type raftState struct {
	clusterID   uint64
	currentTerm uint64
	commitIndex uint64
	restoreID   uint64
	// base is the position at which the database was installed, or zero if the log no longer records it.
	// After advanceToCheckpoint, it is the position of checkpoint.
	base       position
	checkpoint *clusterpb.StoreCheckpoint
	// entries are sorted by index. After advanceToCheckpoint, they are consecutive and start directly after base.
	entries []*raftpb.Entry
}

func getPosition(entry *raftpb.Entry) position { return position{entry.GetTerm(), entry.GetIndex()} }

// countEntriesUpTo returns the number of entries whose index is at most index.
func (s *raftState) countEntriesUpTo(index uint64) int {
	return sort.Search(len(s.entries), func(offset int) bool { return s.entries[offset].GetIndex() > index })
}

// hasPosition reports whether target is the base or one of the entries.
func (s *raftState) hasPosition(target position) bool {
	entryCount := s.countEntriesUpTo(target.index)
	return target == s.base || entryCount > 0 && getPosition(s.entries[entryCount-1]) == target
}

func (s *raftState) getLastPosition() position {
	if len(s.entries) == 0 {
		return s.base
	}
	return getPosition(s.entries[len(s.entries)-1])
}

// advanceToCheckpoint selects the last checkpoint that view has reached, and drops the entries that it includes.
// That is one of the log, else the one with which the database was built, else the empty store of a bootstrap.
func (s *raftState) advanceToCheckpoint(view checkpoint.View) error {
	installed, err := readBase(view)
	if err != nil {
		return err
	}
	result, marker := checkpoint.FindInLog(s.entries, view.LastRevision)
	switch s.restoreID = installed.GetRestoreId(); {
	case installed == nil && (s.base != position{} || s.getLastPosition().getLineage() > 0):
		return fmt.Errorf("%w: its record %q is absent", checkpoint.ErrCorrupt, baseKey)
	case result != nil:
		s.checkpoint, s.base = result, getPosition(marker)
	case s.base != position{} && s.base == position{installed.GetTerm(), installed.GetIndex()}:
		s.checkpoint = installed.GetCheckpoint()
	case s.base == position{} && (len(s.entries) == 0 || s.entries[0].GetIndex() == 1):
		// The entries of the first term add the members, which every built database has.
		s.checkpoint = checkpoint.NewEmpty()
		for index := 0; index < len(s.entries) && getPosition(s.entries[index]).hasNeverHadLeader(); index++ {
			s.base = getPosition(s.entries[index])
		}
		s.checkpoint.Membership = s.getMembershipAt(s.base.index)
	default:
		return fmt.Errorf("%w: the log has no checkpoint up to its revision %d", checkpoint.ErrCorrupt, view.LastRevision)
	}
	s.entries = s.entries[s.countEntriesUpTo(s.base.index):]
	if lastIndex := s.getLastPosition().index; lastIndex != s.base.index+uint64(len(s.entries)) {
		return fmt.Errorf("%w: the log lacks entries between the indexes %d and %d", checkpoint.ErrCorrupt, s.base.index, lastIndex)
	}
	return nil
}

// verifyCheckpoint is advanceToCheckpoint, and also compares view with that checkpoint.
func (s *raftState) verifyCheckpoint(view checkpoint.View) error {
	if err := s.advanceToCheckpoint(view); err != nil {
		return err
	}
	return view.Verify(context.Background(), s.checkpoint)
}

func (s *raftState) encodeBase() *clusterpb.StoreBase {
	return &clusterpb.StoreBase{Checkpoint: s.checkpoint, Term: s.base.term, Index: s.base.index, RestoreId: s.restoreID}
}
