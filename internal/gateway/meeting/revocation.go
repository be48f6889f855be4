package meeting

import (
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/roster"
)

// enforceRevocations closes the connections of revoked tokens, and ends their sessions.
func (m *Meeting) enforceRevocations() {
	if m.services.CheckRevocation == nil {
		return
	}
	refusals := map[*Client]*signaling.Error{}
	checkClient := func(client *Client) {
		if refusal := m.findRevocation(&client.claims); refusal != nil {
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
			if refusal := m.checkSessionToken(s); refusal != nil {
				refusals[s.lastClient] = refusal
			}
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

// checkSessionToken returns an error if s has resumed with another token than its own, and its own is revoked.
func (m *Meeting) checkSessionToken(s *session) *signaling.Error {
	if !s.isCommitted {
		return nil
	}
	token, resumed := m.roster.FindParticipant(s.key.participantID).Session.Token, &s.lastClient.claims
	if token.ID == "" || token.ID == resumed.TokenID {
		return nil
	}
	claims := &auth.Claims{TokenID: token.ID, IssuerTokenID: token.IssuerID, MeetingID: resumed.MeetingID, ParticipantID: resumed.ParticipantID}
	claims.RequiresUnregisteredSchool = token.RequiresUnregisteredSchool
	if token.IssueUnixMs != 0 {
		claims.IssuedAt = time.UnixMilli(token.IssueUnixMs)
	}
	return m.findRevocation(claims)
}

// findRevocation returns nil also while it is unknown whether claims are revoked.
func (m *Meeting) findRevocation(claims *auth.Claims) *signaling.Error {
	if refusal := m.services.CheckRevocation(claims); refusal != nil && refusal.Code == signaling.CodeInvalidToken {
		return refusal
	}
	return nil
}

func describeToken(claims *auth.Claims) roster.Token {
	return roster.Token{
		ID: claims.TokenID, IssueUnixMs: max(claims.IssuedAt.UnixMilli(), 0), IssuerID: claims.IssuerTokenID,
		RequiresUnregisteredSchool: claims.RequiresUnregisteredSchool,
	}
}
