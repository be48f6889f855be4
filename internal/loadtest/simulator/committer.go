package simulator

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/virtual"
	"github.com/galewood-learning/galemeet/internal/roster"
	productionstore "github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/commitqueue"
)

// The time for which a group and each of its operations occupy the store, from real processes (journal/control-costs.md).
const (
	storeGroupCost     = 45 * time.Microsecond
	storeOperationCost = 25 * time.Microsecond
)

// transaction applies a write to the store's model. isSubmitted is false if the queue has refused it.
type transaction func(isSubmitted bool)

// committer models one process's store.Committer.
type committer struct {
	store *store
	// shards is indexed by shard number.
	shards []*shardCommitter
}

// shardCommitter is the part of a committer that serves one etcd group, around the production queue.
type shardCommitter struct {
	process       *virtual.Process
	store         *store
	shardNumber   int
	queue         *commitqueue.Queue[transaction]
	groupInterval time.Duration
	// isPacing is true for groupInterval after a group that is not full.
	isPacing bool
}

func (s *store) newCommitter(process *virtual.Process, groupInterval, timeout time.Duration) *committer {
	created := &committer{store: s}
	for shardNumber := range s.threads {
		created.shards = append(created.shards, &shardCommitter{
			process: process, store: s, shardNumber: shardNumber, groupInterval: groupInterval,
			queue: commitqueue.New[transaction](productionstore.DefaultMaxQueueLength, timeout),
		})
	}
	return created
}

func (c *committer) selectShard(meetingID string) *shardCommitter {
	return c.shards[c.store.selectShard(meetingID)]
}

// submitTransaction calls apply once. Packet mode has too few members to load the store, and needs no queue.
func (c *shardCommitter) submitTransaction(conflictKey string, priority commitqueue.Priority, operationCount int, apply transaction) {
	switch {
	case c.store.cluster.hasMedia:
		c.process.Schedule(c.store.getCommitLatency(), func() { apply(true) })
	case c.queue.AddEntry(c.process.ReadClock(), commitqueue.Entry[transaction]{Value: apply, ConflictKey: conflictKey, Priority: priority, OperationCount: operationCount}):
		c.dispatchGroups()
	default:
		apply(false)
	}
}

func (c *shardCommitter) dispatchGroups() {
	for !c.isPacing {
		group, expired := c.queue.TakeGroup(c.process.ReadClock())
		if group == nil {
			return
		}
		if c.isPacing = !group.IsFull; c.isPacing {
			c.process.Post(c.groupInterval, func() {
				c.isPacing = false
				c.dispatchGroups()
			})
		}
		// The store applies a group even if its sender has ended.
		c.process.Schedule(c.store.chargeGroup(c.shardNumber, group.OperationCount), func() { c.applyGroup(group) })
		for _, apply := range expired {
			apply(false)
		}
	}
}

func (c *shardCommitter) applyGroup(group *commitqueue.Group[transaction]) {
	for _, apply := range group.Values {
		apply(true)
	}
	c.queue.FinishGroup(c.process.ReadClock(), group)
	c.process.Post(0, c.dispatchGroups)
}

// chargeGroup queues a group behind its shard's other work, and returns the time until its answer.
func (s *store) chargeGroup(shardNumber, operationCount int) time.Duration {
	cost := storeGroupCost + time.Duration(operationCount)*storeOperationCost
	return s.getCommitLatency() + s.threads[shardNumber].addWork(s.cluster.GetTime(), time.Duration(float64(cost)*s.cluster.options.ControlFactor))
}

// Load implements meeting.RosterStore.
func (c *committer) Load(meetingID string, ownerEpoch uint64, handleResult func(roster.State, error)) {
	c.selectShard(meetingID).submitTransaction(meetingID, commitqueue.PriorityControl, 2, func(isSubmitted bool) {
		if !isSubmitted || !c.store.isAvailable() {
			handleResult(roster.State{}, errStoreUnavailable)
			return
		}
		handleResult(c.store.loadRoster(meetingID, ownerEpoch))
	})
}

// Commit implements meeting.RosterStore.
func (c *committer) Commit(meetingID string, ownerEpoch uint64, commit *roster.Commit, handleResult func(roster.CommitStatus, uint64)) {
	c.selectShard(meetingID).submitTransaction(meetingID, commit.Priority, countOperations(commit), func(isSubmitted bool) {
		switch {
		case !isSubmitted:
			handleResult(roster.StatusNotSubmitted, 0)
		case !c.store.isAvailable():
			handleResult(roster.StatusUnknown, 0)
		default:
			handleResult(c.store.commitRoster(meetingID, ownerEpoch, commit))
		}
	})
}

// RaisePriority implements meeting.RosterStore.
func (c *committer) RaisePriority(meetingID string, priority commitqueue.Priority) {
	c.selectShard(meetingID).queue.RaisePriority(meetingID, priority)
}

// countOperations returns the size of commit in a store.Committer: its keys, and at least its three guards.
func countOperations(commit *roster.Commit) int {
	keyCount := 1 + len(commit.Participants) + len(commit.DeletedIDs) + min(len(commit.Events), 1)
	for _, isWritten := range [...]bool{commit.Head != nil, commit.Chat != nil, len(commit.Captions) > 0} {
		if isWritten {
			keyCount++
		}
	}
	return max(keyCount, 3)
}
