package promisecheck

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

const (
	// A passive member has no media, so its joins and leaves are deferrable roster changes.
	passiveIDPrefix = "passive-"
	// passiveMemberCount is enough for previews, and for deltas in three steps.
	passiveMemberCount = 220
	// meanPassiveDuration is the mean time from a passive member's join to its leave.
	meanPassiveDuration = time.Minute
	// largeMeetingRequestInterval leaves time for deferred deltas between two urgent ones.
	largeMeetingRequestInterval = 12 * time.Second
	// convergenceTimeout is the promised time from the last write until every member has it.
	convergenceTimeout = 5 * time.Second
)

func isPassiveID(participantID string) bool { return strings.HasPrefix(participantID, passiveIDPrefix) }

func (w *workload) updatePassiveMembers(now time.Duration) {
	for index := range w.passiveCount {
		id := fmt.Sprint(passiveIDPrefix, index)
		switch s := w.current[id]; {
		case s == nil || s.hasEnded():
			if w.isDue(time.Second) {
				w.startSession(id)
			}
		case s.join != nil && !s.isRequestPending && w.isDue(meanPassiveDuration):
			s.isRequestPending = true
			s.engine.Leave(now)
		}
	}
}

// recordPreview leaves the session's roster unchanged, so that a delta before the snapshot counts as a gap.
func (s *session) recordPreview(message *signaling.ServerMessage) {
	s.meeting.previewCount++
	if message.Joined == nil || !slices.ContainsFunc(message.Roster.Members, func(member signaling.Member) bool {
		return member.ID == s.participantID && member.Index == message.Joined.MemberIndex
	}) {
		s.meeting.reportViolation("preview without the receiver", "%v got %+v with joined=%+v", s, message.Roster, message.Joined)
	}
}

// checkFinalConvergence stops the passive members last, so that no urgent change carries their deltas.
func (r *run) checkFinalConvergence() {
	for _, w := range r.workloads {
		w.runLocked(func() { w.requestInterval = never })
	}
	time.Sleep(2 * time.Second)
	stopTime, versions := readClock(), map[*workload]uint64{}
	for _, w := range r.workloads {
		w.runLocked(func() { w.passiveCount, versions[w] = 0, w.highestVersion })
	}
	time.Sleep(convergenceTimeout)
	for w, version := range versions {
		w.runLocked(func() { w.checkConvergence(version, stopTime) })
	}
}

// checkConvergence requires expectedVersion, or a later one, of every member that joined until joinTime.
func (m *meeting) checkConvergence(expectedVersion uint64, joinTime time.Duration) {
	for _, s := range m.sessions {
		if s.isMember() && s.join.endTime <= joinTime && s.roster.version < expectedVersion {
			m.reportViolation("no convergence", "%v has version %d at %v, expected %d", s, s.roster.version, readClock(), expectedVersion)
		}
	}
}
