package commitqueue

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func addEntry(queue *Queue[string], now time.Duration, key string, priority Priority, operationCount int) bool {
	return queue.AddEntry(now, Entry[string]{Value: key + "/" + strconv.Itoa(int(priority)), ConflictKey: key, Priority: priority, OperationCount: operationCount})
}

func TestGroupFollowsPrioritiesAndKeepsOrderOfEachKey(t *testing.T) {
	queue := New[string](100, time.Second)
	addEntry(queue, 0, "chat", PriorityChange, 1)
	addEntry(queue, 0, "inherits", PriorityChange, 1)
	addEntry(queue, 0, "raised", PriorityChange, 1)
	addEntry(queue, 0, "join", PriorityMembership, 1)
	addEntry(queue, 0, "inherits", PriorityControl, 1)
	queue.RaisePriority("raised", PriorityModeration)
	group, _ := queue.TakeGroup(0)
	require.Equal(t, []string{"inherits/3", "raised/3", "join/2", "chat/3"}, group.Values)
	blocked, _ := queue.TakeGroup(0)
	require.Nil(t, blocked)
	queue.FinishGroup(0, group)
	group, _ = queue.TakeGroup(0)
	require.Equal(t, []string{"inherits/0"}, group.Values)
	queue.FinishGroup(0, group)
	require.Empty(t, queue.keys)
}

func TestSlowStoreRefusesChangesAndNeverHoldsControl(t *testing.T) {
	queue := New[string](100, time.Second)
	addEntry(queue, 0, "slow", PriorityChange, 1)
	group, _ := queue.TakeGroup(0)
	queue.FinishGroup(time.Second, group)
	for index := range maxBacklogWindowCount + 1 {
		require.True(t, addEntry(queue, time.Second, strconv.Itoa(index), PriorityChange, minWindowOperationCount))
	}
	require.False(t, addEntry(queue, time.Second, "hand", PriorityChange, 1))
	require.True(t, addEntry(queue, time.Second, "join", PriorityMembership, minWindowOperationCount))
	group, expired := queue.TakeGroup(3 * time.Second)
	require.Equal(t, []string{"join/2"}, group.Values)
	require.Equal(t, []string{"0/3", "1/3", "2/3"}, expired)

	addEntry(queue, 3*time.Second, "mute", PriorityModeration, 1)
	addEntry(queue, 3*time.Second, "load", PriorityControl, 1)
	group, _ = queue.TakeGroup(3 * time.Second)
	require.Equal(t, []string{"load/0"}, group.Values)
	require.Equal(t, []string{"mute/1"}, queue.TakeAll(3*time.Second))
}

// saturatedStore applies the groups of several queues in order.
type saturatedStore struct {
	inFlight              []sentGroup
	idleTime, longestWait time.Duration
}

type sentGroup struct {
	*Group[string]
	queue   *Queue[string]
	endTime time.Duration
}

// exchangeGroups finishes the groups that have ended by now, and takes the next ones of queue.
func (s *saturatedStore) exchangeGroups(now time.Duration, queue *Queue[string]) {
	for ; len(s.inFlight) > 0 && s.inFlight[0].endTime <= now; s.inFlight = s.inFlight[1:] {
		s.inFlight[0].queue.FinishGroup(now, s.inFlight[0].Group)
	}
	for group, _ := queue.TakeGroup(now); group != nil; group, _ = queue.TakeGroup(now) {
		s.idleTime = max(s.idleTime, now) + 100*time.Microsecond + time.Duration(group.OperationCount)*25*time.Microsecond
		s.inFlight, s.longestWait = append(s.inFlight, sentGroup{group, queue, s.idleTime}), max(s.longestWait, s.idleTime-now)
	}
}

func TestWindowsKeepStoreBusyAndItsQueueShort(t *testing.T) {
	const step, requestsPerStep = 10 * time.Millisecond, 400 // Three times the store's capacity.
	for _, queueCount := range []int{2, 20, 100} {
		queues, store := make([]*Queue[string], queueCount), &saturatedStore{}
		for index := range queues {
			queues[index] = New[string](20_000, time.Second)
		}
		for now := time.Duration(0); now < 10*time.Second; now += step {
			require.GreaterOrEqual(t, store.idleTime, now, "%d queues", queueCount)
			for _, queue := range queues {
				for index := range requestsPerStep / queueCount {
					addEntry(queue, now, strconv.Itoa(int(now)+index), PriorityMembership, 3)
				}
				store.exchangeGroups(now, queue)
			}
		}
		require.Less(t, store.longestWait, 2*time.Second, "%d queues", queueCount)
		require.Less(t, store.idleTime, 11*time.Second, "%d queues", queueCount)
	}
}
