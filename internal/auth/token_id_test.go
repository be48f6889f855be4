package auth

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWrappedAPITokenHasSameID(t *testing.T) {
	keyring := createKeyring(t, oldKeyLine)
	token, err := keyring.IssueAPIToken(Caller{ID: "portal"}, time.Now().Add(time.Hour))
	require.NoError(t, err)
	for _, separator := range []string{"\n", "\r\n", "\n    ", " "} {
		reference, err := ParseTokenReference(token[:80]+separator+token[80:], func() (*Keyring, error) { return keyring, nil })
		require.NoError(t, err)
		require.Equal(t, TokenReference{ID: GetTokenID(token), IsVerified: true}, reference)
	}
}

func TestMistypedAPITokenHasNoID(t *testing.T) {
	keyring := createKeyring(t, oldKeyLine)
	token, err := keyring.IssueAPIToken(Caller{ID: "aaaaaaaa"}, time.Now().Add(-time.Hour))
	require.NoError(t, err)
	loadKeyring := func() (*Keyring, error) { return keyring, nil }
	// YWFh and YWFi encode aaa and aab, so the payload stays valid JSON.
	_, err = ParseTokenReference(strings.Replace(token, "YWFh", "YWFi", 1), loadKeyring)
	require.ErrorContains(t, err, "signature is invalid")

	reference, err := ParseTokenReference(token, loadKeyring)
	require.NoError(t, err, "an expired token can be revoked")
	_, err = ParseTokenReference(reference.ID, func() (*Keyring, error) { return nil, os.ErrNotExist })
	require.NoError(t, err, "an ID needs no keyring")
}

func TestParseReferenceOfFutureMeetingLink(t *testing.T) {
	keyring, claims := createKeyring(t, oldKeyLine), makeClaims()
	claims.NotBefore = time.Now().Add(time.Hour)
	token, err := keyring.IssueToken(claims)
	require.NoError(t, err)
	reference, err := ParseTokenReference("https://meet.example.org/#token="+token+"\n", func() (*Keyring, error) { return keyring, nil })
	require.NoError(t, err)
	require.Equal(t, TokenReference{GetTokenID(token), claims.MeetingID, claims.ParticipantID, true}, reference)
}

func TestPlaybackTokenNamesItsIssuer(t *testing.T) {
	keyring := createKeyring(t, oldKeyLine)
	token, err := keyring.IssuePlaybackToken("recording", "math", "0123456789abcdef", time.Now().Add(time.Hour))
	require.NoError(t, err)
	_, claims, err := keyring.VerifyPlaybackToken(token, time.Now())
	require.NoError(t, err)
	require.Equal(t, "0123456789abcdef", claims.IssuerTokenID)
}
