package meeting

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
)

func (c *fakeCluster) revokeToken(tokenID string) {
	c.revokeTokens(func(claims *auth.Claims) bool { return claims.TokenID == tokenID || claims.IssuerTokenID == tokenID })
}

func (c *fakeCluster) revokeTokens(isRevoked func(*auth.Claims) bool) {
	c.owner.queueTask(func() {
		c.owner.services.CheckRevocation = func(claims *auth.Claims) *signaling.Error {
			if isRevoked(claims) {
				return &signaling.Error{Code: signaling.CodeInvalidToken}
			}
			return nil
		}
	})
	c.advance(2 * tickInterval)
}

func (c *fakeCluster) joinWithToken(participantID, tokenID string) *participant {
	member := c.newParticipant(participantID, signaling.RoleTeacher)
	member.claims.TokenID, member.claims.IssuerTokenID, member.join.SessionID = tokenID, "issuer-of-"+tokenID, tokenID
	member.sendJoin()
	return member
}

func TestRevocationEndsOnlySessionOfItsToken(t *testing.T) {
	for _, isConnected := range []bool{true, false} {
		runMeeting(t, func(t *testing.T, c *fakeCluster) {
			c.joinWithToken("other", "valid")
			target := c.joinWithToken("target", "leaked")
			require.Equal(t, 2, c.owner.roster.GetMemberCount())
			if !isConnected {
				target.upstream.Detach()
			}
			c.revokeToken("leaked")
			require.False(t, c.owner.roster.FindParticipant("target").IsMember())
			require.Equal(t, isConnected, target.receive().findErrorCode() == signaling.CodeInvalidToken)

			c.joinWithToken("target", "reissued")
			c.advance(2 * tickInterval)
			require.Equal(t, 2, c.owner.roster.GetMemberCount())
		})
	}
}

func TestRevocationEndsSessionThatHasNotResumedSinceTakeover(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		c.joinWithToken("target", "leaked").resume()
		other := c.newParticipant("other", signaling.RoleStudent)
		other.claims.TokenID, other.claims.IssuedAt = "valid", time.Now()
		other.sendJoin()
		c.replaceOwner()
		c.revokeToken("leaked")
		require.False(t, c.owner.roster.FindParticipant("target").IsMember())

		// A restore's cutoff refuses the resume, and leaves the end of an absent session to its timeout.
		c.revokeTokens(func(claims *auth.Claims) bool { return !claims.IssuedAt.IsZero() })
		require.Len(t, c.readStoredRoster().Members, 1)
	})
}

func TestRevocationEndsSessionThatResumedWithAnotherToken(t *testing.T) {
	for _, revokedID := range []string{"leaked", "issuer-of-leaked"} {
		runMeeting(t, func(t *testing.T, c *fakeCluster) {
			target := c.joinWithToken("target", "leaked")
			c.replaceOwner()
			target.claims.TokenID, target.claims.IssuerTokenID, target.claims.Role = "valid", "", signaling.RoleStudent
			require.NotNil(t, target.resume().Joined)
			c.revokeToken(revokedID)
			require.Empty(t, c.readStoredRoster().Members)
			require.Equal(t, signaling.CodeInvalidToken, target.findErrorCode())
		})
	}
}

func TestSchoolRegistrationEndsSessionThatResumedWithAnotherToken(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		target := c.newParticipant("target", signaling.RoleTeacher)
		target.claims.TokenID, target.claims.RequiresUnregisteredSchool = "nested", true
		target.sendJoin()
		c.replaceOwner()
		target.claims.TokenID, target.claims.RequiresUnregisteredSchool, target.claims.Role = "valid", false, signaling.RoleStudent
		require.NotNil(t, target.resume().Joined)
		c.revokeTokens(func(claims *auth.Claims) bool { return claims.RequiresUnregisteredSchool })
		require.Empty(t, c.readStoredRoster().Members)
		require.Equal(t, signaling.CodeInvalidToken, target.findErrorCode())
	})
}
