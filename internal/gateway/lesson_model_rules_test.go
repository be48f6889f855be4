package gateway

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

// This file is the reference model. It follows docs/lessons.md, whose rules its comments name by number, the teacher
// controls of docs/protocol.md and the schedules of docs/api.md. It uses nothing from the product.

const (
	modelHandoverLead      = 5 * time.Minute
	modelArrivalLead       = 15 * time.Minute
	modelDefaultDuration   = 2 * time.Hour
	modelEmptyTimeout      = 10 * time.Minute
	modelShortEmptyTimeout = 10 * time.Second
	modelDeletionTimeout   = time.Minute
	modelMemberTimeout     = 15 * time.Second
)

type modelSettings struct{ Lobby, Locked, MuteAll, ChatDisabled bool }

type modelSchedule struct {
	modelSettings
	start, end           time.Time
	isOpenWithoutTeacher bool
	bannedIDs            []string
}

// modelSession is one join with its outcome.
type modelSession struct {
	participantID                            string
	isTeacher, hasLobbyClaim, hasLessonClaim bool
	lesson                                   *modelLesson
	// status is "waiting", "joined", or the reason of the session's end or refusal.
	status string
	// lessonLabel is that of lesson when the session started.
	lessonLabel   string
	hasMicrophone bool
	// rejoinLabel is the lessonLabel of the expired session that this one replaces without a person's action, or empty.
	rejoinLabel string
}

type modelDecisions struct {
	modelSettings
	admittedIDs, bannedIDs, mutedIDs map[string]bool
	// teacherBannedIDs has the policy's bans. An unban leaves one for a teacher's token, unless seenIDs has the participant.
	teacherBannedIDs, seenIDs map[string]bool
	chat                      []string
	needsTeacher              bool
	// formerSchedule had adopted the lesson and was deleted. The next one applies like an edit of it.
	formerSchedule *modelSchedule
}

type modelLesson struct {
	modelDecisions
	// label stands for the lesson ID.
	label    string
	schedule *modelSchedule
	// isEnded is the wait for a teacher of rule 9.
	isRunning, isEnded, hasEverEnded, isDeleted bool
	// hadStarted describes the time of the deletion.
	hadStarted bool
	// isRemoved is set once a deleted or expired lesson has left the timetable.
	isRemoved                                       bool
	members, lobby                                  map[string]*modelSession
	beginTime, emptyTime, lastUseTime, deletionTime time.Time
	// lastStartableTime is the last time at which isOver was false.
	lastStartableTime time.Time
	// listedIDs has the lobby that a teacher has read last, without those who were removed since.
	listedIDs map[string]bool
	// returnRefusals has the sessions that rule 6 has moved from here, each with the status of its return by rule 11, or empty.
	returnRefusals map[*modelSession]string
}

type modelBeginning struct {
	label string
	time  time.Time
}

type lessonModel struct {
	now         time.Time
	lessons     []*modelLesson
	unscheduled *modelLesson
	// beginnings has those of the unscheduled lessons, and attendance every session that has started.
	beginnings []modelBeginning
	attendance []*modelSession
}

func newLessonModel(now time.Time) *lessonModel {
	m := &lessonModel{now: now}
	m.unscheduled = m.addLesson()
	return m
}

func (m *lessonModel) addLesson() *modelLesson {
	l := &modelLesson{label: fmt.Sprint("scheduled-", len(m.lessons)), members: map[string]*modelSession{}, lobby: map[string]*modelSession{}}
	l.returnRefusals = map[*modelSession]string{}
	l.resetDecisions()
	m.lessons = append(m.lessons, l)
	return l
}

// resetDecisions implements rule 10.
func (l *modelLesson) resetDecisions() {
	l.modelDecisions = modelDecisions{admittedIDs: map[string]bool{}, bannedIDs: map[string]bool{}, mutedIDs: map[string]bool{}, needsTeacher: l.isRemoved}
	l.teacherBannedIDs, l.seenIDs = map[string]bool{}, map[string]bool{}
	if l.schedule != nil && !l.isRemoved {
		l.modelSettings, l.needsTeacher = l.schedule.modelSettings, !l.schedule.isOpenWithoutTeacher
		for _, participantID := range l.schedule.bannedIDs {
			l.bannedIDs[participantID], l.teacherBannedIDs[participantID] = true, true
		}
	}
}

// addSchedule implements the last sentence of rule 4.
func (m *lessonModel) addSchedule(schedule modelSchedule) *modelLesson {
	l := m.addLesson()
	if running := m.unscheduled; len(running.members) > 0 && m.isBeforeSchedules() && !schedule.precedes(running.beginTime) &&
		(!schedule.start.After(m.now) || schedule.start.Sub(running.beginTime) <= modelArrivalLead) {
		l, m.unscheduled = running, l
	}
	l.schedule = cmp.Or(l.formerSchedule, &modelSchedule{})
	m.editSchedule(l, schedule)
	return l
}

// editSchedule applies the restrictions that schedule adds.
func (m *lessonModel) editSchedule(l *modelLesson, schedule modelSchedule) {
	previous := l.schedule
	if l.schedule = &schedule; !l.isRunning {
		l.resetDecisions()
		return
	}
	l.Lobby, l.Locked = l.Lobby || schedule.Lobby && !previous.Lobby, l.Locked || schedule.Locked && !previous.Locked
	l.ChatDisabled = l.ChatDisabled || schedule.ChatDisabled && !previous.ChatDisabled
	l.needsTeacher = l.needsTeacher || !schedule.isOpenWithoutTeacher
	if schedule.MuteAll && !previous.MuteAll {
		m.applyAction(l, "mute_all", "")
	}
	for _, participantID := range schedule.bannedIDs {
		if !slices.Contains(previous.bannedIDs, participantID) {
			m.applyAction(l, "ban", participantID)
			l.teacherBannedIDs[participantID] = true
		}
	}
}

func (m *lessonModel) listScheduled() []*modelLesson {
	scheduled := slices.DeleteFunc(slices.Clone(m.lessons), func(l *modelLesson) bool { return l.schedule == nil || l.isRemoved })
	slices.SortFunc(scheduled, func(a, b *modelLesson) int { return a.schedule.start.Compare(b.schedule.start) })
	return scheduled
}

// precedes reports whether a class that began at beginTime is too late for s by rule 4.
func (s *modelSchedule) precedes(beginTime time.Time) bool {
	return !s.end.IsZero() && s.end.Sub(beginTime) <= min(modelHandoverLead, s.end.Sub(s.start)/2)
}

// isOver reports whether l is deleted and has ended or never started.
func (l *modelLesson) isOver() bool { return l.isRemoved || l.isDeleted && !l.isRunning }

func (m *lessonModel) isBeforeSchedules() bool {
	scheduled := slices.DeleteFunc(m.listScheduled(), func(l *modelLesson) bool { return l.schedule.precedes(m.unscheduled.beginTime) })
	return len(scheduled) == 0 || m.now.Before(scheduled[0].schedule.start.Add(-modelArrivalLead))
}

// findOpenLesson implements rules 3 and 4.
func (m *lessonModel) findOpenLesson() *modelLesson {
	scheduled := m.listScheduled()
	if len(scheduled) == 0 || len(m.unscheduled.members) > 0 && m.isBeforeSchedules() {
		return m.unscheduled
	}
	for index, l := range scheduled[:len(scheduled)-1] {
		start, end, nextStart := l.schedule.start, l.schedule.end, scheduled[index+1].schedule.start
		if end.IsZero() {
			end = slices.MinFunc([]time.Time{start.Add(modelDefaultDuration), nextStart.Add(-modelArrivalLead)}, time.Time.Compare)
		}
		if m.now.Sub(start) < nextStart.Sub(m.now) || m.now.Before(end) && m.now.Before(nextStart.Add(-modelHandoverLead)) {
			return l
		}
	}
	return scheduled[len(scheduled)-1]
}

func (l *modelLesson) hasTeacher() bool {
	for _, member := range l.members {
		if member.isTeacher {
			return true
		}
	}
	return false
}

// mustWait implements rules 5, 7 and 9, the lobby setting and the lock.
func (m *lessonModel) mustWait(s *modelSession) bool {
	l := s.lesson
	if l.isOver() {
		return true
	}
	if s.isTeacher || l.admittedIDs[s.participantID] {
		return false
	}
	return l.Lobby || l.Locked || (s.hasLobbyClaim || l.isEnded || l.needsTeacher) && !l.hasTeacher() || !s.hasLessonClaim && l != m.findOpenLesson()
}

// joinLesson implements rules 2, 3 and 7. named is the lesson of the link or the request, or nil.
func (m *lessonModel) joinLesson(s *modelSession, named *modelLesson) {
	l := named
	needsOtherLesson := s.isTeacher && !s.hasLessonClaim && s.rejoinLabel == ""
	if l == nil || l.isRemoved && !s.hasLessonClaim || l.isOver() && needsOtherLesson {
		l = m.findOpenLesson()
	}
	if l.isOver() && needsOtherLesson {
		l = m.unscheduled
	}
	previous := cmp.Or(l.members[s.participantID], l.lobby[s.participantID])
	switch s.lesson = l; {
	case l.isOver() && (s.hasLessonClaim || s.rejoinLabel != ""), s.rejoinLabel != "" && (s.rejoinLabel != l.label || l.schedule == nil && !l.isRunning):
		s.status = "meeting_ended"
	case l.bannedIDs[s.participantID]:
		s.status = "banned"
	case l.returnRefusals[s] != "":
		s.status = l.returnRefusals[s]
	case l.Locked && !l.isEnded && !s.isTeacher && !l.admittedIDs[s.participantID] && previous == nil:
		s.status = "locked"
	default:
		m.endSession(previous, "replaced")
		if s.status, l.lobby[s.participantID] = "waiting", s; !m.mustWait(s) {
			m.addMember(s)
		}
	}
}

func (m *lessonModel) addMember(s *modelSession) {
	l := s.lesson
	if !l.isRunning && l.schedule == nil {
		l.label, l.beginTime = fmt.Sprint("unscheduled-", len(m.beginnings)), m.now
		m.beginnings = append(m.beginnings, modelBeginning{l.label, m.now})
	}
	delete(l.lobby, s.participantID)
	delete(l.teacherBannedIDs, s.participantID)
	l.members[s.participantID], l.admittedIDs[s.participantID], l.isRunning, l.isEnded = s, true, true, false
	s.status, s.lessonLabel, s.hasMicrophone = "joined", l.label, s.canSpeak()
	m.attendance = append(m.attendance, s)
}

func (s *modelSession) canSpeak() bool {
	return s.isTeacher || !s.lesson.MuteAll && !s.lesson.mutedIDs[s.participantID]
}

func (s *modelSession) isActive() bool { return s.status == "joined" || s.status == "waiting" }

// endSession accepts a nil s.
func (m *lessonModel) endSession(s *modelSession, reason string) {
	if s == nil {
		return
	}
	if s.status == "joined" {
		s.lesson.emptyTime = m.now
	}
	delete(s.lesson.members, s.participantID)
	delete(s.lesson.lobby, s.participantID)
	s.status, s.lesson.lastUseTime, s.lesson.seenIDs[s.participantID] = reason, m.now, true
}

// applyAction performs a teacher's action. participantID is a student's.
func (m *lessonModel) applyAction(l *modelLesson, action, participantID string) {
	switch action {
	case "admit":
		l.admittedIDs[participantID] = true
	case "admit_all":
		maps.Copy(l.admittedIDs, l.listedIDs)
	case "remove":
		m.evictParticipant(l, participantID, "removed")
	case "ban":
		m.evictParticipant(l, participantID, "banned")
		l.bannedIDs[participantID] = true
	case "unban":
		if delete(l.bannedIDs, participantID); l.seenIDs[participantID] {
			delete(l.teacherBannedIDs, participantID)
		}
	case "mute":
		l.mutedIDs[participantID] = true
	case "reset_permission":
		delete(l.mutedIDs, participantID)
	case "mute_all", "unmute_all":
		l.MuteAll = action == "mute_all"
	case "lock", "unlock":
		l.Locked = action == "lock"
	case "enable_lobby", "disable_lobby":
		l.Lobby = action == "enable_lobby"
	case "disable_chat", "enable_chat":
		l.ChatDisabled = action == "disable_chat"
	case "end":
		for _, s := range slices.AppendSeq(slices.Collect(maps.Values(l.members)), maps.Values(l.lobby)) {
			m.endSession(s, "meeting_ended")
		}
		for s, status := range l.returnRefusals {
			l.returnRefusals[s] = cmp.Or(status, "meeting_ended")
		}
		l.endLesson(true)
	}
	for _, member := range l.members {
		member.hasMicrophone = member.hasMicrophone && member.canSpeak()
	}
}

func (m *lessonModel) evictParticipant(l *modelLesson, participantID, reason string) {
	m.endSession(cmp.Or(l.members[participantID], l.lobby[participantID]), reason)
	delete(l.admittedIDs, participantID)
	delete(l.listedIDs, participantID)
	for s := range l.returnRefusals {
		if s.participantID == participantID {
			l.returnRefusals[s] = "removed"
		}
	}
}

func (l *modelLesson) endLesson(needsTeacher bool) {
	l.isRunning, l.isEnded, l.hasEverEnded = false, needsTeacher, true
	l.resetDecisions()
}

// hasDecisions counts a restriction of the policy, and also its lifting.
func (l *modelLesson) hasDecisions() bool {
	schedule := cmp.Or(l.schedule, l.formerSchedule)
	hasPolicy := schedule != nil && !l.isRemoved && (schedule.modelSettings != modelSettings{} || len(schedule.bannedIDs) > 0)
	return hasPolicy || len(l.chat)+len(l.bannedIDs)+len(l.teacherBannedIDs)+len(l.mutedIDs) > 0 || l.modelSettings != modelSettings{}
}

// applyTimeouts implements rules 8 and 9.
func (m *lessonModel) applyTimeouts(l *modelLesson) {
	if len(l.members)+len(l.lobby) > 0 {
		l.lastUseTime = m.now
	}
	if !l.isOver() {
		l.lastStartableTime = m.now
	}
	l.isEnded = l.isEnded && m.now.Sub(l.lastUseTime) < modelEmptyTimeout
	if m.now.Sub(l.lastUseTime) >= modelEmptyTimeout && !l.isRunning {
		clear(l.returnRefusals)
	}
	if len(l.members) > 0 {
		return
	}
	if !l.isRemoved && (l.isDeleted && !m.isKeptAfterDeletion(l) || m.isExpired(l)) {
		m.removeSchedule(l)
	}
	endTime := l.emptyTime.Add(modelEmptyTimeout)
	if !l.hasDecisions() {
		endTime = l.emptyTime.Add(modelShortEmptyTimeout)
	} else if l.schedule != nil && !l.isRemoved && l.schedule.start.After(l.emptyTime) {
		endTime = l.schedule.start.Add(modelEmptyTimeout)
	}
	if l.isRunning && !m.now.Before(endTime) {
		l.endLesson(len(l.lobby) > 0 && (l.Lobby || l.Locked))
	}
}

// isKeptAfterDeletion applies to a lesson without members.
func (m *lessonModel) isKeptAfterDeletion(l *modelLesson) bool {
	hasOtherClass := slices.ContainsFunc(m.lessons, func(other *modelLesson) bool { return len(other.members) > 0 })
	return l.hadStarted && (l.isRunning || l.isEnded || len(l.lobby) > 0) && l.beginTime.IsZero() && !hasOtherClass && !m.hasStoredSchedule()
}

func (m *lessonModel) hasStoredSchedule() bool {
	return slices.ContainsFunc(m.listScheduled(), func(l *modelLesson) bool { return !l.isDeleted })
}

func (m *lessonModel) removeSchedule(l *modelLesson) {
	if l.isDeleted && !l.beginTime.IsZero() {
		// A lesson that began unscheduled is so again.
		l.formerSchedule, l.schedule, l.isDeleted, m.unscheduled = l.schedule, nil, false, l
	} else {
		l.isRemoved, l.deletionTime, l.needsTeacher = true, m.now, true
	}
	if !l.isRunning {
		l.resetDecisions()
	}
}

func (m *lessonModel) isExpired(l *modelLesson) bool {
	return l.schedule != nil && !l.isRunning && len(l.lobby) == 0 && m.now.Sub(l.schedule.start) > 2*time.Hour && m.now.Sub(l.schedule.end) > time.Hour
}

// reviewLobby implements rules 5 and 6, and reports whether a session has left the lobby.
func (m *lessonModel) reviewLobby(l *modelLesson) bool {
	previousCount := len(l.lobby)
	for _, s := range l.lobby {
		switch open := m.findOpenLesson(); {
		case l.bannedIDs[s.participantID]:
			m.endSession(s, "banned")
		case s.hasLessonClaim && l.schedule == nil && !l.isRunning:
			m.endSession(s, "meeting_ended")
		case !m.mustWait(s):
			m.addMember(s)
		case !s.hasLessonClaim && !l.hasTeacher() && l != open && (open.schedule != nil || len(open.members) > 0):
			if m.endSession(s, "meeting_ended"); s.rejoinLabel == "" {
				l.returnRefusals[s] = ""
				m.joinLesson(s, nil)
			}
		case s.hasLessonClaim && l.isOver() && m.now.Sub(l.lastStartableTime) > modelDeletionTimeout:
			m.endSession(s, "meeting_ended")
		}
	}
	return len(l.lobby) < previousCount
}

// advanceTo applies the rules at m.now, and then once per second until now.
func (m *lessonModel) advanceTo(now time.Time) {
	for {
		for _, l := range m.lessons {
			m.applyTimeouts(l)
		}
		switch {
		case slices.ContainsFunc(m.lessons, m.reviewLobby):
		case m.now.Before(now):
			m.now = m.now.Add(min(time.Second, now.Sub(m.now)))
		default:
			return
		}
	}
}
