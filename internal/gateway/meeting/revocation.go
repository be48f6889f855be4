package meeting

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/lesson"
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
	var absentKeys []sessionKey
	for _, s := range m.sessions.byKey {
		if s.lastClient != nil {
			checkClient(s.lastClient)
			if refusal := m.checkSessionToken(s); refusal != nil {
				refusals[s.lastClient] = refusal
			}
		} else if m.isAbsentSessionRevoked(s) {
			absentKeys = append(absentKeys, s.key)
		}
	}
	slices.SortFunc(absentKeys, func(a, b sessionKey) int { return cmp.Compare(a.participantID, b.participantID) })
	for _, key := range absentKeys {
		origin := roster.Origin{ParticipantID: key.participantID, SessionID: key.sessionID, ConnectionSequence: math.MaxUint32}
		_ = m.roster.Submit(m.now, &roster.Request{Origin: origin, IsRevoked: true}) // The next tick repeats a failed request.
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
	claims := buildStoredClaims(token, resumed.MeetingID, resumed.ParticipantID)
	if token.IssueUnixMs != 0 {
		claims.IssuedAt = time.UnixMilli(token.IssueUnixMs)
	}
	return m.findRevocation(claims)
}

// isAbsentSessionRevoked checks a session that has not resumed at this owner, but whose media continues. It omits
// the cutoff of a restore, because a restored session may have ended long ago, and must not be reported as removed.
func (m *Meeting) isAbsentSessionRevoked(s *session) bool {
	if !s.isCommitted {
		return false
	}
	token := m.roster.FindParticipant(s.key.participantID).Session.Token
	meetingID, _ := lesson.ParseKey(m.id)
	return token.ID != "" && m.findRevocation(buildStoredClaims(token, meetingID, s.key.participantID)) != nil
}

// buildStoredClaims returns the claims of token without IssuedAt.
func buildStoredClaims(token roster.Token, meetingID, participantID string) *auth.Claims {
	return &auth.Claims{
		TokenID: token.ID, IssuerTokenID: token.IssuerID, MeetingID: meetingID, ParticipantID: participantID,
		RequiresUnregisteredSchool: token.RequiresUnregisteredSchool,
	}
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
