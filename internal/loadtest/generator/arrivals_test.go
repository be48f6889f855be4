package generator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/client"
)

func TestArrivalsAreSortedAndBatchedWithinTheUplinkDelay(t *testing.T) {
	participant := buildTestPlan(t).Meetings[0].Members[1]
	participant.LinkPhases[1].RTT = 12 * time.Millisecond
	owner := &loop{wheel: newTimerWheel[event](0)}
	s := &session{sessionHeader: sessionHeader{loop: owner, arrivals: newArrivalQueue(participant), timerDeadline: noDeadline}}
	var err error
	s.engine, err = client.NewEngine(client.Config{GatewayURLs: []string{"https://gateway"}, Token: "token", SlotLayers: []uint32{0}}, s, s)
	require.NoError(t, err)
	var burst []receivedDatagram
	for _, sent := range []struct{ deliveryMs, copyCount int }{{30, 1}, {20, 2}, {22, 0}, {24, 1}, {26, 1}, {50, 1}} {
		burst = append(burst, receivedDatagram{payload: []byte{0}, deliveryTime: time.Duration(sent.deliveryMs) * time.Millisecond, copyCount: sent.copyCount})
	}
	s.queueArrivals(burst)
	// Each delivered datagram adds one scheduling delay.
	deliveredCounts := map[int64]uint64{}
	for owner.wheel.expireSlot(time.Second, owner.handleSlot) {
		deliveredCounts[s.now.Milliseconds()] = owner.meter.sample.SchedulingDelays.GetCount()
	}
	require.Equal(t, map[int64]uint64{0: 0, 24: 3, 30: 5, 50: 6}, deliveredCounts)
	require.Len(t, owner.packets.small, 6)
}
