package core_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestForwarderWithoutZoneControllersIsDrainedUnlessItIsSilent(t *testing.T) {
	for _, isSilent := range []bool{false, true} {
		f := newZoneLossFixture(t)
		f.SetUnresponsiveNodes(map[uint64]bool{f.oldForwarder: isSilent})
		f.DrainIncarnation(f.now, f.oldForwarder)
		f.commitAll()
		require.Equal(t, !isSilent, f.assignments["math"].Forwarders[0].Leaving)
	}
}
