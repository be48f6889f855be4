package migration

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/store"
)

func TestCutoffOfEarlierRestoreSparesMeetingTokens(t *testing.T) {
	entry, _ := runSteps(t, newTestSource(t, newTextEntry(store.TokenCutoffKey, "1800000000", 5)), steps...).Get(store.MeetingTokenCutoffKey)
	require.Equal(t, "1800000000 0", string(entry.Value))
}
