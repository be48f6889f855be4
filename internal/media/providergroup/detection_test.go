package providergroup

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFewLocalMembersNeedALargerCongestedShare(t *testing.T) {
	g := group{allSeconds: 1, congested: signals{sendSeconds: 0.4}, memberCount: 10}
	require.False(t, g.isCongestionWidespread())
	g.memberCount = 200
	require.True(t, g.isCongestionWidespread())
}
