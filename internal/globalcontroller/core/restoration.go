package core

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/lesson"
	"github.com/galewood-learning/galemeet/internal/placement"
)

// A term serves before it has restored its meetings (journal/term-start.md). A request restores the meeting that
// it names, RestoreMeetings restores the others in steps, and the periodic work starts after the last one.

// storedMeetings is the content of a loaded shard until all of it is restored.
type storedMeetings struct {
	// assignments is in the order of MeetingId. isRestored has the same indexes, and is true below nextIndex.
	assignments []*clusterpb.Assignment
	isRestored  []bool
	nextIndex   int
	attendance  map[string]placement.Attendance
}

// restoration is the state of the steps of RestoreMeetings.
type restoration struct {
	// stepTime is that of the last step.
	stepTime time.Duration
	// deferredCalls run after the last step.
	deferredCalls []func(now time.Duration)
}

// searchKey returns the index of the first assignment from key on, and whether that has key.
func (s *storedMeetings) searchKey(key string) (index int, isFound bool) {
	return slices.BinarySearchFunc(s.assignments, key, func(assignment *clusterpb.Assignment, key string) int { return cmp.Compare(assignment.MeetingId, key) })
}

// IsRestoring reports whether the caller must call RestoreMeetings.
func (l *Leader) IsRestoring() bool {
	return slices.ContainsFunc(l.shards, func(candidate shard) bool { return candidate.stored != nil })
}

// RestoreMeetings restores some of the loaded shards' meetings, within a few milliseconds.
func (l *Leader) RestoreMeetings(now time.Duration) {
	l.restoration.stepTime = now
	if !l.IsRestoring() {
		return
	}
	stepCount := 0
	for shardNumber := range l.shards {
		stored := l.shards[shardNumber].stored
		if stored == nil {
			continue
		}
		for ; stored.nextIndex < len(stored.assignments); stored.nextIndex++ {
			if stepCount++; stepCount > maxStepsPerCall {
				return
			}
			l.restoreStoredMeeting(shardNumber, stored.nextIndex)
		}
		l.shards[shardNumber].stored = nil
	}
	l.fleet.ResetDemandHistory()
	calls := l.restoration.deferredCalls
	l.restoration.deferredCalls = nil
	for _, call := range calls {
		call(now)
	}
}

// RunAfterRestoration calls call once IsRestoring is false. call may use the Leader. A method that needs all meetings
// otherwise restores them itself, and delays every other request meanwhile.
func (l *Leader) RunAfterRestoration(now time.Duration, call func(now time.Duration)) {
	if l.IsRestoring() {
		l.restoration.deferredCalls = append(l.restoration.deferredCalls, call)
	} else {
		call(now)
	}
}

func (l *Leader) restoreAllMeetings() {
	for l.IsRestoring() {
		l.RestoreMeetings(l.restoration.stepTime)
	}
}

// restoreStoredMeeting does nothing for a meeting that is restored, or that has moved to an added shard.
func (l *Leader) restoreStoredMeeting(shardNumber, index int) {
	stored := l.shards[shardNumber].stored
	assignment := stored.assignments[index]
	if stored.isRestored[index] || l.selectShard(assignment.MeetingId) != shardNumber {
		return
	}
	stored.isRestored[index] = true
	if l.reserve == nil || assignment.Reserve.IsNewerThan(l.reserve) {
		l.reserve = assignment.Reserve
	}
	// An unfinished ExpireNodes has not listed this meeting.
	if restored := l.restoreMeeting(assignment, stored.attendance[assignment.MeetingId]); len(l.backlog) > 0 {
		l.leaveExpiredNodes(l.restoration.stepTime, restored)
	}
}

// findMeeting returns the meeting with key, a lesson.FormatKey, or nil. It restores a stored one.
func (l *Leader) findMeeting(key string) *meeting {
	if found := l.meetings[key]; found != nil || !l.IsRestoring() {
		return found
	}
	if shardNumber := l.selectShard(key); l.shards[shardNumber].stored != nil {
		if index, isFound := l.shards[shardNumber].stored.searchKey(key); isFound {
			l.restoreStoredMeeting(shardNumber, index)
		}
	}
	return l.meetings[key]
}

// listLessonMeetings returns the meetings of all lessons of meetingID. It restores the stored ones.
func (l *Leader) listLessonMeetings(meetingID string) []*meeting {
	if shardNumber := l.selectShard(meetingID); l.shards[shardNumber].stored != nil {
		l.findMeeting(meetingID)
		stored, prefix := l.shards[shardNumber].stored, meetingID+lesson.KeySeparator
		for index, _ := stored.searchKey(prefix); index < len(stored.assignments) && strings.HasPrefix(stored.assignments[index].MeetingId, prefix); index++ {
			l.restoreStoredMeeting(shardNumber, index)
		}
	}
	return l.meetingsByMeetingID[meetingID]
}

// mayBeUnrestored reports whether a meeting with key can run although the Leader has none.
func (l *Leader) mayBeUnrestored(key string) bool {
	selected := &l.shards[l.selectShard(key)]
	return !selected.isLoaded || selected.stored != nil
}
