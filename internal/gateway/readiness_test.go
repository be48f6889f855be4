package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/membership"
	"github.com/galewood-learning/galemeet/internal/node"
)

// No further event follows if the lease is renewed before the membership notices its lapse.
func TestLapseDuringAcquiredEventLeavesGatewayReady(t *testing.T) {
	lapsed := &clusterView{membership: &membership.Membership{}}
	g := &gateway{environment: &node.Environment{}, endpoint: &signalEndpoint{router: &router{cluster: lapsed}}}
	g.handleMembershipEvent(t.Context(), membership.Event{Kind: membership.Acquired})
	require.True(t, g.environment.IsReady())
}
