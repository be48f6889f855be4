package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRepeatedlyFencedFallbackIsReplacedWithExponentialBackoff(t *testing.T) {
	leader, primary, fallback := startClassWithFallback(t, 1, 20)
	for _, expectedSeconds := range []int{30, 60, 120, 240, 480, 600, 600} {
		expectedTime := leader.now + time.Duration(expectedSeconds)*time.Second
		leader.ExpireNodes(leader.now, []uint64{fallback})
		leader.commitAll()
		fallback = leader.register(forwarderRole, "south-forwarder", "south")
		leader.now = expectedTime - time.Second
		leader.reportClassMembers(primary, 20, 7)
		require.Equal(t, []string{"north"}, leader.describeClassForwarders())
		leader.now = expectedTime
		leader.reportClassMembers(primary, 20, 7)
		require.Equal(t, []string{"north", "south fallback"}, leader.describeClassForwarders())
	}
}
