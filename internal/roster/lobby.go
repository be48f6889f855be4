package roster

import (
	"cmp"
	"slices"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// LobbyEntry is a participant's last join that had to wait. It is stored, so that a removal or the end
// of the lesson also refuses a join that had no connection at that time.
type LobbyEntry struct {
	// SessionID is empty if there is no such join, or if it has entered.
	SessionID string
	// Version dates the start of the wait, like the fields of StopVersions.
	Version uint64
	// ScheduleStartUnixMs, unless it is zero, is the start of the schedule that required a teacher at that time.
	ScheduleStartUnixMs int64
}

// isWaitingForTeacher reports whether the join of e still waits for a teacher, although current is nil or open without one.
// Its schedule may have been deleted only to be added with another start.
func (d *draft) isWaitingForTeacher(e LobbyEntry, current *schedule) bool {
	if e.ScheduleStartUnixMs == 0 || current == nil {
		return e.ScheduleStartUnixMs != 0
	}
	mayBeMoved := d.roster.lessonInput.findSchedule(e.ScheduleStartUnixMs) == nil
	isAboutToStart := (!mayBeMoved || current.startUnixMs >= e.ScheduleStartUnixMs-earlyArrivalMs) && d.unixMs >= current.startUnixMs-earlyArrivalMs
	return current.startUnixMs != e.ScheduleStartUnixMs && !isAboutToStart
}

// hasLobbyEntry reports whether sessionID continues the stored wait. p may be nil.
func (p *Participant) hasLobbyEntry(sessionID string) bool {
	if p == nil || p.LobbyEntry.SessionID == "" {
		return false
	}
	return sessionID == p.LobbyEntry.SessionID || signaling.IsRenewalOf(sessionID, p.LobbyEntry.SessionID)
}

// HasLobbyEntry reports whether the wait of origin's join is committed.
func (r *Roster) HasLobbyEntry(origin Origin) bool {
	return r.FindParticipant(origin.ParticipantID).hasLobbyEntry(origin.SessionID)
}

// ListWaitingIDs returns the participants with a stored wait that no decision has ended. Some may have left the lobby.
func (r *Roster) ListWaitingIDs() (participantIDs []string) {
	for participantID, element := range r.records {
		if p := element.Value.(*Participant); p.LobbyEntry.SessionID != "" && !p.IsAdmitted && r.head.checkLobbyEntry(p) == nil {
			participantIDs = append(participantIDs, participantID)
		}
	}
	return participantIDs
}

func isAdmission(request *Request) bool {
	return request.Moderate != nil && (request.Moderate.Action == signaling.ActionAdmit || request.Moderate.Action == signaling.ActionAdmitAll)
}

func (r *Roster) hasUncommittedAdmission() bool {
	return len(r.unadmittedIDs) > 0 || slices.ContainsFunc(r.queue, func(queued queuedRequest) bool { return isAdmission(queued.request) }) ||
		r.pending != nil && slices.ContainsFunc(r.pending.outcomes, func(outcome Outcome) bool { return isAdmission(outcome.Request) })
}

func (d *draft) addLobbyEntry(request *Request) {
	if d.findRecord(request.ParticipantID).hasLobbyEntry(request.SessionID) {
		return
	}
	participant := d.editRecord(request.ParticipantID)
	participant.LobbyEntry = LobbyEntry{SessionID: request.SessionID, Version: d.roster.version + 1}
	match := d.matchSchedules()
	if s := cmp.Or(match.next, match.own, d.roster.lessonInput.schedule); s.needsTeacher() {
		participant.LobbyEntry.ScheduleStartUnixMs = s.startUnixMs
	}
	if !participant.IsMember() {
		participant.Role = request.Join.Member.Role
	}
}

// checkLobbyEntry returns the error that has ended the stored wait of participant, or nil.
func (h *Head) checkLobbyEntry(participant *Participant) *signaling.Error {
	startVersion, latest := participant.LobbyEntry.Version, participant.findLatestSession()
	switch {
	case startVersion == 0:
	case participant.Stops.Session >= startVersion:
		return ReasonRemoved.ToError()
	case h.Stops.Session >= startVersion:
		return ReasonMeetingEnded.ToError()
	case latest != nil && (latest.JoinVersion == 0 || latest.JoinVersion >= startVersion):
		return ReasonReplaced.ToError()
	}
	return nil
}

// admitAll omits the joins that were refused after the caller listed them.
func (d *draft) admitAll(request *Request) {
	for index, participantID := range request.LobbyIDs {
		if d.isFull() {
			d.unadmittedIDs = request.LobbyIDs[index:]
			return
		}
		if participant := d.findRecord(participantID); participant == nil || d.head.checkLobbyEntry(participant) == nil {
			d.editRecord(participantID).IsAdmitted = true
		}
	}
}

// HasJoinRefusals reports whether the end of a lesson, a removal or a stopped source must still reach a client without a connection.
func (r *Roster) HasJoinRefusals() bool {
	if r.head.ClosedLessonID != 0 || r.head.Stops.Session != 0 {
		return true
	}
	for _, element := range r.records {
		if participant := element.Value.(*Participant); participant.LobbyEntry.Version != 0 && participant.Stops.Session != 0 || r.restrictsRejoin(participant) {
			return true
		}
	}
	return false
}
