package signaling

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzRenewSessionID(f *testing.F) {
	for _, sessionID := range []string{"random", "random+9", "", "+", "a+b", "a+b+1", "a+4294967295"} {
		f.Add(sessionID)
	}
	f.Fuzz(func(t *testing.T, sessionID string) {
		renewed := RenewSessionID(sessionID)
		require.NotEqual(t, sessionID, renewed)
		require.False(t, IsRenewalOf(sessionID, sessionID))
		require.False(t, IsRenewalOf(sessionID, renewed))
		require.False(t, IsRenewalOf(renewed, "other"+sessionID))
	})
}

func TestRenewalsAreOrderedByCount(t *testing.T) {
	require.True(t, IsRenewalOf(RenewSessionID("random+9"), "random+9"))
	require.True(t, IsRenewalOf("random+10", "random"))
}
