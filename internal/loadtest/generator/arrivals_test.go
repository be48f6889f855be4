package generator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
)

// offlineHost is a session without signaling. Its engine closes when its join times out at 22 ms.
type offlineHost struct {
	*session
	closeTime             time.Duration
	deliveredCountAtClose uint64
}

func (*offlineHost) OpenConnection(client.ConnectionID, string)                {}
func (*offlineHost) SendMessage(client.ConnectionID, *signaling.ClientMessage) {}

func (h *offlineHost) ObserveEvent(now time.Duration, observed client.Event) {
	if _, isClosed := observed.(client.ClosedEvent); isClosed {
		h.closeTime, h.deliveredCountAtClose = now, h.countDelivered()
	}
}

// countDelivered relies on each delivered datagram adding one scheduling delay.
func (h *offlineHost) countDelivered() uint64 { return h.loop.meter.sample.SchedulingDelays.GetCount() }

// newOfflineHost returns a session with an uplink delay of 6 ms and six queued datagrams.
func newOfflineHost(t *testing.T) *offlineHost {
	participant := buildTestPlan(t).Meetings[0].Members[1]
	participant.LinkPhases[1].RTT = 12 * time.Millisecond
	host := &offlineHost{session: &session{sessionHeader: sessionHeader{
		loop: &loop{wheel: newTimerWheel[event](0)}, arrivals: newArrivalQueue(participant), timerDeadline: noDeadline, queuedDeadline: noDeadline,
	}}}
	var err error
	config := client.Config{GatewayURLs: []string{"https://gateway"}, Token: "token", SlotLayers: []uint32{0}, JoinTimeout: 22 * time.Millisecond}
	host.engine, err = client.NewEngine(config, host, host)
	require.NoError(t, err)
	var burst []receivedDatagram
	for _, sent := range []struct{ deliveryMs, copyCount int }{{30, 1}, {20, 2}, {22, 0}, {24, 1}, {26, 1}, {50, 1}} {
		burst = append(burst, receivedDatagram{payload: []byte{0}, deliveryTime: time.Duration(sent.deliveryMs) * time.Millisecond, copyCount: sent.copyCount})
	}
	host.queueArrivals(burst)
	return host
}

func TestArrivalsAreSortedAndBatchedWithinTheUplinkDelay(t *testing.T) {
	host, deliveredCounts := newOfflineHost(t), map[int64]uint64{}
	for host.loop.wheel.expireSlot(time.Second, host.loop.handleSlot) {
		deliveredCounts[host.now.Milliseconds()] = host.countDelivered()
	}
	require.Equal(t, map[int64]uint64{0: 0, 24: 3, 30: 5, 50: 6}, deliveredCounts)
	require.Len(t, host.loop.packets.small, 6)
}

func TestEngineTimerRunsBetweenTheDatagramsOfABatch(t *testing.T) {
	host := newOfflineHost(t)
	host.engine.Start(0)
	host.advanceTime(24 * time.Millisecond)
	require.Equal(t, 22*time.Millisecond, host.closeTime)
	require.EqualValues(t, 2, host.deliveredCountAtClose)
}

func TestStalledLoopReportsTheDelayOfEachDatagram(t *testing.T) {
	host := newOfflineHost(t)
	for host.loop.clockTime = 35 * time.Millisecond; host.loop.wheel.expireSlot(host.loop.clockTime, host.loop.handleSlot); {
		require.LessOrEqual(t, host.now, host.loop.clockTime)
	}
	require.EqualValues(t, 5, host.countDelivered())
	require.InEpsilon(t, 11*time.Millisecond, host.loop.meter.sample.SchedulingDelays.GetPercentile(50), 0.02)
}
