package globalcontroller

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/failover"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
	"github.com/galewood-learning/galemeet/internal/placement"
	"github.com/galewood-learning/galemeet/internal/sharding"
	"github.com/galewood-learning/galemeet/internal/store"
)

// mirror is every replica's copy of one group's control records and member counts. It lets
// a new leader start without reading the store, and tells it which meetings are growing.
type mirror struct {
	logger      *slog.Logger
	shardNumber int
	// loaded is closed after the first snapshot of the control records.
	loaded chan struct{}

	mutex sync.Mutex
	// shardCount is the group's own. Keys of meetings that it gives to another shard await their deletion.
	shardCount int
	// entries omits the schedules, assignments and owners.
	entries     map[string]store.Entry
	schedules   scheduleMirror
	assignments *assignmentMirror
	// fenceTimes has, by key, when each node fence of entries first arrived.
	fenceTimes map[string]time.Duration
	// version is the version of entries.
	version uint64
	// attendance is nil until the first snapshot of the member counts.
	attendance map[string]placement.Attendance
	// updated is closed and replaced whenever version changes or attendance is replaced.
	updated chan struct{}
	// handleMemberCount is the current term's subscription, or nil.
	handleMemberCount func(meetingID string, memberCount int)
}

func newMirror(logger *slog.Logger, shardNumber int) *mirror {
	return &mirror{
		shardNumber: shardNumber, shardCount: shardNumber, assignments: newAssignmentMirror(),
		logger: logger, loaded: make(chan struct{}), schedules: newScheduleMirror(), entries: map[string]store.Entry{}, fenceTimes: map[string]time.Duration{}, updated: make(chan struct{}),
	}
}

// followGroup keeps the mirror current until ctx ends.
func (m *mirror) followGroup(ctx context.Context, client *store.Client) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return client.FollowWithRereads(ctx, store.ControlPrefix, m.applyControlUpdate) })
	tasks.Go(func() error { return client.Follow(ctx, store.MemberCountPrefix, m.applyMemberCountUpdate) })
	return tasks.Wait()
}

func (m *mirror) isLoaded() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.version != 0
}

func (m *mirror) getShardCount() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.shardCount
}

func (m *mirror) hasKey(key string) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.entries[key].Version != 0
}

func (m *mirror) isMoved(lessonKey string) bool {
	return sharding.SelectShard(lessonKey, m.shardCount) != m.shardNumber
}

// decodeState is the function decodeState with the schedules and assignments. The caller holds the mutex.
func (m *mirror) decodeState(entries map[string]store.Entry) (core.State, map[uint64]string, error) {
	state, nodeKeys, err := decodeState(entries)
	if err == nil {
		state.Schedules, err = m.schedules.cloneIndex()
	}
	if err == nil {
		state.Assignments, err = m.assignments.listAssignments()
	}
	if err != nil {
		return state, nil, fmt.Errorf("%w: %w", errUnreadableRecords, err)
	}
	state.ShardCount = m.shardCount
	return state, nodeKeys, nil
}

func (m *mirror) applyControlUpdate(update store.Update) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	hasMovedSchedules := false
	if update.IsSnapshot {
		clear(m.entries)
		m.shardCount = m.shardNumber
		m.schedules, m.assignments = newScheduleMirror(), newAssignmentMirror()
	}
	for _, entry := range update.Entries {
		if strings.HasPrefix(entry.Key, store.SchedulePrefix) {
			m.schedules.applyEntry(entry)
			continue
		}
		if entry.IsDeleted && entry.Key == store.GetShardKey(m.shardCount) {
			m.shardCount--
			m.schedules.restoreMovedSchedules()
		}
		if strings.HasPrefix(entry.Key, store.AssignmentPrefix) || strings.HasPrefix(entry.Key, store.OwnerPrefix) {
			continue
		}
		if entry.IsDeleted {
			delete(m.entries, entry.Key)
			delete(m.fenceTimes, entry.Key)
			continue
		}
		m.entries[entry.Key] = entry
		if strings.HasPrefix(entry.Key, store.NodeFencePrefix) && m.fenceTimes[entry.Key] == 0 {
			m.fenceTimes[entry.Key] = clock.ReadBootTime()
		}
	}
	m.assignments.applyEntries(update.Entries)
	if update.IsSnapshot {
		maps.DeleteFunc(m.fenceTimes, func(key string, _ time.Duration) bool { _, isStored := m.entries[key]; return !isStored })
	}
	for m.entries[store.GetShardKey(m.shardCount+1)].Version != 0 {
		m.shardCount++
		hasMovedSchedules = true
	}
	if hasMovedSchedules && m.shardNumber == sharding.GlobalGroup {
		m.schedules.deleteAllMeetings()
	} else if hasMovedSchedules {
		m.schedules.deleteMeetings(m.isMoved)
	}
	if m.version == 0 && update.Version != 0 {
		close(m.loaded)
	}
	m.version = update.Version
	m.announceUpdate()
	// The global group's mirror has only its own member to read from, whose repair restarts this process.
	if m.shardNumber != sharding.GlobalGroup && len(m.schedules.decodingErrors)+len(m.assignments.decodingErrors) > 0 {
		return store.ErrUndecodable
	}
	return nil
}

// addFenceTimes sets FenceReplicatedAt of each fenced member.
func (m *mirror) addFenceTimes(members []failover.Member) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index, member := range members {
		if member.FencedVersion != 0 {
			members[index].FenceReplicatedAt = m.fenceTimes[getNodeFenceKey(member.Incarnation)]
		}
	}
}

func (m *mirror) announceUpdate() {
	close(m.updated)
	m.updated = make(chan struct{})
}

func (m *mirror) applyMemberCountUpdate(update store.Update) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if update.IsSnapshot {
		m.attendance = map[string]placement.Attendance{}
		m.announceUpdate()
	}
	now := clock.ReadBootTime()
	for _, entry := range update.Entries {
		meetingID := strings.TrimPrefix(entry.Key, store.MemberCountPrefix)
		if entry.IsDeleted {
			delete(m.attendance, meetingID)
			continue
		}
		memberCount, err := strconv.ParseUint(string(entry.Value), 10, 31)
		if err != nil {
			m.logger.Error("stored member count is invalid", "version", entry.Version, "error", err)
			continue
		}
		attendance, isKnown := m.attendance[meetingID]
		if update.IsSnapshot {
			// The time of the last growth is unknown, so the meeting counts as settled.
			attendance = placement.NewSettledAttendance(now, int(memberCount))
		} else if !isKnown {
			attendance.CreatedAt = now
		} else if attendance.MemberCount == int(memberCount) {
			// Most commits change no count, and must not wait for the term's mutex.
			continue
		}
		attendance.SetMemberCount(now, int(memberCount))
		m.attendance[meetingID] = attendance
		if m.handleMemberCount != nil && !m.isMoved(meetingID) {
			m.handleMemberCount(meetingID, int(memberCount))
		}
	}
	return nil
}

// subscribe waits until the mirror has reached version and calls start with its
// content, which start must not retain. Every later member count goes to the
// function that start returns, until unsubscribe.
func (m *mirror) subscribe(ctx context.Context, version uint64,
	start func(map[string]store.Entry, map[string]placement.Attendance) (func(string, int), error),
) (err error) {
	m.mutex.Lock()
	for m.version < version || m.attendance == nil {
		updated := m.updated
		m.mutex.Unlock()
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-updated:
		}
		m.mutex.Lock()
	}
	defer m.mutex.Unlock()
	m.handleMemberCount, err = start(m.entries, maps.Clone(m.attendance))
	return err
}

func (m *mirror) unsubscribe() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.handleMemberCount = nil
}
