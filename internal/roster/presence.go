package roster

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// presence tracks the members' connections. It is not durable, so that a member can
// resume while the store is unavailable.
type presence struct {
	// sequences has each member's highest connection sequence.
	sequences map[string]uint32
	// disconnectTimes has the members without a connection.
	disconnectTimes map[string]time.Duration
	// expiredIDs is sorted, and is a subset of the keys of disconnectTimes.
	expiredIDs []string
}

func newPresence() presence {
	return presence{sequences: map[string]uint32{}, disconnectTimes: map[string]time.Duration{}}
}

// Connect makes origin the member's connection, unless the session is not committed
// or has a newer one. From then on, requests of older connections are refused.
func (r *Roster) Connect(origin Origin) *signaling.Error {
	if !r.FindParticipant(origin.ParticipantID).HasSession(origin.SessionID) {
		return ReasonExpired.ToError()
	}
	if origin.ConnectionSequence < r.presence.sequences[origin.ParticipantID] {
		return errOlderConnection
	}
	r.presence.sequences[origin.ParticipantID] = origin.ConnectionSequence
	r.presence.stopTimer(origin.ParticipantID)
	return nil
}

// Disconnect starts the member's timeout, if origin is its connection.
func (r *Roster) Disconnect(now time.Duration, origin Origin) {
	isCurrent := r.FindParticipant(origin.ParticipantID).HasSession(origin.SessionID) &&
		r.presence.sequences[origin.ParticipantID] == origin.ConnectionSequence
	if _, isDisconnected := r.presence.disconnectTimes[origin.ParticipantID]; isCurrent && !isDisconnected {
		r.presence.disconnectTimes[origin.ParticipantID] = now
	}
}

func (p *presence) addMember(now time.Duration, participantID string, connectionSequence uint32) {
	p.stopTimer(participantID)
	p.sequences[participantID] = connectionSequence
	p.disconnectTimes[participantID] = now
}

func (p *presence) removeMember(participantID string) {
	p.stopTimer(participantID)
	delete(p.sequences, participantID)
}

func (p *presence) stopTimer(participantID string) {
	delete(p.disconnectTimes, participantID)
	if index, isExpired := slices.BinarySearch(p.expiredIDs, participantID); isExpired {
		p.expiredIDs = slices.Delete(p.expiredIDs, index, index+1)
	}
}

// selectExpired lists the members whose timeout started at latestStart or before.
func (p *presence) selectExpired(latestStart, availableSince time.Duration) {
	p.expiredIDs = p.expiredIDs[:0]
	for participantID, disconnectTime := range p.disconnectTimes {
		if max(disconnectTime, availableSince) <= latestStart {
			p.expiredIDs = append(p.expiredIDs, participantID)
		}
	}
	slices.Sort(p.expiredIDs)
}
