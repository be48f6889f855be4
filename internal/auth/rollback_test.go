package auth

import (
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/knownbug"
)

// verifyAsFirstVersion has the checks after which the first version permits every operation of the HTTP API.
func verifyAsFirstVersion(keyring *Keyring, token string) error {
	_, err := jwt.Parse(token, func(parsed *jwt.Token) (any, error) {
		keyID, _ := parsed.Header["kid"].(string)
		return keyring.getKeys(time.Now()).keysByID[keyID], nil
	}, jwt.WithValidMethods([]string{"HS256"}), jwt.WithAudience("galemeet-api"), jwt.WithExpirationRequired())
	return err
}

// A revocation changes neither the token nor token.keys, so the first version cannot see it either.
func TestFirstVersionRefusesRestrictedAPIToken(t *testing.T) {
	knownbug.ExpectFailure(t, "rollback-revives-revoked-token", "the first version permits every operation", func(t *testing.T) {
		keyring := createKeyring(t, oldKeyLine)
		for _, caller := range []Caller{{ID: "dashboard"}, {ID: "north", Scopes: []Scope{ScopeMeetings}, MeetingIDPrefix: "north-"}} {
			token, err := keyring.IssueAPIToken(caller, time.Now().Add(time.Hour))
			require.NoError(t, err)
			require.Error(t, verifyAsFirstVersion(keyring, token), "the first version permits every operation to %s", caller.ID)
		}
	})
}
