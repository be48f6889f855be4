package meeting

import (
	"context"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/lesson"
)

const (
	// unusedTimeout frees the reservation of a meeting whose first join was refused.
	unusedTimeout = 3 * time.Second
	// emptyTimeout keeps the ended sessions for longer than a request can be delayed.
	emptyTimeout = 10 * time.Second
	// restrictedTimeout keeps a lesson's decisions and chat after its last member has left,
	// and makes students wait for a teacher after signaling.ActionEnd.
	restrictedTimeout = 10 * time.Minute
)

type endingState struct {
	// lastUseTime is when the meeting last had a member or a waiting participant.
	lastUseTime time.Duration
	// lastMemberTime is when it last had a member. Students who wait do not prolong a lesson.
	lastMemberTime time.Duration
	// earliestEndTime lets clients reach a new owner, also if its wall clock is ahead of the previous one's.
	earliestEndTime time.Duration
	// hasUnconfirmedJoin is set once a committed join has lost its connection before its client can have got the answer.
	// That client does not know its lesson, so only this roster can keep its repetition out of the next one.
	hasUnconfirmedJoin bool
	// isEnding is never cleared after hasCalled is set. A call of EndMeeting that timed out may still delete the
	// roster, so no join may be committed after the first call.
	isEnding                bool
	hasCalled, isCallActive bool
}

// restoreTimeouts continues the timeouts of the previous owner.
func (m *Meeting) restoreTimeouts() {
	emptyDuration, unusedDuration := m.roster.GetEmptyDurations(m.services.System.ReadWallClock())
	m.ending.lastUseTime, m.ending.lastMemberTime = m.now-min(unusedDuration, restrictedTimeout), m.now-min(emptyDuration, restrictedTimeout)
	m.timetable.storedTime = m.now - min(m.roster.GetCancelledDuration(m.services.System.ReadWallClock()), lesson.CancellationTimeout)
	if emptyDuration > 0 {
		m.ending.earliestEndTime = m.now + emptyTimeout
	}
}

func (m *Meeting) checkEmptiness() {
	if m.roster.GetMemberCount() > 0 || m.roster.GetWaitingCount() > 0 {
		m.ending.lastUseTime = m.now
	}
	if m.roster.GetMemberCount() > 0 {
		m.ending.lastMemberTime = m.now
		return
	}
	lessonTimeout, timeout := emptyTimeout, emptyTimeout
	switch {
	case m.now < m.ending.earliestEndTime || m.isPreparedEarly() || m.mayBeRestored():
		return
	case m.roster.GetVersion() == 0:
		timeout = unusedTimeout
	case m.roster.HasLessonState():
		lessonTimeout, timeout = restrictedTimeout, restrictedTimeout
	case m.roster.HasJoinRefusals() || m.ending.hasUnconfirmedJoin:
		timeout = restrictedTimeout
	}
	// Only a commit ends a lesson, because that writes its results.
	isRunning := m.roster.GetLesson().ID != 0
	isRetained := isRunning || m.now-m.ending.lastUseTime < timeout
	if isRunning && m.now-m.ending.lastMemberTime >= lessonTimeout {
		m.roster.EndEmptyLesson()
	}
	if slices.ContainsFunc(m.assignment.Forwarders, (*clusterpb.AssignedForwarder).GetAbandoned) {
		// That forwarder may neither confirm its stop nor expire for a minute, in which the meeting must admit joins.
		m.cancelEnding()
	} else if !m.ending.isEnding && !isRetained && len(m.sessions.byKey) == 0 && m.roster.IsIdle() {
		m.ending.isEnding = true
		m.isRejecting.Store(true)
		m.closeClients()
		m.media.Close()
	}
}

// isPreparedEarly reports whether the running or the next lesson has decisions, and restrictedTimeout has not passed since its scheduled start.
func (m *Meeting) isPreparedEarly() bool {
	startTime := time.UnixMilli(m.timetable.announced.Lesson.StartUnixMs)
	return m.services.System.ReadWallClock().Before(startTime.Add(restrictedTimeout)) && m.getScheduledID() != 0 && m.roster.HasDecisions()
}

// mayBeRestored reports whether the lesson has decisions, and an import may yet undo the removal of its schedule.
func (m *Meeting) mayBeRestored() bool {
	return m.lessons.Load().findOwnLesson().Status.IsRemoved && m.now-m.timetable.storedTime < lesson.CancellationTimeout && m.roster.HasDecisions()
}

func (m *Meeting) cancelEnding() {
	if m.ending.isEnding && !m.ending.hasCalled {
		m.ending.isEnding = false
		m.isRejecting.Store(false)
		m.media.CancelClose(m.now)
	}
}

// requestEnd asks the global leader to delete the meeting, once no forwarder can send its media.
func (m *Meeting) requestEnd() {
	if m.ending.isCallActive || !m.media.IsClosed() {
		return
	}
	m.ending.hasCalled, m.ending.isCallActive = true, true
	request := &clusterpb.EndMeetingRequest{MeetingId: m.id, OwnerEpoch: m.ownerEpoch, Epoch: m.assignment.Epoch}
	m.services.System.StartTask(func() {
		ctx, cancel := context.WithTimeout(m.ctx, leaderCallTimeout)
		defer cancel()
		// Only the store confirms the deletion. A deposed leader reports success for a meeting that it
		// does not know, and a successor of this Meeting could then commit joins before the deletion.
		_, _ = m.services.Leader.EndMeeting(ctx, request)
		m.VerifyOwnership()
		m.postAfter(tickInterval, func() { m.ending.isCallActive = false })
	})
}
