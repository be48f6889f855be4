package auth

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWrappedAPITokenHasSameID(t *testing.T) {
	keyring := createKeyring(t, oldKeyLine)
	token, err := keyring.IssueAPIToken(Caller{ID: "portal"}, time.Now().Add(time.Hour))
	require.NoError(t, err)
	for _, separator := range []string{"\n", "\r\n", "\n    ", " "} {
		tokenID, err := ParseAPITokenID(token[:80] + separator + token[80:])
		require.NoError(t, err)
		require.Equal(t, GetTokenID(token), tokenID)
	}
}
