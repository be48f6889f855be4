package congestion

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyLateRepairsStartProtection(t *testing.T) {
	path := newTestPath(5000)
	path.exchangeBursts(t, 20)
	path.losePackets(1)
	path.exchangeBursts(t, 1)
	path.controller.ObserveRepair(path.now, 100*time.Millisecond)
	require.False(t, path.controller.NeedsProtection(path.now))
	path.controller.ObserveRepair(path.now, lateQueueDelay)
	require.True(t, path.controller.NeedsProtection(path.now))
	require.False(t, path.controller.NeedsProtection(path.now+protectionDuration))
}

// Copies double the bytes that a collapsing link accepts before feedback can show the collapse.
func TestNearlyLateRepairsStartProtectionOnlyAtSecondLoss(t *testing.T) {
	const age = lateQueueDelay - 20*time.Millisecond
	path := newTestPath(5000)
	observeLoss := func() {
		path.losePackets(1)
		path.exchangeBursts(t, 20)
		path.controller.ObserveRepair(path.now, age)
	}
	path.exchangeBursts(t, 20)
	observeLoss()
	path.controller.ObserveRepair(path.now+time.Millisecond, age)
	require.False(t, path.controller.NeedsProtection(path.now), "two packets of one loss burst")

	path.now += protectionDuration
	path.exchangeBursts(t, 20)
	observeLoss()
	require.False(t, path.controller.NeedsProtection(path.now), "a loss after protectionDuration")
	observeLoss()
	require.True(t, path.controller.NeedsProtection(path.now))
}

// losePackets sends packetCount packets that the next feedback reports as lost.
func (p *testPath) losePackets(packetCount int) {
	for range packetCount {
		p.controller.RecordSentPacket(p.now, testPacketBytes)
	}
}

func TestLateRepairWithoutLossStartsNoProtection(t *testing.T) {
	path := newTestPath(5000)
	path.exchangeBursts(t, 20)
	path.controller.ObserveRepair(path.now, lateQueueDelay)
	require.False(t, path.controller.NeedsProtection(path.now))
}

// A forwarder that stalls overflows its socket, and requests the lost packets late. Copies would double its input.
func TestStalledForwarderStartsNoProtection(t *testing.T) {
	path := newTestPath(5000)
	path.exchangeBursts(t, 20)
	lossTime := path.now
	path.losePackets(3)
	path.now += lateQueueDelay
	path.exchangeBursts(t, 1)
	path.controller.ObserveRepair(path.now, path.now-lossTime)
	require.False(t, path.controller.NeedsProtection(path.now))

	path.exchangeBursts(t, 40)
	path.controller.ObserveRepair(path.now, lateQueueDelay)
	require.True(t, path.controller.NeedsProtection(path.now), "a late repair of a later packet")
}
