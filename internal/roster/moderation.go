package roster

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// absenceActorID is the Event.ActorID of actions that Settings.TeacherAbsence causes.
const absenceActorID = "policy/teacher_absence"

// participantActions edit the record of Moderate.ParticipantID, who need not be a member.
var participantActions = map[signaling.Action]func(*draft, *Participant, *Request){
	signaling.ActionAdmit: func(d *draft, p *Participant, _ *Request) { d.admitParticipant(p.ID) },
	signaling.ActionMute: func(_ *draft, p *Participant, r *Request) {
		p.setPermission(signaling.PermissionMuted, r.getAuthority())
	},
	signaling.ActionAllowToSpeak: func(_ *draft, p *Participant, r *Request) {
		p.setPermission(signaling.PermissionSpeak, r.getAuthority())
		p.HandOrder = 0
	},
	signaling.ActionResetPermission: func(_ *draft, p *Participant, r *Request) { p.setPermission("", r.getAuthority()) },
	signaling.ActionStopAudio:       func(_ *draft, p *Participant, _ *Request) { revokeSpeakPermission(&p.Member); p.Microphone = false },
	signaling.ActionStopVideo:       func(_ *draft, p *Participant, _ *Request) { p.Camera, p.Screen = false, false },
	signaling.ActionLowerHand:       func(_ *draft, p *Participant, _ *Request) { p.HandOrder = 0 },
	signaling.ActionSpotlight:       func(_ *draft, p *Participant, _ *Request) { p.Spotlighted = true },
	signaling.ActionUnspotlight:     func(_ *draft, p *Participant, _ *Request) { p.Spotlighted = false },
	signaling.ActionAllowCaptions:   func(_ *draft, p *Participant, _ *Request) { p.Captioner = true },
	signaling.ActionRevokeCaptions:  func(_ *draft, p *Participant, _ *Request) { p.Captioner = false },
	signaling.ActionRemove:          func(d *draft, p *Participant, _ *Request) { d.evictParticipant(p, ReasonRemoved) },
	signaling.ActionMoveToRoom:      func(d *draft, p *Participant, r *Request) { d.moveByAction(p, uint8(r.Moderate.Room)) },
	signaling.ActionBan: func(d *draft, p *Participant, r *Request) {
		d.evictParticipant(p, ReasonBanned)
		p.imposeRestriction(RestrictionBan, r.getAuthority())
	},
	signaling.ActionUnban: func(_ *draft, p *Participant, r *Request) {
		p.liftRestriction(RestrictionBan, r.getAuthority())
		p.liftRestriction(RestrictionEarlyJoin, r.getAuthority())
	},
}

// actionsOnTeachers are those that a teacher may apply to a teacher.
var actionsOnTeachers = []signaling.Action{signaling.ActionLowerHand, signaling.ActionSpotlight, signaling.ActionUnspotlight}

var (
	errTargetIsTeacher = &signaling.Error{Code: signaling.CodeForbidden, Message: "a teacher cannot moderate a teacher"}
	errTargetIsMuted   = &signaling.Error{Code: signaling.CodeForbidden, Message: "participant_id has the permission muted; send reset_permission before allow_to_speak"}
)

// targetsTeacher reports whether r is a member's request and target, which may be nil, is a teacher.
func (r *Request) targetsTeacher(target *Participant) bool {
	return r.ParticipantID != "" && target != nil && target.Role == signaling.RoleTeacher
}

var meetingActions = map[signaling.Action]func(*draft, *Request){
	signaling.ActionAdmitAll:          func(d *draft, r *Request) { d.admitAll(min(r.LobbyVersion, d.roster.version)) },
	signaling.ActionMuteAll:           func(d *draft, _ *Request) { d.head.Settings.MuteAll = true; d.stopAllAudio() },
	signaling.ActionStopAllAudio:      func(d *draft, _ *Request) { d.stopAllAudio() },
	signaling.ActionEnd:               func(d *draft, _ *Request) { d.closeLesson(); d.head.IsEnded, d.waitingCount = true, 0 },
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
	signaling.ActionStartRecording:    (*draft).startRecording,
	signaling.ActionPauseRecording:    (*draft).pauseRecording,
	signaling.ActionStopRecording:     (*draft).stopRecording,
	signaling.ActionSetTeacherAbsence: func(d *draft, r *Request) { d.head.Settings.TeacherAbsence = r.Moderate.Policy },
	signaling.ActionOpenRooms:         (*draft).openRooms,
	signaling.ActionCloseRooms:        (*draft).closeRooms,
	signaling.ActionSetRoomTimer:      (*draft).setRoomTimer,
	signaling.ActionOpenPoll:          (*draft).openPoll,
	signaling.ActionClosePoll:         (*draft).closePoll,

	signaling.ActionEnableAutomaticCaptions:  func(d *draft, _ *Request) { d.head.Settings.AutomaticCaptions = true },
	signaling.ActionDisableAutomaticCaptions: func(d *draft, _ *Request) { d.head.Settings.AutomaticCaptions = false },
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
	case moderate.Scope != "" && moderate.Action != signaling.ActionStartRecording:
		return fmt.Errorf("action %q takes no scope", moderate.Action)
	}
	if err := cmp.Or(validateRoomParameters(moderate), validatePollParameters(moderate), moderate.Scope.Validate("scope")); err != nil || moderate.Action != signaling.ActionSetTeacherAbsence {
		return err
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
	if request.targetsTeacher(target) && !slices.Contains(actionsOnTeachers, moderate.Action) {
		return errTargetIsTeacher
	}
	if moderate.Action == signaling.ActionBan && d.roster.banCount >= signaling.MaxMeetingSize {
		return &signaling.Error{Code: signaling.CodeInvalidRequest, Message: fmt.Sprintf("the lesson has reached its limit of %d bans", signaling.MaxMeetingSize)}
	}
	if moderate.Action == signaling.ActionMute && !target.IsMember() && d.roster.muteCount >= signaling.MaxMeetingSize {
		return &signaling.Error{Code: signaling.CodeInvalidRequest, Message: fmt.Sprintf("participant_id is no member, and the lesson has reached its limit of %d mutes", signaling.MaxMeetingSize)}
	}
	if moderate.Action == signaling.ActionAllowToSpeak && target != nil && target.Permission == signaling.PermissionMuted {
		return errTargetIsMuted
	}
	if moderate.Action == signaling.ActionSpotlight {
		return d.checkSpotlight(target)
	}
	if moderate.Action == signaling.ActionOpenPoll {
		return d.checkOpenPoll()
	}
	return cmp.Or(d.checkRoomAction(request, target), d.checkRecordingAction(request))
}

func (d *draft) checkSpotlight(target *Participant) *signaling.Error {
	if !target.IsMember() {
		return &signaling.Error{Code: signaling.CodeInvalidRequest, Message: "action spotlight requires the participant_id of a member"}
	}
	others := slices.DeleteFunc(d.listMembers(), func(p *Participant) bool { return !p.Spotlighted || p.ID == target.ID })
	if len(others) >= signaling.MaxSpotlightCount {
		return &signaling.Error{Code: signaling.CodeInvalidRequest, Message: fmt.Sprintf("the spotlight has reached its limit of %d members; unspotlight one first", signaling.MaxSpotlightCount)}
	}
	return nil
}

func (d *draft) applyModeration(request *Request, actorID string) *signaling.Error {
	if err := d.checkModeration(request); err != nil {
		return err
	}
	moderate := request.Moderate
	event := Event{Kind: EventModerated, UnixMs: d.unixMs, LessonID: d.getLessonID(), ParticipantID: moderate.ParticipantID, Detail: string(moderate.Action), ActorID: actorID}
	if moderate.Action == signaling.ActionSetTeacherAbsence {
		event.Detail += ":" + string(moderate.Policy)
	}
	if moderate.Scope != "" {
		event.Detail += ":" + string(moderate.Scope)
	}
	d.events = append(d.events, event)
	if applyAction := participantActions[moderate.Action]; applyAction != nil {
		participant := d.editRecord(moderate.ParticipantID)
		applyAction(d, participant, request)
		participant.MemberState = restrictState(&participant.Member, d.head.Settings)
	} else {
		meetingActions[moderate.Action](d, request)
	}
	d.recordStops(moderate)
	return nil
}

// stopAllAudio writes no further record of an absent participant: editRecord revokes the permission of a record that predates it.
func (d *draft) stopAllAudio() {
	// Versions do not order the actions of one batch.
	for _, participant := range d.edited {
		revokeSpeakPermission(&participant.Member)
	}
	d.restrictMembers(true)
}

func revokeSpeakPermission(member *signaling.Member) {
	if member.Permission == signaling.PermissionSpeak {
		member.Permission, member.AskedToSpeak = "", false
	}
}

// evictParticipant ends the session of an edited participant, who must then pass the lobby and the lock again.
func (d *draft) evictParticipant(participant *Participant, reason EndReason) {
	d.endWait(participant.ID)
	d.endSession(participant, reason)
	participant.IsAdmitted = false
}

// restrictMembers turns off the sources that the settings deny. With stopsAudio, it also performs signaling.ActionStopAllAudio.
// It writes only the records that it changes, which are few in a large meeting.
func (d *draft) restrictMembers(stopsAudio bool) {
	continuation := continueRestriction
	if stopsAudio {
		continuation = continueMuteAll
	}
	for _, participant := range d.listMembers() {
		member := participant.Member
		if stopsAudio {
			revokeSpeakPermission(&member)
			member.Microphone = member.Microphone && participant.isTeacher()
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
	switch d.head.Settings.TeacherAbsence {
	case signaling.AbsenceMute:
		d.applyAbsenceAction(signaling.ActionMuteAll)
	case signaling.AbsenceEnd:
		d.applyAbsenceAction(signaling.ActionEnd)
	default:
	}
}

func (d *draft) applyAbsenceAction(action signaling.Action) {
	// A meeting action without parameters cannot be refused.
	_ = d.applyModeration(&Request{Moderate: &signaling.Moderate{Action: action}}, absenceActorID)
}
