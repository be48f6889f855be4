package simulcast

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The sender has 2,000 kbps.
const testPacketBytes, testPacketInterval = 1000, 4 * time.Millisecond

// runSender returns the limits of duration, and the first time of an overflow or zero.
func runSender(monitor *OverflowMonitor, duration time.Duration, isLost func(now time.Duration, index int) bool) (limitsKbps []int, overflowTime time.Duration) {
	for index := range int(duration / testPacketInterval) {
		now := time.Duration(index) * testPacketInterval
		if !isLost(now, index) {
			monitor.ObservePacket(now, uint16(index+65000), testPacketBytes)
		}
		if limitKbps, isDue := monitor.TakeLimit(now); isDue {
			limitsKbps = append(limitsKbps, limitKbps)
		}
		if overflowTime == 0 && monitor.IsOverflowing(now) {
			overflowTime = now
		}
	}
	return limitsKbps, overflowTime
}

func TestOverflowLimitsTheSenderToItsLinkForAWhile(t *testing.T) {
	monitor := new(OverflowMonitor)
	limitsKbps, overflowTime := runSender(monitor, time.Minute, func(now time.Duration, index int) bool {
		return now > time.Second && now < 2*time.Second && index%5 != 0
	})
	require.InDelta(t, 1150, overflowTime.Milliseconds(), 150)
	require.InDelta(t, 0.85*400, slices.Min(limitsKbps), 30)
	require.Equal(t, maxLimitKbps, limitsKbps[len(limitsKbps)-1])
	require.False(t, monitor.IsOverflowing(3100*time.Millisecond))
}

func TestRandomLossAndOutagesAreNoOverflow(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for name, isLost := range map[string]func(time.Duration, int) bool{
		"20% loss":          func(time.Duration, int) bool { return random.Float64() < 0.2 },
		"outages of 200 ms": func(now time.Duration, _ int) bool { return now%time.Second > 800*time.Millisecond },
		"outages of 100 ms with 3% loss": func(now time.Duration, _ int) bool {
			return now%time.Second > 900*time.Millisecond || random.Float64() < 0.03
		},
		"outages of 200 ms with 3% loss": func(now time.Duration, _ int) bool {
			return now%time.Second > 800*time.Millisecond || random.Float64() < 0.03
		},
		"outages of 2 s with 3% loss": func(now time.Duration, _ int) bool {
			return now%(4*time.Second) > 2*time.Second || random.Float64() < 0.03
		},
	} {
		limitsKbps, _ := runSender(new(OverflowMonitor), 10*time.Minute, isLost)
		require.Empty(t, limitsKbps, name)
	}
}

func TestAdoptedTransportLosesAnEarlierLimit(t *testing.T) {
	monitor := new(OverflowMonitor)
	monitor.RemoveEarlierLimit()
	limitsKbps, _ := runSender(monitor, time.Minute, func(time.Duration, int) bool { return false })
	require.Equal(t, []int{4860, 5248, 5667, maxLimitKbps}, limitsKbps)
}
