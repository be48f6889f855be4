package meeting

import (
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
)

// enforceRevocations closes the connections of revoked tokens, and ends their sessions.
func (m *Meeting) enforceRevocations() {
	if m.services.CheckRevocation == nil {
		return
	}
	refusals := map[*Client]*signaling.Error{}
	checkClient := func(client *Client) {
		if refusal := m.services.CheckRevocation(&client.claims); refusal != nil {
			refusals[client] = refusal
		}
	}
	for client := range m.unjoined {
		checkClient(client)
	}
	for _, s := range m.sessions.byKey {
		// A session that has not resumed at this owner cannot do so with a revoked token, and expires.
		if s.lastClient != nil {
			checkClient(s.lastClient)
		}
	}
	for client, refusal := range sortClients(refusals) {
		m.closeClient(client, refusal)
		if s := m.sessions.byKey[sessionKey{client.origin.ParticipantID, client.origin.SessionID}]; s != nil && s.lastClient == client {
			// The next tick repeats a failed request.
			_ = m.roster.Submit(m.now, &roster.Request{Origin: client.origin, IsRevoked: true})
		}
	}
}
