package roster

import (
	"fmt"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// absenceActorID is the Event.ActorID of actions that Settings.TeacherAbsence causes.
const absenceActorID = "policy/teacher_absence"

// participantActions edit the record of Moderate.ParticipantID, who need not be a member.
var participantActions = map[signaling.Action]func(*draft, *Participant){
	signaling.ActionAdmit:           func(_ *draft, p *Participant) { p.IsAdmitted = true },
	signaling.ActionMute:            func(_ *draft, p *Participant) { p.Permission = signaling.PermissionMuted },
	signaling.ActionAllowToSpeak:    func(_ *draft, p *Participant) { p.Permission, p.HandOrder = signaling.PermissionSpeak, 0 },
	signaling.ActionResetPermission: func(_ *draft, p *Participant) { p.Permission = "" },
	signaling.ActionStopVideo:       func(_ *draft, p *Participant) { p.Camera, p.Screen = false, false },
	signaling.ActionLowerHand:       func(_ *draft, p *Participant) { p.HandOrder = 0 },
	signaling.ActionRemove:          func(d *draft, p *Participant) { d.evictParticipant(p, ReasonRemoved) },
	signaling.ActionBan:             (*draft).banParticipant,
	signaling.ActionUnban:           func(_ *draft, p *Participant) { p.IsBanned, p.HasPreviousBan = false, false },
}

var meetingActions = map[signaling.Action]func(*draft, *Request){
	signaling.ActionAdmitAll:          (*draft).admitAll,
	signaling.ActionMuteAll:           (*draft).muteAll,
	signaling.ActionEnd:               func(d *draft, _ *Request) { d.closeLesson(); d.head.IsEnded = true },
	signaling.ActionDisableCameras:    func(d *draft, _ *Request) { d.head.Settings.CamerasDisabled = true; d.restrictMembers(false) },
	signaling.ActionEnableCameras:     func(d *draft, _ *Request) { d.head.Settings.CamerasDisabled = false },
	signaling.ActionDisableScreens:    func(d *draft, _ *Request) { d.head.Settings.ScreensDisabled = true; d.restrictMembers(false) },
	signaling.ActionEnableScreens:     func(d *draft, _ *Request) { d.head.Settings.ScreensDisabled = false },
	signaling.ActionUnmuteAll:         func(d *draft, _ *Request) { d.head.Settings.MuteAll = false },
	signaling.ActionLock:              func(d *draft, _ *Request) { d.head.Settings.Locked = true },
	signaling.ActionUnlock:            func(d *draft, _ *Request) { d.head.Settings.Locked = false },
	signaling.ActionEnableLobby:       func(d *draft, _ *Request) { d.head.Settings.Lobby = true },
	signaling.ActionDisableLobby:      func(d *draft, _ *Request) { d.head.Settings.Lobby = false },
	signaling.ActionEnableChat:        func(d *draft, _ *Request) { d.head.Settings.ChatDisabled = false },
	signaling.ActionDisableChat:       func(d *draft, _ *Request) { d.head.Settings.ChatDisabled = true },
	signaling.ActionSetTeacherAbsence: func(d *draft, r *Request) { d.head.Settings.TeacherAbsence = r.Moderate.Policy },
}

// ValidateModeration checks what does not depend on the roster's content.
func ValidateModeration(moderate *signaling.Moderate) error {
	isParticipantAction := participantActions[moderate.Action] != nil
	switch {
	case !isParticipantAction && meetingActions[moderate.Action] == nil:
		return fmt.Errorf("action %.40q is unknown", moderate.Action)
	case isParticipantAction && moderate.ParticipantID == "":
		return fmt.Errorf("action %q requires participant_id", moderate.Action)
	case !isParticipantAction && moderate.ParticipantID != "":
		return fmt.Errorf("action %q takes no participant_id", moderate.Action)
	case moderate.Action != signaling.ActionSetTeacherAbsence:
		return nil
	}
	switch moderate.Policy {
	case signaling.AbsenceContinue, signaling.AbsenceMute, signaling.AbsenceEnd:
		return nil
	}
	return fmt.Errorf("policy is %.40q; expected continue, mute or end", moderate.Policy)
}

func (d *draft) checkModeration(request *Request) *signaling.Error {
	moderate := request.Moderate
	if err := ValidateModeration(moderate); err != nil {
		return &signaling.Error{Code: signaling.CodeInvalidRequest, Message: err.Error()}
	}
	target := d.findRecord(moderate.ParticipantID)
	if target != nil && target.Role == signaling.RoleTeacher && request.ParticipantID != "" && moderate.Action != signaling.ActionLowerHand {
		return &signaling.Error{Code: signaling.CodeForbidden, Message: "a teacher cannot moderate a teacher"}
	}
	if moderate.Action == signaling.ActionBan && d.roster.banCount >= signaling.MaxMeetingSize {
		return &signaling.Error{Code: signaling.CodeInvalidRequest, Message: fmt.Sprintf("the lesson has reached its limit of %d bans", signaling.MaxMeetingSize)}
	}
	if moderate.Action == signaling.ActionMute && !target.IsMember() && d.roster.muteCount >= signaling.MaxMeetingSize {
		return &signaling.Error{Code: signaling.CodeInvalidRequest, Message: fmt.Sprintf("participant_id is no member, and the lesson has reached its limit of %d mutes", signaling.MaxMeetingSize)}
	}
	return nil
}

func (d *draft) applyModeration(request *Request, actorID string) *signaling.Error {
	if err := d.checkModeration(request); err != nil {
		return err
	}
	moderate := request.Moderate
	event := Event{Kind: EventModerated, UnixMs: d.unixMs, LessonID: d.head.Lesson.ID, ParticipantID: moderate.ParticipantID, Detail: string(moderate.Action), ActorID: actorID}
	if moderate.Action == signaling.ActionSetTeacherAbsence {
		event.Detail += ":" + string(moderate.Policy)
	}
	d.events = append(d.events, event)
	if applyAction := participantActions[moderate.Action]; applyAction != nil {
		participant := d.editRecord(moderate.ParticipantID)
		participant.recordActor(moderate.Action, request.ParticipantID != "", actorID == scheduleActorID)
		applyAction(d, participant)
		participant.MemberState = restrictState(&participant.Member, d.head.Settings)
	} else {
		meetingActions[moderate.Action](d, request)
	}
	d.recordStops(moderate)
	return nil
}

// recordActor precedes action. The target's role may be unknown until it presents a token, so a ban or mute
// records whether only teachers have imposed or lifted it.
func (p *Participant) recordActor(action signaling.Action, isTeacher, isPolicy bool) {
	switch action {
	case signaling.ActionBan:
		p.IsBannedByTeacher = isTeacher && (p.IsBannedByTeacher || !p.IsBanned)
		p.IsBannedByPolicy = isPolicy && (p.IsBannedByPolicy || !p.IsBanned && !p.IsBannedAsTeacher)
	case signaling.ActionMute:
		p.IsMutedByTeacher = isTeacher && (p.IsMutedByTeacher || p.Permission != signaling.PermissionMuted)
	case signaling.ActionUnban:
		p.IsBannedAsTeacher = isTeacher && p.Role == "" && p.hasBanFor(signaling.RoleTeacher)
	case signaling.ActionAllowToSpeak, signaling.ActionResetPermission:
		p.IsMutedAsTeacher = isTeacher && p.Role == "" && (p.IsMutedAsTeacher || p.Permission == signaling.PermissionMuted && !p.IsMutedByTeacher)
	default:
	}
}

// hasBanFor reports whether a ban refuses the participant's token with role. p may be nil.
func (p *Participant) hasBanFor(role signaling.Role) bool {
	return p != nil && (p.IsBanned && p.isBanApplicable(role) || p.IsBannedAsTeacher && role == signaling.RoleTeacher)
}

func (p *Participant) isBanApplicable(role signaling.Role) bool {
	return role != signaling.RoleTeacher || !p.IsBannedByTeacher
}

// clearTeacherRestrictions undoes the bans, mutes and unmutes that teachers have applied to an edited participant.
func (p *Participant) clearTeacherRestrictions() {
	p.IsBanned = p.hasBanFor(signaling.RoleTeacher)
	if p.IsMutedAsTeacher {
		p.Permission, p.IsMutedByTeacher = signaling.PermissionMuted, false
	} else if p.Permission == signaling.PermissionMuted && p.IsMutedByTeacher {
		p.Permission = ""
	}
}

// hasUnlistedDecision reports whether p has a permission, a mute, or a ban that ListBans omits.
func (p *Participant) hasUnlistedDecision() bool {
	return p.Permission != "" || p.HasPreviousBan || p.IsBannedAsTeacher || p.IsMutedAsTeacher
}

// muteAll writes no further record of an absent participant: editRecord revokes the permission of a record that predates it.
func (d *draft) muteAll(*Request) {
	d.head.Settings.MuteAll = true
	// Versions do not order the actions of one batch.
	for _, participant := range d.edited {
		revokeSpeakPermission(&participant.Member)
	}
	d.restrictMembers(true)
}

func revokeSpeakPermission(member *signaling.Member) {
	if member.Permission == signaling.PermissionSpeak {
		member.Permission = ""
	}
}

// evictParticipant ends the session of an edited participant, who must then pass the lobby and the lock again.
func (d *draft) evictParticipant(participant *Participant, reason EndReason) {
	if participant.IsMember() && !participant.isTeacher() && d.countStudents() == 1 || reason == ReasonBanned && participant.ID == d.head.Lesson.LastEvictedID {
		d.head.Lesson.LastEviction, d.head.Lesson.LastEvictedID = reason, participant.ID
	}
	d.endSession(participant, reason)
	participant.IsAdmitted = false
}

// banParticipant keeps the name, for the teachers' list of bans.
func (d *draft) banParticipant(participant *Participant) {
	name := participant.Name
	d.evictParticipant(participant, ReasonBanned)
	participant.Name, participant.IsBanned = name, true
}

// HasBans reports whether the lesson has a banned participant.
func (r *Roster) HasBans() bool { return r.banCount > 0 }

// ListBans returns the lesson's banned participants, by ascending record version.
func (r *Roster) ListBans() *signaling.Bans {
	bans := &signaling.Bans{}
	for element := r.history.Front(); element != nil && len(bans.Participants) < r.banCount; element = element.Next() {
		if participant := element.Value.(*Participant); participant.IsBanned {
			bans.Participants = append(bans.Participants, signaling.LobbyParticipant{ID: participant.ID, Name: participant.Name})
		}
	}
	return bans
}

// restrictMembers turns off the sources that the settings deny. It writes only the records
// that it changes, which are few in a large meeting.
func (d *draft) restrictMembers(revokesSpeak bool) {
	continuation := continueRestriction
	if revokesSpeak {
		continuation = continueMuteAll
	}
	for _, participant := range d.listMembers() {
		member := participant.Member
		if revokesSpeak {
			revokeSpeakPermission(&member)
		}
		member.MemberState = restrictState(&member, d.head.Settings)
		if member != participant.Member && !d.continueIfFull(continuation) {
			d.editRecord(member.ID).Member = member
		}
	}
}

// applyAbsencePolicy runs after a batch, so that a teacher who replaces their session does not trigger it.
// The policy applies once per absence, and again if it changes during one.
func (d *draft) applyAbsencePolicy() {
	lesson, committed := &d.head.Lesson, &d.roster.head
	lesson.IsTeacherAbsent = lesson.ID != 0 && d.teacherCount == 0 && (lesson.IsTeacherAbsent || d.hasTeacherLeft)
	if !lesson.IsTeacherAbsent || !d.hasTeacherLeft && d.head.Settings.TeacherAbsence == committed.Settings.TeacherAbsence {
		return
	}
	switch policy, isProvisional := d.head.Settings.TeacherAbsence, lesson.isProvisional(d.unixMs); {
	case policy == signaling.AbsenceMute && (!isProvisional || d.countStudents() > 0):
		d.applyAbsenceAction(signaling.ActionMuteAll)
	case policy != signaling.AbsenceEnd:
	case isProvisional && d.suspendLesson():
	case d.matchSchedules().next != nil:
		// The lobby may have come for the next lesson, so this end must not refuse its entries.
		sessionStopVersion := d.head.Stops.Session
		d.applyAbsenceAction(signaling.ActionEnd)
		d.head.Stops.Session = sessionStopVersion
	default:
		d.applyAbsenceAction(signaling.ActionEnd)
	}
}

func (d *draft) applyAbsenceAction(action signaling.Action) {
	// A meeting action without parameters cannot be refused.
	_ = d.applyModeration(&Request{Moderate: &signaling.Moderate{Action: action}}, absenceActorID)
}

// suspendLesson ends the sessions of a provisional lesson and keeps its decisions. It returns false if they exceed one commit.
func (d *draft) suspendLesson() bool {
	for _, member := range d.listMembers() {
		if d.isFull() {
			return false
		}
		d.endSession(d.editRecord(member.ID), ReasonNextLesson)
	}
	return true
}

// isSuspended reports whether no teacher has joined since suspendLesson.
func (d *draft) isSuspended() bool {
	return d.head.Lesson.IsTeacherAbsent && d.teacherCount == 0 && d.head.Settings.TeacherAbsence == signaling.AbsenceEnd
}
