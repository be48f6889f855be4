package globalcontroller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/store"
)

func TestRestoreHoldOutlastsEveryLeaseOfTheEarlierGeneration(t *testing.T) {
	settings := config.NewCluster().Lease
	settings.ZoneDuration = 10 * time.Second
	first, second, current := store.NewVersion(1, 5), store.NewVersion(1, 6), store.NewVersion(2, 7)
	nodes := []*clusterpb.Node{{Incarnation: first}, {Incarnation: second}, {Incarnation: current}}
	require.Nil(t, newRestoreHold(0, settings, 2, nodes[2:], false))

	hold := newRestoreHold(0, settings, 2, nodes, false)
	hold.addExpired(time.Second, []uint64{first, current})
	require.Greater(t, hold.endsAt, 24*time.Hour, "a zone that is cut off needs a zone fence")
	hold.addExpired(2*time.Second, []uint64{second})
	require.Greater(t, hold.endsAt, 2*time.Second+settings.GatewayDuration)
	require.Less(t, hold.endsAt, settings.ZoneDuration)
	require.Greater(t, hold.permitsEndAt, settings.OutageDuration)
	require.Equal(t, []uint64{first, current, second}, hold.expired)
}
