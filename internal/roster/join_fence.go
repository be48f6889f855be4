package roster

import "github.com/galewood-learning/galemeet/api/signaling"

// JoinFence refuses the participant's joins that were requested before UnixMs. A client that was never answered has
// no roster version, and the roster may have no record of its join, so only the wall clock can order them.
type JoinFence struct {
	// UnixMs is the time of the last removal if IsRemoval, and otherwise the highest Join.RequestUnixMs.
	UnixMs    int64
	IsRemoval bool
}

// isNewRequest reports whether join is a person's action of which the record has no trace. Versions order all other joins. p may be nil.
func (p *Participant) isNewRequest(sessionID string, join *Join) bool {
	return join.LessonID == 0 && !p.hasLobbyEntry(sessionID) && p.findRenewedSession(sessionID) == nil
}

// advanceJoinFence takes an edited participant, before join enters the lobby or the lesson.
func (p *Participant) advanceJoinFence(sessionID string, join *Join) {
	if join.RequestUnixMs > p.JoinFence.UnixMs && p.isNewRequest(sessionID, join) {
		p.JoinFence = JoinFence{UnixMs: join.RequestUnixMs}
	}
}

// checkJoinFences refuses a join whose request precedes an end, a removal or another request of participant, which may be nil.
func (d *draft) checkJoinFences(participant *Participant, sessionID string, join *Join) *signaling.Error {
	// A time in the future comes from a clock that was set back since, and would refuse every join.
	isAfterRequest := func(unixMs int64) bool { return join.RequestUnixMs < unixMs && unixMs <= d.unixMs }
	switch {
	case !join.HasAge || !participant.isNewRequest(sessionID, join):
	case participant != nil && isAfterRequest(participant.JoinFence.UnixMs):
		if participant.JoinFence.IsRemoval {
			return ReasonRemoved.ToError()
		}
		return ReasonReplaced.ToError()
	case isAfterRequest(d.head.CloseUnixMs):
		return ReasonMeetingEnded.ToError()
	}
	return nil
}
