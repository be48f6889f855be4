package meeting

import (
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// capacityRefusal is the global leader's latest refusal of a newcomer to the meeting. Until it expires, it also answers the
// retries of other students, without a call to a forwarder or the leader (journal/refused-joins.md). The zero value has none.
type capacityRefusal struct {
	err        *signaling.Error
	expiryTime time.Duration
}

// recordCapacityRefusal notes that the admission of the join of client has failed with err.
func (m *Meeting) recordCapacityRefusal(client *Client, err *signaling.Error) {
	// Only the leader's refusal has a retry interval at this point.
	if err.Code != signaling.CodeOverloaded || err.RetryAfterMs == 0 || client.session.isCommitted {
		return
	}
	// The interval grows while the overload lasts. Expiring before it ends, the refusal never answers
	// the retry of client, so the leader sees the demand at least once per interval.
	m.capacityRefusal = capacityRefusal{err, m.now + time.Duration(err.RetryAfterMs)*time.Millisecond/2}
	client.wasRefusedForCapacity = true
}

// findCapacityRefusal returns the refusal that answers the join of a new session of client, or nil if the forwarders must decide.
func (m *Meeting) findCapacityRefusal(client *Client) *signaling.Error {
	if client.wasRefusedForCapacity && client.claims.Role == signaling.RoleStudent && m.now < m.capacityRefusal.expiryTime {
		return m.capacityRefusal.err
	}
	return nil
}

// needsOnlyCapacity reports whether the known roster and schedule would admit the new session of client, without a wait or a redirect.
func (m *Meeting) needsOnlyCapacity(client *Client) bool {
	join := m.describeJoin(&session{key: sessionKey{client.origin.ParticipantID, client.origin.SessionID}, client: client})
	return !m.isMisrouted(client) && m.roster.CheckJoin(m.services.System.ReadWallClock(), client.origin, join) == nil
}

// clearCapacityRefusal follows each sign that capacity may have returned.
func (m *Meeting) clearCapacityRefusal() { m.capacityRefusal = capacityRefusal{} }
