// Package commitqueue decides which transactions of one process go to the store, and which are refused.
// It has no I/O, so store.Committer and the simulator share it (journal/store-overload.md).
//
// etcd applies every proposal that it has accepted, in order and also after its sender's timeout. A backlog
// therefore stays in this queue, where it can be ordered by priority and refused with a known outcome.
package commitqueue

import (
	"slices"
	"time"
)

const (
	// MaxGroupOperationCount bounds the time for which one group occupies the store's single apply thread.
	MaxGroupOperationCount = 1024
	// MaxGroupBytes leaves room for one more large transaction in a request.
	MaxGroupBytes = 1 << 20
	// maxGroupsInFlight lets a group replicate while the previous ones are applied.
	maxGroupsInFlight = 4
	// maxBacklogWindowCount is the backlog, in round trips of a full window, from which PriorityChange is refused at once.
	maxBacklogWindowCount = 2
)

// Priority orders the transactions while the store is saturated. A lower value goes first.
type Priority uint8

const (
	// PriorityControl is for the writes of the global leader and the loads of rosters. The window does not limit it.
	PriorityControl Priority = iota
	// PriorityModeration is for the actions of teachers and operators, and for retries.
	PriorityModeration
	// PriorityMembership is for joins, leaves and a teacher's own changes.
	PriorityMembership
	// PriorityChange is for the sources, hands and chat of other members.
	PriorityChange
)

// Entry describes one transaction.
type Entry[T any] struct {
	Value T
	// Entries with equal values of ConflictKey go into successive groups, in order, at the highest priority of any.
	ConflictKey               string
	Priority                  Priority
	OperationCount, ByteCount int

	key     *keyState
	addTime time.Duration
	isTaken bool
}

// keyState exists while a conflict key has an entry that is queued or in flight.
type keyState struct {
	name       string
	priority   Priority
	entryCount int
	isInFlight bool
}

// Group is the entries of one request to the store.
type Group[T any] struct {
	Values         []T
	OperationCount int
	// IsFull means that the group has reached its size limit.
	IsFull bool

	keys      []*keyState
	byteCount int
	startTime time.Duration
}

// Queue holds the entries that wait for a group. It is not safe for concurrent use.
type Queue[T any] struct {
	maxLength int
	timeout   time.Duration
	// entries is in the order of Add.
	entries []*Entry[T]
	keys    map[string]*keyState
	window  window

	queuedOperationCount, queuedControlCount   int
	inFlightOperationCount, inFlightGroupCount int
}

// New returns a queue of at most maxLength entries. An entry expires if it is older than timeout and a group leaves without it.
func New[T any](maxLength int, timeout time.Duration) *Queue[T] {
	return &Queue[T]{maxLength: maxLength, timeout: timeout, keys: map[string]*keyState{}, window: window{operationCount: maxWindowOperationCount}}
}

// GetLength returns the number of entries that wait for a group.
func (q *Queue[T]) GetLength() int { return len(q.entries) }

// AddEntry reports whether it has queued entry.
func (q *Queue[T]) AddEntry(now time.Duration, entry Entry[T]) bool {
	if len(q.entries) >= q.maxLength || entry.Priority == PriorityChange && q.queuedOperationCount > maxBacklogWindowCount*q.window.operationCount {
		return false
	}
	if entry.key = q.keys[entry.ConflictKey]; entry.key == nil {
		entry.key = &keyState{name: entry.ConflictKey, priority: entry.Priority}
		q.keys[entry.ConflictKey] = entry.key
	} else if entry.key.isInFlight && entry.key.entryCount == 1 {
		entry.key.priority = entry.Priority
	}
	entry.key.priority, entry.addTime, entry.OperationCount = min(entry.key.priority, entry.Priority), now, max(entry.OperationCount, 1)
	entry.key.entryCount++
	q.entries = append(q.entries, &entry)
	q.countQueued(&entry, 1)
	return true
}

// RaisePriority gives the queued entries of conflictKey at least priority.
func (q *Queue[T]) RaisePriority(conflictKey string, priority Priority) {
	if key := q.keys[conflictKey]; key != nil {
		key.priority = min(key.priority, priority)
	}
}

// TakeGroup removes the next group, which is nil if none may start, and the expired entries.
// The caller passes each group to FinishGroup.
func (q *Queue[T]) TakeGroup(now time.Duration) (group *Group[T], expired []T) {
	if len(q.entries) == 0 || q.inFlightGroupCount == maxGroupsInFlight || q.isWindowFull() && q.queuedControlCount == 0 {
		return nil, nil
	}
	group = &Group[T]{startTime: now}
	for priority := PriorityControl; priority <= PriorityChange; priority++ {
		q.fillGroup(group, priority)
	}
	if len(group.Values) == 0 {
		return nil, nil
	}
	q.inFlightGroupCount++
	return group, q.removeEntries(now - q.timeout)
}

// FinishGroup reports that the store has answered group, or that its request has failed.
func (q *Queue[T]) FinishGroup(now time.Duration, group *Group[T]) {
	q.window.observeGroup(now, group.startTime, group.OperationCount, q.inFlightOperationCount)
	q.inFlightGroupCount--
	q.inFlightOperationCount -= group.OperationCount
	for _, key := range group.keys {
		key.isInFlight = false
		q.releaseKey(key)
	}
}

// TakeAll removes every queued entry.
func (q *Queue[T]) TakeAll(now time.Duration) []T { return q.removeEntries(now) }

func (q *Queue[T]) isWindowFull() bool { return q.inFlightOperationCount >= q.window.operationCount }

func (q *Queue[T]) fillGroup(group *Group[T], priority Priority) {
	for _, entry := range q.entries {
		if group.IsFull || priority != PriorityControl && q.isWindowFull() {
			return
		}
		if entry.key.priority == priority && !entry.key.isInFlight {
			entry.isTaken, entry.key.isInFlight = true, true
			q.inFlightOperationCount += entry.OperationCount
			group.Values, group.keys = append(group.Values, entry.Value), append(group.keys, entry.key)
			group.OperationCount, group.byteCount = group.OperationCount+entry.OperationCount, group.byteCount+entry.ByteCount
			group.IsFull = group.OperationCount >= MaxGroupOperationCount || group.byteCount >= MaxGroupBytes
		}
	}
}

// removeEntries removes the taken entries, and those that were added until lastExpiredTime. It returns the latter.
func (q *Queue[T]) removeEntries(lastExpiredTime time.Duration) (expired []T) {
	q.entries = slices.DeleteFunc(q.entries, func(entry *Entry[T]) bool {
		if !entry.isTaken && entry.addTime > lastExpiredTime {
			return false
		}
		if q.countQueued(entry, -1); !entry.isTaken {
			expired = append(expired, entry.Value)
			q.releaseKey(entry.key)
		}
		return true
	})
	return expired
}

func (q *Queue[T]) countQueued(entry *Entry[T], sign int) {
	if q.queuedOperationCount += sign * entry.OperationCount; entry.Priority == PriorityControl {
		q.queuedControlCount += sign
	}
}

func (q *Queue[T]) releaseKey(key *keyState) {
	if key.entryCount--; key.entryCount == 0 {
		delete(q.keys, key.name)
	}
}
