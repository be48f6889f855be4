package roster

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// maxWaitCount is how many waits of a participant a delayed signaling.ActionAdmitAll recognizes.
const maxWaitCount = 4

// LobbyEntry is a participant's part of the stored lobby.
type LobbyEntry struct {
	// SessionID is that of the last join that had to wait. It is empty if there is none, or if that join has entered.
	SessionID string
	// Version dates that join, like the fields of StopVersions. A later removal or end refuses its repetitions.
	Version uint64
	// IsRejoin is set if that join had a Join.LessonID.
	IsRejoin bool
	// Waits has the latest ones, oldest first. Records share the array, so a change copies it.
	Waits []Wait
}

// Wait is the roster versions that list a participant in the lobby: from StartVersion to below EndVersion.
// EndVersion is zero until the participant is admitted, is removed or departs. Head.Stops.Session ends all earlier waits.
type Wait struct {
	StartVersion, EndVersion uint64
}

// lobbyIndex has the participants whose committed wait is open.
type lobbyIndex struct {
	// waitingIDs has the Wait.StartVersion of each.
	waitingIDs map[string]uint64
	// disconnectTimes has those without a connection. Like presence, it is not durable.
	disconnectTimes map[string]time.Duration
	// expiredIDs has those whose member timeout had passed at the last Tick.
	expiredIDs []string
}

// isWaiting reports whether participant, which may be nil, has an open wait.
func (h *Head) isWaiting(participant *Participant) bool {
	if participant == nil || len(participant.LobbyEntry.Waits) == 0 {
		return false
	}
	wait := participant.LobbyEntry.getLastWait()
	return wait.EndVersion == 0 && wait.StartVersion > h.Stops.Session
}

func (e *LobbyEntry) getLastWait() *Wait { return &e.Waits[len(e.Waits)-1] }

// hasLobbyEntry reports whether sessionID continues the join of the LobbyEntry. p may be nil.
func (p *Participant) hasLobbyEntry(sessionID string) bool {
	if p == nil || p.LobbyEntry.SessionID == "" {
		return false
	}
	return sessionID == p.LobbyEntry.SessionID || signaling.IsRenewalOf(sessionID, p.LobbyEntry.SessionID)
}

// IsWaiting reports whether the committed lobby has the join of origin.
func (r *Roster) IsWaiting(origin Origin) bool {
	participant := r.FindParticipant(origin.ParticipantID)
	return participant.hasLobbyEntry(origin.SessionID) && r.head.isWaiting(participant)
}

// GetWaitingCount returns the size of the committed lobby.
func (r *Roster) GetWaitingCount() int { return len(r.lobby.waitingIDs) }

// GetLobby returns the committed lobby. Its order is that of arrival, and of the IDs within one commit.
func (r *Roster) GetLobby() *signaling.Lobby {
	type arrival struct {
		startVersion  uint64
		participantID string
	}
	arrivals := make([]arrival, 0, r.GetWaitingCount())
	for participantID, startVersion := range r.lobby.waitingIDs {
		arrivals = append(arrivals, arrival{startVersion, participantID})
	}
	slices.SortFunc(arrivals, func(a, b arrival) int {
		return cmp.Or(cmp.Compare(a.startVersion, b.startVersion), cmp.Compare(a.participantID, b.participantID))
	})
	lobby := &signaling.Lobby{Count: len(arrivals), Version: r.version}
	for _, listed := range arrivals[:min(len(arrivals), signaling.MaxListedLobbyCount)] {
		lobby.Participants = append(lobby.Participants, signaling.LobbyParticipant{ID: listed.participantID, Name: r.FindParticipant(listed.participantID).Name})
	}
	return lobby
}

// ConnectWaiting stops the timeout of a participant in the lobby.
func (r *Roster) ConnectWaiting(participantID string) {
	delete(r.lobby.disconnectTimes, participantID)
	r.lobby.expiredIDs = deleteSorted(r.lobby.expiredIDs, participantID)
}

// DisconnectWaiting starts the timeout after which a participant without a connection departs from the lobby.
func (r *Roster) DisconnectWaiting(now time.Duration, participantID string) {
	if r.lobby.waitingIDs[participantID] != 0 {
		r.lobby.disconnectTimes[participantID] = now
	}
}

// indexWait updates lobbyIndex from the committed record of participantID, and reports whether the lobby may have changed.
func (r *Roster) indexWait(now time.Duration, participantID string) bool {
	participant, wasWaiting := r.FindParticipant(participantID), r.lobby.waitingIDs[participantID] != 0
	if !r.head.isWaiting(participant) {
		if wasWaiting {
			delete(r.lobby.waitingIDs, participantID)
			r.ConnectWaiting(participantID)
		}
		return wasWaiting
	}
	if r.lobby.waitingIDs[participantID] = participant.LobbyEntry.getLastWait().StartVersion; !wasWaiting {
		r.DisconnectWaiting(now, participantID)
	}
	return true
}

// enterLobby stores the join of request as waiting, and returns its Outcome.Err.
func (d *draft) enterLobby(request *Request) *signaling.Error {
	participant := d.findRecord(request.ParticipantID)
	isWaiting, isRepeated := d.head.isWaiting(participant), participant.hasLobbyEntry(request.SessionID)
	switch {
	case isWaiting && isRepeated && participant.Name == request.Join.Member.Name:
		return ErrWaiting
	case !isWaiting && d.waitingCount >= signaling.MaxMeetingSize:
		return errLobbyFull
	}
	participant = d.editRecord(request.ParticipantID)
	participant.advanceJoinFence(request.SessionID, request.Join)
	entry := &participant.LobbyEntry
	if !isRepeated {
		entry.SessionID, entry.Version, entry.IsRejoin = request.SessionID, d.roster.version+1, request.Join.LessonID != 0
	}
	if !isWaiting {
		entry.Waits = append(slices.Clone(entry.Waits[max(0, len(entry.Waits)-maxWaitCount+1):]), Wait{StartVersion: d.roster.version + 1})
		d.waitingCount++
	}
	// A member is admitted, so participant is none.
	participant.Name, participant.Role = request.Join.Member.Name, request.Join.Member.Role
	return ErrWaiting
}

// endWait takes participantID out of the lobby, if it is there.
func (d *draft) endWait(participantID string) {
	if d.head.isWaiting(d.findRecord(participantID)) {
		entry := &d.editRecord(participantID).LobbyEntry
		entry.Waits = slices.Clone(entry.Waits)
		entry.getLastWait().EndVersion = d.roster.version + 1
		d.waitingCount--
	}
}

func (d *draft) expireWaits() {
	for _, participantID := range d.roster.lobby.expiredIDs {
		if len(d.edited) < maxBatchRecordCount {
			d.endWait(participantID)
		}
	}
}

// checkLobbyEntry returns the error with which the LobbyEntry of participant, which may be nil, refuses a join.
func (d *draft) checkLobbyEntry(participant *Participant, sessionID string, join *Join) *signaling.Error {
	if !participant.hasLobbyEntry(sessionID) {
		if join.LessonID != 0 && d.head.isWaiting(participant) && !participant.LobbyEntry.IsRejoin {
			// An automatic rejoin does not displace a join that the participant has made since.
			return ReasonReplaced.ToError()
		}
		return nil
	}
	startVersion, latest := participant.LobbyEntry.Version, participant.findLatestSession()
	switch {
	case participant.Stops.Session >= startVersion:
		return ReasonRemoved.ToError()
	case d.head.Stops.Session >= startVersion:
		return ReasonMeetingEnded.ToError()
	case latest != nil && (latest.JoinVersion == 0 || latest.JoinVersion >= startVersion):
		return ReasonReplaced.ToError()
	}
	return nil
}

func (d *draft) admitParticipant(participantID string) {
	d.editRecord(participantID).IsAdmitted = true
	d.endWait(participantID)
}

// admitAll admits the participants whom the lobby listed at lobbyVersion, except those who were removed since.
// If they exceed the draft, it leaves the rest to the next commits.
func (d *draft) admitAll(lobbyVersion uint64) {
	wasListed := func(wait Wait) bool {
		return d.head.Stops.Session < wait.StartVersion && wait.StartVersion <= lobbyVersion && (wait.EndVersion == 0 || lobbyVersion < wait.EndVersion)
	}
	d.head.AdmitAllVersion = 0
	for committed := range d.roster.listRecords() {
		participant := d.findRecord(committed.ID)
		if participant.IsAdmitted || participant.Stops.Session > lobbyVersion || !slices.ContainsFunc(participant.LobbyEntry.Waits, wasListed) {
			continue
		}
		if d.isFull() {
			d.head.AdmitAllVersion = lobbyVersion
			return
		}
		d.admitParticipant(participant.ID)
	}
}
