package meeting

import (
	"maps"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
)

// sessionStatus is one of these constants, or the error code that ended the session or refused its join.
type sessionStatus = signaling.ErrorCode

const (
	statusAbsent  sessionStatus = "absent"
	statusPending sessionStatus = "pending"
	statusWaiting sessionStatus = "waiting"
	statusJoined  sessionStatus = "joined"
)

var absencePoliciesByStrictness = []signaling.AbsencePolicy{"", signaling.AbsenceMute, signaling.AbsenceEnd}

type modelSchedule struct {
	startTime time.Time
	policy    signaling.LessonPolicy
}

// modelLesson is the state that the next lesson does not inherit.
type modelLesson struct {
	// hasReachedStart is set by a move after the scheduled start.
	hasReachedStart bool

	isRunning, hadTeacher, hasOnlyPreviousTeachers bool
	// needsTeacher is set if any version of the lesson's schedule lacked open_without_teacher.
	needsTeacher           bool
	id                     int64
	schedule               *modelSchedule
	settings               signaling.Settings
	admittedIDs, bannedIDs map[string]bool
	permissions            map[string]signaling.Permission
	chat                   []string
	emptySince             time.Time
	// evictedID is the only student or viewer, from its removal or ban until one joins. evictionStatus is its status.
	evictedID      string
	evictionStatus sessionStatus
	// teacherIDs have been members. previousBannedIDs are refused until the scheduled start.
	teacherIDs, previousBannedIDs map[string]bool
	// policyBannedIDs are those of bannedIDs whom neither a teacher nor the API has banned.
	policyBannedIDs map[string]bool
}

// meetingModel is a sequential specification of docs/lessons.md and docs/protocol.md. It calls no product logic.
type meetingModel struct {
	modelLesson
	// previousTeacherIDs taught the last lesson of an earlier period. It is nil if the meeting has forgotten them.
	previousTeacherIDs map[string]bool
	// hasClosedLesson is set from the end action of a running lesson until the meeting is deleted.
	hasClosedLesson bool
	// wasEnded is set from an end until a lesson starts, or the meeting is deleted.
	wasEnded bool
	// hasExpiredLobby is set from the timeout of a lesson whose lobby has a waiting client until the next lesson starts.
	hasExpiredLobby bool
	// endedSchedule is that of the last lesson that was ended, or nil.
	endedSchedule *modelSchedule
	// isNearestImminent is set during the 15 minutes before the start of the next period.
	isNearestImminent bool
	// nearest is the schedule to which a new lesson is bound, or nil.
	nearest  *modelSchedule
	members  map[string]*signaling.Member
	statuses map[string]sessionStatus
}

func (m *meetingModel) resetLesson() {
	switch {
	case !m.isRunning || m.isProvisional():
	case m.schedule != nil && time.Now().Before(m.schedule.startTime):
		if m.hadTeacher {
			m.previousTeacherIDs = nil
		}
	default:
		m.previousTeacherIDs = m.teacherIDs
	}
	m.modelLesson = modelLesson{teacherIDs: map[string]bool{}, admittedIDs: map[string]bool{}, bannedIDs: map[string]bool{}, permissions: map[string]signaling.Permission{}}
	m.policyBannedIDs = map[string]bool{}
}

// startLesson keeps the decisions that were made since the end of the previous lesson.
func (m *meetingModel) startLesson() {
	previous := m.modelLesson
	m.resetLesson()
	maps.Copy(m.bannedIDs, previous.bannedIDs)
	maps.Copy(m.admittedIDs, previous.admittedIDs)
	m.previousBannedIDs, m.settings = previous.previousBannedIDs, previous.settings
	m.isRunning, m.schedule, m.hasExpiredLobby = true, m.nearest, false
	if m.schedule != nil {
		m.applyPolicyEdit(signaling.LessonPolicy{})
	}
	maps.Copy(m.permissions, previous.permissions)
}

// startNextPeriod applies the start time of m.nearest.
func (m *meetingModel) startNextPeriod() {
	m.isNearestImminent = false
	if m.isRunning && m.schedule != m.nearest {
		m.replaceLesson()
	}
}

func (m *meetingModel) isNextImminent() bool {
	return m.isNearestImminent && m.isRunning && m.schedule != m.nearest
}

func (m *meetingModel) countStudents() (studentCount int) {
	for _, member := range m.members {
		if member.Role != signaling.RoleTeacher {
			studentCount++
		}
	}
	return studentCount
}

// replaceFinishedLesson precedes an event that belongs to the next lesson if the students have gone.
func (m *meetingModel) replaceFinishedLesson() {
	if m.isNextImminent() && m.countStudents() == 0 && m.evictedID == "" {
		m.replaceLesson()
	}
}

// prepareDecision precedes moderate, or a chat message if that is zero.
func (m *meetingModel) prepareDecision(moderate signaling.Moderate) {
	action, admitsNewcomer := moderate.Action, false
	for id, status := range m.statuses {
		isTarget := action == signaling.ActionAdmit && id == moderate.ParticipantID || action == signaling.ActionAdmitAll && status == statusWaiting
		admitsNewcomer = admitsNewcomer || isTarget && id != m.evictedID && !m.admittedIDs[id] && !m.bannedIDs[id]
	}
	if action != signaling.ActionEnd && m.isNextImminent() && m.countStudents() == 0 && (m.evictedID == "" || m.evictionStatus == signaling.CodeRemoved || admitsNewcomer) {
		m.replaceLesson()
	}
}

// prepareJoin starts the next lesson early if claims are those of a newcomer who has come for it.
func (m *meetingModel) prepareJoin(claims auth.Claims) {
	if m.isJoinForNextLesson(claims) && m.findNextRefusal(claims) == "" {
		m.replaceLesson()
	}
}

func (m *meetingModel) isJoinForNextLesson(claims auth.Claims) bool {
	id, isTeacher := claims.ParticipantID, claims.Role == signaling.RoleTeacher
	switch {
	case !m.isNextImminent() || (m.admittedIDs[id] && !m.bannedIDs[id]):
		return false
	case m.evictedID == "":
		return m.countStudents() == 0
	case m.evictedID == id || m.bannedIDs[id]:
		return false
	}
	return len(m.members) == 0 && (isTeacher || m.nearest.policy.OpenWithoutTeacher) ||
		len(m.members) > 0 && !isTeacher && m.evictionStatus == signaling.CodeRemoved ||
		!isTeacher && m.nearest.policy.OpenWithoutTeacher && !m.settings.Locked && !m.settings.Lobby
}

// findNextRefusal returns the status with which the next lesson's policy refuses claims, or "".
func (m *meetingModel) findNextRefusal(claims auth.Claims) sessionStatus {
	switch {
	case slices.Contains(m.nearest.policy.BannedIDs, claims.ParticipantID):
		return signaling.CodeBanned
	case m.nearest.policy.Locked && claims.Role != signaling.RoleTeacher:
		return signaling.CodeLocked
	}
	return ""
}

func (m *meetingModel) endStudentSessions() {
	for id, member := range m.members {
		if member.Role != signaling.RoleTeacher {
			delete(m.members, id)
			m.statuses[id] = signaling.CodeSessionEnded
		}
	}
}

func (m *meetingModel) replaceLesson() {
	m.endStudentSessions()
	previous := m.modelLesson
	if m.resetLesson(); len(m.members) > 0 {
		m.startLesson()
		if m.isNearestImminent && previous.evictedID != "" && previous.evictionStatus == signaling.CodeBanned {
			m.previousBannedIDs = previous.bannedIDs
		}
		for id := range m.members {
			m.hadTeacher, m.hasOnlyPreviousTeachers, m.admittedIDs[id], m.teacherIDs[id] = true, true, true, true
		}
	}
}

// applyPolicyEdit adds the restrictions that the lesson's schedule has and previous lacks.
func (m *meetingModel) applyPolicyEdit(previous signaling.LessonPolicy) {
	policy, previousStatuses := m.schedule.policy, maps.Clone(m.statuses)
	m.needsTeacher = m.needsTeacher || !policy.OpenWithoutTeacher
	for action, isAdded := range map[signaling.Action]bool{
		signaling.ActionMuteAll:        policy.MuteAll && !previous.MuteAll,
		signaling.ActionLock:           policy.Locked && !previous.Locked,
		signaling.ActionEnableLobby:    policy.Lobby && !previous.Lobby,
		signaling.ActionDisableChat:    policy.ChatDisabled && !previous.ChatDisabled,
		signaling.ActionDisableCameras: policy.CamerasDisabled && !previous.CamerasDisabled,
		signaling.ActionDisableScreens: policy.ScreensDisabled && !previous.ScreensDisabled,
	} {
		if isAdded {
			m.applyModeration(signaling.Moderate{Action: action})
		}
	}
	for _, id := range policy.BannedIDs {
		if !slices.Contains(previous.BannedIDs, id) {
			hasOtherBan := m.bannedIDs[id] && !m.policyBannedIDs[id]
			m.applyModeration(signaling.Moderate{Action: signaling.ActionBan, ParticipantID: id})
			m.policyBannedIDs[id] = !hasOtherBan
		}
	}
	getStrictness := func(s signaling.Settings) int { return slices.Index(absencePoliciesByStrictness, s.TeacherAbsence) }
	if policy.TeacherAbsence != previous.TeacherAbsence && getStrictness(policy.Settings) > max(0, getStrictness(m.settings)) {
		m.applyModeration(signaling.Moderate{Action: signaling.ActionSetTeacherAbsence, Policy: policy.TeacherAbsence})
	}
	for id, status := range previousStatuses {
		if !m.isRunning && status == statusWaiting && m.statuses[id] == signaling.CodeBanned {
			// The edit has ended the wait, and also the lesson, so the ban no longer holds.
			m.statuses[id] = signaling.CodeRemoved
		}
	}
}

func (m *meetingModel) hasTeacher() bool {
	for _, member := range m.members {
		if member.Role == signaling.RoleTeacher {
			return true
		}
	}
	return false
}

// getEmptyTimeout returns the time without a member after which the lesson ends.
func (m *meetingModel) getEmptyTimeout() time.Duration {
	if m.settings == (signaling.Settings{}) && len(m.bannedIDs)+len(m.previousBannedIDs)+len(m.permissions)+len(m.chat) == 0 {
		return 10 * time.Second
	}
	return 10 * time.Minute
}

// hasDecisionsOfEarlyStart reports whether an empty meeting keeps the decisions of a lesson that began early, and that lesson
// unless it was ended. It does so until 10 minutes after the scheduled start.
func (m *meetingModel) hasDecisionsOfEarlyStart() bool {
	isEarly := !m.isRunning || m.hasOnlyPreviousTeachers && m.schedule == m.nearest
	if m.isRunning && !m.hadTeacher && m.previousTeacherIDs != nil && m.schedule != nil && m.schedule == m.nearest {
		leadTime := m.schedule.startTime.Sub(time.UnixMilli(m.id))
		isEarly = leadTime > 0 && leadTime <= 15*time.Minute
	}
	return isEarly && m.getEmptyTimeout() == 10*time.Minute && time.Since(m.nearest.startTime) < 10*time.Minute
}

// listJoinOutcomes returns the statuses that the documents allow for a new or waiting join with an unexpired token.
func (m *meetingModel) listJoinOutcomes(claims auth.Claims) []sessionStatus {
	if !m.isRunning {
		isNextOpen := m.endedSchedule != m.nearest && m.nearest.policy.OpenWithoutTeacher && time.Until(m.nearest.startTime) <= 15*time.Minute
		started := meetingModel{wasEnded: m.wasEnded && !isNextOpen, nearest: m.nearest, statuses: map[string]sessionStatus{}}
		started.modelLesson = m.modelLesson
		started.startLesson()
		started.statuses = m.statuses
		outcomes := started.listJoinOutcomes(claims)
		if m.statuses[claims.ParticipantID] == statusWaiting || (m.hasExpiredLobby && claims.Role != signaling.RoleTeacher) {
			outcomes = append(outcomes, statusWaiting)
		}
		return outcomes
	}
	id := claims.ParticipantID
	isWaiting := m.statuses[id] == statusWaiting
	mustWait := !m.hasTeacher() && (claims.Lobby || m.wasEnded || (m.needsTeacher && !m.hadTeacher))
	mayWait := mustWait || (!m.hasTeacher() && (m.needsTeacher || isWaiting))
	switch {
	case m.isJoinForNextLesson(claims) && m.findNextRefusal(claims) != "":
		return []sessionStatus{m.findNextRefusal(claims)}
	case m.bannedIDs[id] || m.previousBannedIDs[id] && m.isBeforeStart():
		return []sessionStatus{signaling.CodeBanned}
	case claims.Role != signaling.RoleTeacher && m.hadTeacher && !m.hasTeacher() && m.settings.TeacherAbsence == signaling.AbsenceEnd && (claims.Lobby || m.needsTeacher):
		return []sessionStatus{statusWaiting}
	case claims.Role == signaling.RoleTeacher || m.admittedIDs[id]:
		return []sessionStatus{statusJoined}
	case m.isNextImminent() && (m.settings.Locked || !m.nearest.policy.OpenWithoutTeacher):
		return []sessionStatus{statusWaiting}
	case m.settings.Locked && (isWaiting || mayWait):
		return []sessionStatus{signaling.CodeLocked, statusWaiting}
	case m.settings.Locked:
		return []sessionStatus{signaling.CodeLocked}
	case m.settings.Lobby || mustWait:
		return []sessionStatus{statusWaiting}
	case mayWait:
		return []sessionStatus{statusWaiting, statusJoined}
	}
	return []sessionStatus{statusJoined}
}

func (m *meetingModel) addMember(claims auth.Claims, state signaling.MemberState) {
	if !m.isRunning {
		m.startLesson()
	}
	id := claims.ParticipantID
	m.members[id], m.admittedIDs[id] = &signaling.Member{ID: id, Role: claims.Role, MemberState: state}, true
	if m.wasEnded = false; claims.Role == signaling.RoleTeacher {
		isEarly := m.hasOnlyPreviousTeachers || !m.hadTeacher && m.schedule != nil && m.isBeforeStart() && time.Until(m.schedule.startTime) <= 15*time.Minute
		if isEarly && m.isNearestImminent && m.previousTeacherIDs == nil && !m.hasClosedLesson {
			m.previousTeacherIDs = map[string]bool{id: true}
		}
		m.hadTeacher, m.teacherIDs[id], m.hasOnlyPreviousTeachers = true, true, isEarly && m.previousTeacherIDs[id]
	} else {
		m.evictedID = ""
	}
}

func (m *meetingModel) evictParticipant(id string, status sessionStatus) {
	isOnlyStudent := m.members[id] != nil && m.members[id].Role != signaling.RoleTeacher && m.countStudents() == 1
	if isOnlyStudent || (id == m.evictedID && status == signaling.CodeBanned) {
		m.evictedID, m.evictionStatus = id, status
	}
	delete(m.admittedIDs, id)
	m.endSession(id, status)
}

// endSession ends the session or the wait of participantID, if it has one.
func (m *meetingModel) endSession(participantID string, status sessionStatus) {
	if m.statuses[participantID] == statusJoined || m.statuses[participantID] == statusWaiting {
		m.statuses[participantID] = status
	}
	hadTeacher := m.hasTeacher()
	if delete(m.members, participantID); hadTeacher {
		m.applyAbsencePolicy()
	}
}

func (m *meetingModel) isProvisional() bool {
	return m.hasOnlyPreviousTeachers && m.isBeforeStart()
}

func (m *meetingModel) isBeforeStart() bool {
	return !m.hasReachedStart && time.Now().Before(m.schedule.startTime)
}

func (m *meetingModel) applyAbsencePolicy() {
	switch {
	case !m.hadTeacher || m.hasTeacher() || m.isProvisional() && m.countStudents() == 0:
	case m.settings.TeacherAbsence == signaling.AbsenceMute:
		m.applyModeration(signaling.Moderate{Action: signaling.ActionMuteAll})
	case m.settings.TeacherAbsence == signaling.AbsenceEnd && m.isProvisional():
		m.endStudentSessions()
	case m.settings.TeacherAbsence == signaling.AbsenceEnd:
		statuses, keepsLobby := maps.Clone(m.statuses), m.isNextImminent()
		m.applyModeration(signaling.Moderate{Action: signaling.ActionEnd})
		for id, status := range statuses {
			if keepsLobby && status == statusWaiting {
				m.statuses[id] = status
			}
		}
	}
}

// restrictSources returns state without the sources that member must not publish.
func (m *meetingModel) restrictSources(member *signaling.Member, state signaling.MemberState) signaling.MemberState {
	permission, isTeacher := m.permissions[member.ID], member.Role == signaling.RoleTeacher
	canPublish := member.Role != signaling.RoleViewer || permission == signaling.PermissionSpeak
	canSpeak := permission == signaling.PermissionSpeak || (permission == "" && canPublish && (isTeacher || !m.settings.MuteAll))
	return signaling.MemberState{
		Microphone: state.Microphone && canSpeak,
		Camera:     state.Camera && canPublish && (isTeacher || !m.settings.CamerasDisabled),
		Screen:     state.Screen && canSpeak && (isTeacher || !m.settings.ScreensDisabled),
	}
}

func (m *meetingModel) applyModeration(moderate signaling.Moderate) {
	id, action := moderate.ParticipantID, moderate.Action
	switch action {
	case signaling.ActionMute:
		m.permissions[id] = signaling.PermissionMuted
	case signaling.ActionAllowToSpeak:
		m.permissions[id] = signaling.PermissionSpeak
	case signaling.ActionResetPermission:
		delete(m.permissions, id)
	case signaling.ActionMuteAll, signaling.ActionUnmuteAll:
		m.settings.MuteAll = action == signaling.ActionMuteAll
		for id, permission := range m.permissions {
			if m.settings.MuteAll && permission == signaling.PermissionSpeak {
				delete(m.permissions, id)
			}
		}
	case signaling.ActionStopVideo:
		if member := m.members[id]; member != nil {
			member.Camera, member.Screen = false, false
		}
	case signaling.ActionDisableCameras, signaling.ActionEnableCameras:
		m.settings.CamerasDisabled = action == signaling.ActionDisableCameras
	case signaling.ActionDisableScreens, signaling.ActionEnableScreens:
		m.settings.ScreensDisabled = action == signaling.ActionDisableScreens
	case signaling.ActionDisableChat, signaling.ActionEnableChat:
		m.settings.ChatDisabled = action == signaling.ActionDisableChat
	case signaling.ActionEnableLobby, signaling.ActionDisableLobby:
		m.settings.Lobby = action == signaling.ActionEnableLobby
	case signaling.ActionLock, signaling.ActionUnlock:
		m.settings.Locked = action == signaling.ActionLock
	case signaling.ActionAdmit:
		m.admittedIDs[id] = true
	case signaling.ActionAdmitAll:
		for id, status := range m.statuses {
			m.admittedIDs[id] = m.admittedIDs[id] || status == statusWaiting
		}
	case signaling.ActionRemove:
		m.evictParticipant(id, signaling.CodeRemoved)
	case signaling.ActionBan:
		m.bannedIDs[id], m.policyBannedIDs[id] = true, false
		m.evictParticipant(id, signaling.CodeBanned)
	case signaling.ActionUnban:
		delete(m.bannedIDs, id)
		delete(m.previousBannedIDs, id)
	case signaling.ActionSetTeacherAbsence:
		if moderate.Policy != m.settings.TeacherAbsence {
			m.settings.TeacherAbsence = moderate.Policy
			m.applyAbsencePolicy()
		}
	case signaling.ActionEnd:
		m.wasEnded, m.endedSchedule, m.hasClosedLesson = true, m.schedule, m.hasClosedLesson || m.isRunning
		ended, isUnused := m.modelLesson, m.isProvisional() && m.countStudents() == 0
		if m.resetLesson(); isUnused || !ended.isRunning {
			m.bannedIDs, m.previousBannedIDs = ended.bannedIDs, ended.previousBannedIDs
		}
		if isUnused {
			m.endedSchedule = nil
			for _, id := range ended.schedule.policy.BannedIDs {
				if ended.policyBannedIDs[id] {
					delete(m.bannedIDs, id)
				}
			}
		}
		for id := range m.statuses {
			m.endSession(id, signaling.CodeMeetingEnded)
		}
	default:
		panic("the model lacks action " + action)
	}
}
