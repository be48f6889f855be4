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
	// silences has, for some of them, the time for which their connection had been silent.
	silences map[string]time.Duration
	// expiredIDs is sorted, and is a subset of the keys of disconnectTimes.
	expiredIDs []string
	// confirmedIDs is sorted. Their timeouts had passed before the last applied commit began, so the store was available for all of that time.
	confirmedIDs []string
}

func newPresence() presence {
	return presence{sequences: map[string]uint32{}, disconnectTimes: map[string]time.Duration{}, silences: map[string]time.Duration{}}
}

// Connect makes origin the member's connection, unless the session is not committed, has a newer one,
// or expires in a commit that may still apply. From then on, requests of older connections are refused.
func (r *Roster) Connect(origin Origin) *signaling.Error {
	if !r.FindParticipant(origin.ParticipantID).HasSession(origin.SessionID) {
		return ReasonExpired.ToError()
	}
	if origin.ConnectionSequence < r.presence.sequences[origin.ParticipantID] {
		return errOlderConnection
	}
	if r.pending != nil && containsSorted(r.pending.expiringIDs, origin.ParticipantID) {
		return errUnavailable
	}
	r.presence.sequences[origin.ParticipantID], r.isRevived = origin.ConnectionSequence, false
	r.presence.stopTimer(origin.ParticipantID)
	return nil
}

// Disconnect starts the member's timeout, if origin is its connection.
func (r *Roster) Disconnect(now time.Duration, origin Origin) {
	if _, isDisconnected := r.presence.disconnectTimes[origin.ParticipantID]; r.isCurrentConnection(origin) && !isDisconnected {
		r.presence.disconnectTimes[origin.ParticipantID] = now
	}
}

// ListDisconnected returns, in any order, the members who have had no connection since latestStart or before.
func (r *Roster) ListDisconnected(latestStart time.Duration) (members []*Participant) {
	for participantID, disconnectTime := range r.presence.disconnectTimes {
		if disconnectTime <= latestStart {
			members = append(members, r.FindParticipant(participantID))
		}
	}
	return members
}

// ReportSilence precedes Disconnect. If the member then expires, its attendance ends earlier by silence.
func (r *Roster) ReportSilence(origin Origin, silence time.Duration) {
	if r.isCurrentConnection(origin) {
		r.presence.silences[origin.ParticipantID] = silence
	}
}

func (r *Roster) isCurrentConnection(origin Origin) bool {
	return r.FindParticipant(origin.ParticipantID).HasSession(origin.SessionID) && r.presence.sequences[origin.ParticipantID] == origin.ConnectionSequence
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
	delete(p.silences, participantID)
	p.expiredIDs = deleteSorted(p.expiredIDs, participantID)
}

func deleteSorted(participantIDs []string, participantID string) []string {
	if index, isFound := slices.BinarySearch(participantIDs, participantID); isFound {
		return slices.Delete(participantIDs, index, index+1)
	}
	return participantIDs
}

func containsSorted(participantIDs []string, participantID string) bool {
	_, isFound := slices.BinarySearch(participantIDs, participantID)
	return isFound
}

// expireMembers ends the sessions in confirmedIDs, and leaves the other expired ones for pending to confirm. A commit
// cannot be withdrawn, and the owner notices an outage of the store late, so it checks the store before it writes an expiry.
func (d *draft) expireMembers(pending *pendingCommit) {
	p := &d.roster.presence
	for _, participantID := range p.expiredIDs {
		if len(d.edited) < maxBatchRecordCount && containsSorted(p.confirmedIDs, participantID) {
			eventIndex := len(d.events)
			d.endSession(d.editRecord(participantID), ReasonExpired)
			if len(d.events) > eventIndex {
				d.events[eventIndex].UnixMs -= p.silences[participantID].Milliseconds()
			}
			pending.expiringIDs = append(pending.expiringIDs, participantID)
		} else {
			pending.unconfirmedIDs = append(pending.unconfirmedIDs, participantID)
		}
	}
	p.confirmedIDs = nil
}

// listExpiredIDs returns the sorted keys of disconnectTimes whose timeout started at latestStart or before.
func listExpiredIDs(disconnectTimes map[string]time.Duration, latestStart, availableSince time.Duration) (expiredIDs []string) {
	for participantID, disconnectTime := range disconnectTimes {
		if max(disconnectTime, availableSince) <= latestStart {
			expiredIDs = append(expiredIDs, participantID)
		}
	}
	slices.Sort(expiredIDs)
	return expiredIDs
}
