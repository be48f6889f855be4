package roster

import "github.com/galewood-learning/galemeet/api/signaling"

var errStaleChange = &signaling.Error{Code: signaling.CodeForbidden, Message: "a teacher turned this source off, or lowered this hand, after change.roster_version"}

// StopVersions dates the last moderations that turned something off. A client whose roster version is lower
// has not seen that moderation, and may not undo it. Each value is the commit's ExpectedVersion plus 1,
// which is known before the commit.
type StopVersions struct {
	Microphone, Camera, Screen, Hand uint64
	// Session is the last removal or ban, or in the head the last signaling.ActionEnd.
	Session uint64
}

// recordStops follows an applied moderation. It also covers participants who are absent or have the source off,
// because their clients may be about to restore it.
func (d *draft) recordStops(moderate *signaling.Moderate) {
	version, stops := d.roster.version+1, &d.head.Stops
	if moderate.ParticipantID != "" {
		stops = &d.editRecord(moderate.ParticipantID).Stops
	}
	switch moderate.Action {
	case signaling.ActionMute, signaling.ActionMuteAll:
		stops.Microphone, stops.Screen = version, version
	case signaling.ActionStopVideo:
		stops.Camera, stops.Screen = version, version
	case signaling.ActionDisableCameras:
		stops.Camera = version
	case signaling.ActionDisableScreens:
		stops.Screen = version
	case signaling.ActionLowerHand, signaling.ActionAllowToSpeak:
		stops.Hand = version
	case signaling.ActionRemove, signaling.ActionBan:
		stops.Session, d.editRecord(moderate.ParticipantID).JoinFence = version, JoinFence{UnixMs: d.unixMs, IsRemoval: true}
	case signaling.ActionEnd:
		stops.Session, d.head.CloseUnixMs = version, d.unixMs
	case signaling.ActionStopAllAudio:
		stops.Microphone = version
	case signaling.ActionStopAudio:
		stops.Microphone = version
		fallthrough
	case signaling.ActionResetPermission:
		member, settings := &d.findRecord(moderate.ParticipantID).Member, d.head.Settings
		if !member.CanSpeak(settings) {
			stops.Microphone, stops.Screen = version, version
		}
		if !member.CanUseCamera(settings) {
			stops.Camera = version
		}
	default:
	}
}

// getStops combines a participant's stops with the meeting's, which do not apply to a teacher.
func (h *Head) getStops(participant *Participant, role signaling.Role) StopVersions {
	stops := participant.Stops
	if shared := &h.Stops; role != signaling.RoleTeacher {
		stops.Microphone, stops.Camera, stops.Screen = max(stops.Microphone, shared.Microphone), max(stops.Camera, shared.Camera), max(stops.Screen, shared.Screen)
	}
	return stops
}

// restrictState turns off the sources that were stopped after seenVersion.
func (s StopVersions) restrictState(state signaling.MemberState, seenVersion uint64) signaling.MemberState {
	return signaling.MemberState{
		Microphone: state.Microphone && s.Microphone <= seenVersion,
		Camera:     state.Camera && s.Camera <= seenVersion,
		Screen:     state.Screen && s.Screen <= seenVersion,
	}
}

// isStaleChange reports whether change would undo a moderation that its client had not seen.
func (d *draft) isStaleChange(participant *Participant, change *signaling.Change) bool {
	isOn := func(field *bool) bool { return field != nil && *field }
	started := signaling.MemberState{Microphone: isOn(change.Microphone), Camera: isOn(change.Camera), Screen: isOn(change.Screen)}
	stops, seenVersion := d.head.getStops(participant, participant.Role), change.RosterVersion
	return seenVersion != 0 && (stops.restrictState(started, seenVersion) != started || isOn(change.Hand) && stops.Hand > seenVersion)
}

// findLatestSession returns the current session, else the last one that ended, else nil. p may be nil.
func (p *Participant) findLatestSession() *Session {
	switch {
	case p.IsMember():
		return &p.Session
	case p == nil || len(p.EndedSessions) == 0:
		return nil
	}
	return &p.EndedSessions[len(p.EndedSessions)-1]
}

// getSeenVersion returns the roster version that the client of an automatic rejoin had. Without
// Join.RosterVersion, only the acknowledgement of the latest session's last request is evidence.
func (j *Join) getSeenVersion(latest *Session) uint64 {
	if j.RosterVersion == 0 && latest != nil {
		return latest.LastRequestVersion
	}
	return j.RosterVersion
}

// findRenewedSession returns the latest session that sessionID renews, unless its client has left it, or nil. p may be nil.
func (p *Participant) findRenewedSession(sessionID string) *Session {
	if p == nil {
		return nil
	}
	if p.IsMember() && signaling.IsRenewalOf(sessionID, p.Session.ID) {
		return &p.Session
	}
	for index := len(p.EndedSessions) - 1; index >= 0; index-- {
		if ended := &p.EndedSessions[index]; ended.EndReason != ReasonLeft && signaling.IsRenewalOf(sessionID, ended.ID) {
			return ended
		}
	}
	return nil
}

// continueSession returns the automatic rejoin that j is if it renews a session whose acknowledgement was lost. renewed may be nil.
func (j *Join) continueSession(renewed *Session) *Join {
	if renewed == nil || j.LessonID != 0 {
		return j
	}
	rejoin := *j
	rejoin.LessonID, rejoin.RosterVersion = renewed.LessonID, renewed.LastRequestVersion
	return &rejoin
}

// isLessonEnded reports whether the lesson that the token or an automatic rejoin names has ended, or is not this one. participant may be nil.
func (d *draft) isLessonEnded(participant *Participant, join *Join) bool {
	isOtherLesson := func(lessonID int64) bool {
		return lessonID != 0 && lessonID != d.head.Lesson.ID && lessonID != d.roster.schedule.lessonID
	}
	// A scheduled lesson keeps its ID when a teacher restarts it.
	return isOtherLesson(join.TokenLessonID) || isOtherLesson(join.LessonID) && !d.continuesLostLesson(join) ||
		join.LessonID != 0 && d.roster.schedule.lessonID != 0 && d.head.Stops.Session > join.getSeenVersion(participant.findLatestSession())
}

// checkRejoin refuses an automatic rejoin that would undo a removal or displace a later session. participant may be nil.
func (d *draft) checkRejoin(participant *Participant, sessionID string, join *Join) *signaling.Error {
	if join.LessonID == 0 || participant == nil {
		return nil
	}
	latest := participant.findLatestSession()
	switch {
	case participant.Stops.Session > join.getSeenVersion(latest):
		return ReasonRemoved.ToError()
	case latest != nil && !signaling.IsRenewalOf(sessionID, latest.ID) && d.isLaterSession(participant, latest, join.RosterVersion):
		return ReasonReplaced.ToError()
	}
	return nil
}

// isLaterSession reports whether latest started after the session of a client that had seenVersion, which may be zero.
func (d *draft) isLaterSession(participant *Participant, latest *Session, seenVersion uint64) bool {
	switch {
	case latest.JoinVersion == 0:
		// This draft has added it.
		return true
	case seenVersion == 0:
		return latest.EndReason != ReasonExpired
	case seenVersion>>generationShift != latest.JoinVersion>>generationShift:
		// A restore of the store renumbers the versions, and can revive an earlier session, which has no connection.
		_, isDisconnected := d.roster.presence.disconnectTimes[participant.ID]
		isLaterRevision := latest.JoinVersion > seenVersion && getRevision(latest.JoinVersion) > getRevision(seenVersion)
		return isLaterRevision || participant.IsMember() && !isDisconnected
	}
	return latest.JoinVersion > seenVersion
}

// getInitialState returns the sources of a join. If the client repeats them from its memory, it omits those that were stopped since.
func (d *draft) getInitialState(participant *Participant, sessionID string, join *Join) signaling.MemberState {
	latest := participant.findLatestSession()
	if join.LessonID == 0 && (latest == nil || !signaling.IsRenewalOf(sessionID, latest.ID)) {
		return join.Member.MemberState
	}
	state := d.head.getStops(participant, join.Member.Role).restrictState(join.Member.MemberState, join.getSeenVersion(latest))
	if join.Room != signaling.MainRoom && join.Room != participant.Room {
		// The end of an empty lesson and a restore of the store close the rooms without a stop.
		state.Microphone, state.Screen = false, false
	}
	return state
}

// restrictsRejoin reports whether participant's session has expired with a stop that its client may not have seen.
func (r *Roster) restrictsRejoin(participant *Participant) bool {
	stops := r.head.getStops(participant, participant.Role)
	latest := participant.findLatestSession()
	return latest != nil && latest.EndReason == ReasonExpired && max(stops.Microphone, stops.Camera, stops.Screen, stops.Session) > latest.LastRequestVersion
}

// ToError returns what the client of an ended session is told. It includes the outcome of a request whose answer was lost.
func (s *Session) ToError() *signaling.Error {
	err := s.EndReason.ToError()
	err.LastRequest = &signaling.AppliedRequest{RequestID: s.LastRequestID, RosterVersion: s.LastRequestVersion}
	return err
}
