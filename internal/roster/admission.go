package roster

import (
	"slices"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// checkJoin returns nil if a new session may start, ErrWaiting if it must wait in the lobby, and otherwise its refusal.
func (d *draft) checkJoin(origin Origin, join *Join) *signaling.Error {
	participant := d.findRecord(origin.ParticipantID)
	if ended := participant.FindEndedSession(origin.SessionID); ended != nil {
		return ended.EndReason.ToError()
	}
	renewed := participant.findRenewedSession(origin.SessionID)
	join = join.continueSession(renewed)
	isWaiting := d.head.isWaiting(participant) && participant.hasLobbyEntry(origin.SessionID)
	switch {
	case !join.ExpiresAt.IsZero() && d.unixMs >= join.ExpiresAt.UnixMilli():
		return ErrTokenExpired
	case join.Member.Role == signaling.RoleRecorder:
		return d.checkRecorderJoin()
	case participant.hasRenewalOf(origin.SessionID):
		return ReasonReplaced.ToError()
	case renewed != nil && renewed.EndReason != "" && renewed.EndReason != ReasonExpired:
		return renewed.EndReason.ToError()
	case d.isLessonEnded(participant, join):
		return ReasonMeetingEnded.ToError()
	case d.isOver() && (join.Member.Role == signaling.RoleTeacher || (join.LessonID != 0 || join.TokenLessonID != 0) && !isWaiting):
		return ReasonMeetingEnded.ToError()
	case participant.isRestrictedAs(RestrictionBan, join.Member.Role), join.IsEarly && participant.isRestrictedAs(RestrictionEarlyJoin, join.Member.Role):
		return ReasonBanned.ToError()
	}
	if err := d.checkLobbyEntry(participant, origin.SessionID, join); err != nil {
		return err
	}
	if slices.Contains(d.getStartPolicy().BannedIDs, origin.ParticipantID) && !d.head.Lesson.hasAction(signaling.Moderate{Action: signaling.ActionBan, ParticipantID: origin.ParticipantID}) {
		return ReasonBanned.ToError()
	}
	if err := d.checkJoinFences(participant, origin.SessionID, join); err != nil {
		return err
	}
	if err := d.checkRejoin(participant, origin.SessionID, join); err != nil {
		return err
	}
	if !participant.IsMember() && d.memberCount >= d.roster.options.MaxMemberCount {
		return errFull
	}
	return d.checkAdmission(participant, join)
}

// checkAdmission applies the lesson's settings to a join that nothing else refuses. participant may be nil.
func (d *draft) checkAdmission(participant *Participant, join *Join) *signaling.Error {
	policy := d.getStartPolicy()
	isLocked := d.head.Settings.Locked || policy.Locked
	skipsLobby := join.SkipsLobby && (participant == nil || participant.Stops.Session == 0)
	needsTeacher := join.NeedsTeacher || d.head.Lesson.NeedsTeacher || d.roster.schedule.needsTeacher()
	switch {
	case join.Member.Role == signaling.RoleTeacher:
		return nil
	case d.head.IsEnded || d.isOver():
		return ErrWaiting
	case participant != nil && participant.IsAdmitted:
		return nil
	case isLocked && !d.head.isWaiting(participant):
		return errLocked
	case isLocked || (d.head.Settings.Lobby || policy.Lobby) && !skipsLobby || join.NeedsAdmission || needsTeacher && d.teacherCount == 0:
		return ErrWaiting
	}
	return nil
}
