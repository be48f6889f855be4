package congestion

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/knownbug"
	"github.com/galewood-learning/galemeet/internal/loadtest/link"
	"github.com/galewood-learning/galemeet/internal/media/allocation"
	"github.com/galewood-learning/galemeet/internal/media/twcc"
)

const (
	loopPictureInterval = 33 * time.Millisecond
	loopOneWayDelay     = 40 * time.Millisecond
)

// closedLoop sends one tile through a link, with feedback after the real delays. A layer changes at once.
type closedLoop struct {
	controller *Controller
	link       *link.Link
	recorder   twcc.Recorder
	now        time.Duration
	tiles      [1]allocation.Tile
	// arrivals and feedback are in flight.
	arrivals, feedback []timedPacket
	// aggregateBytes is the largest part of a burst that arrives at once, as a GSO packet does behind Linux's tbf.
	aggregateBytes int
	// probePacketBytes is the size of a probe's packets.
	probePacketBytes int
	// policer, if not nil, drops each packet that it would delay.
	policer *link.Link
	// stallEnd is the time until which the receiver reads no packet.
	stallEnd time.Duration
	// lowestKbps and highestKbps are the extremes of the allocated rate since resetExtremes.
	lowestKbps, highestKbps int
}

type timedPacket struct {
	arrivalTime time.Duration
	sequence    uint16
	bytes       []byte
}

func newClosedLoop(t *testing.T, config link.Config, initialKbps int) *closedLoop {
	config.Delay = loopOneWayDelay
	l := &closedLoop{controller: New(time.Hour, Config{InitialKbps: initialKbps}), link: link.New(config, 1), now: time.Hour, probePacketBytes: testPacketBytes}
	l.tiles[0] = allocation.Tile{Rates: allocation.NominalRates, MaxLayer: 2, Layer: allocation.Suspended}
	l.resetExtremes()
	l.advance(t, time.Second)
	return l
}

func (l *closedLoop) resetExtremes() { l.lowestKbps, l.highestKbps = MaxKbps, 0 }

func (l *closedLoop) setRate(rateKbps float64) {
	config := l.link.GetConfig()
	config.RateKbps = rateKbps
	l.link.SetConfig(l.now, config)
}

func (l *closedLoop) advance(t *testing.T, duration time.Duration) {
	l.advanceWithSender(t, duration, loopPictureInterval, l.sendPicture)
}

// advanceWithSender calls sendPicture at each multiple of pictureInterval.
func (l *closedLoop) advanceWithSender(t *testing.T, duration, pictureInterval time.Duration, sendPicture func()) {
	for end := l.now + duration; l.now < end; l.now += time.Millisecond {
		for ; len(l.arrivals) > 0 && max(l.arrivals[0].arrivalTime, l.stallEnd) <= l.now; l.arrivals = l.arrivals[1:] {
			l.recorder.RecordPacket(max(l.arrivals[0].arrivalTime, l.stallEnd), l.arrivals[0].sequence)
		}
		if l.now%twcc.FeedbackInterval == 0 && l.recorder.HasPending() {
			l.feedback = append(l.feedback, timedPacket{arrivalTime: l.now + loopOneWayDelay, bytes: slices.Clone(l.recorder.AppendFeedback(nil, 1, 2))})
		}
		for ; len(l.feedback) > 0 && l.feedback[0].arrivalTime <= l.now; l.feedback = l.feedback[1:] {
			require.NoError(t, l.controller.HandleFeedback(l.now, l.feedback[0].bytes))
		}
		if l.now%pictureInterval == 0 {
			sendPicture()
		}
	}
}

func (l *closedLoop) sendPicture() {
	result := allocation.Allocate(l.tiles[:], 0, l.controller.GetLimits(l.now))
	l.controller.SetRates(result.AllocatedKbps, result.DemandKbps)
	l.lowestKbps, l.highestKbps = min(l.lowestKbps, result.AllocatedKbps), max(l.highestKbps, result.AllocatedKbps)
	if l.controller.GetSendBudget(l.now) > 0 {
		l.sendBytes(int(rateFromKbps(result.AllocatedKbps).getBytesIn(loopPictureInterval)), testPacketBytes)
	}
	l.sendBytes(l.controller.TakeProbeBytes(l.now), l.probePacketBytes)
}

func (l *closedLoop) sendBytes(byteCount, packetBytes int) {
	firstIndex, isAggregated := len(l.arrivals), byteCount <= l.aggregateBytes
	for ; byteCount > 0; byteCount -= packetBytes {
		ipBytes := min(byteCount, packetBytes)
		sequence := l.controller.RecordSentPacket(l.now, ipBytes)
		if l.policer != nil {
			if l.policer.GetQueueDelay(l.now) > 0 {
				continue
			}
			l.policer.Send(l.now, ipBytes)
		}
		if arrivalTime, outcome := l.link.Send(l.now, ipBytes); outcome.IsDelivered() {
			l.arrivals = append(l.arrivals, timedPacket{arrivalTime: arrivalTime, sequence: sequence})
		}
	}
	for index := firstIndex; isAggregated && index < len(l.arrivals); index++ {
		l.arrivals[index].arrivalTime = l.arrivals[len(l.arrivals)-1].arrivalTime
	}
}

func TestQueueOfACollapseIsProjectedUntilItIsAboutToDrain(t *testing.T) {
	for _, queueDuration := range []time.Duration{400 * time.Millisecond, 900 * time.Millisecond} {
		l := newClosedLoop(t, link.Config{RateKbps: 10_000, QueueDuration: queueDuration}, 0)
		l.setRate(200)
		l.advance(t, 400*time.Millisecond)
		require.True(t, l.controller.hasQueueOfCollapse(l.now))
		for l.controller.hasQueueOfCollapse(l.now) {
			l.advance(t, time.Millisecond)
		}
		require.Less(t, l.link.GetQueueDelay(l.now), restartDelay)
		require.Less(t, l.now, time.Hour+time.Second+queueDuration+2*loopOneWayDelay+2*shortQueueDelay)
		require.InEpsilon(t, 200, l.controller.EstimateKbps(), 0.05)
	}
}

func TestStallOfTheReceiverCostsNoLayer(t *testing.T) {
	for stall := 50 * time.Millisecond; stall < emptyQueueAllowance; stall += 37 * time.Millisecond {
		l := newClosedLoop(t, link.Config{RateKbps: 5000, QueueDuration: time.Second}, 0)
		l.advance(t, stall)
		l.resetExtremes()
		l.stallEnd = l.now + stall
		l.advance(t, 3*time.Second)
		require.Equal(t, 1310, l.lowestKbps, "stall of %v", stall)
	}
}

func TestBriefFallWhoseQueueDrainsQuicklySetsNoBound(t *testing.T) {
	l := newClosedLoop(t, link.Config{RateKbps: 15_000, QueueBytes: 150_000}, 0)
	l.setRate(320)
	l.advance(t, 250*time.Millisecond)
	// Delivery times are fixed when a packet enters the link.
	for index := range l.arrivals {
		l.arrivals[index].arrivalTime = min(l.arrivals[index].arrivalTime, l.now+loopOneWayDelay)
	}
	l.link = link.New(link.Config{RateKbps: 15_000, Delay: loopOneWayDelay}, 1)
	l.advance(t, 300*time.Millisecond)
	require.Less(t, l.lowestKbps, 320)
	require.Greater(t, l.controller.EstimateKbps(), 2000)
	l.resetExtremes()
	l.advance(t, 400*time.Millisecond)
	require.Equal(t, 1310, l.highestKbps)
}

func TestTokenBucketKeepsItsBoundUntilItsRateRises(t *testing.T) {
	l := newClosedLoop(t, link.Config{RateKbps: 800, TokenBucketBytes: 30_000, QueueBytes: 8000}, 0)
	l.advance(t, time.Second)
	l.resetExtremes()
	l.advance(t, 20*time.Second)
	require.Equal(t, []int{556, 556}, []int{l.lowestKbps, l.highestKbps})
	l.setRate(5000)
	l.advance(t, 5*time.Second)
	require.Equal(t, 1310, l.highestKbps)
}

// Each link rises by about 10% soon after an overload, to a rate at which the next layer fits with its margin.
func TestLayerFollowsSmallRiseAboveTheBound(t *testing.T) {
	lateCount := 0
	for _, rates := range []struct{ overloadKbps, lowKbps, highKbps float64 }{{550, 580, 645}, {570, 600, 665}, {1320, 1350, 1520}} {
		l := newClosedLoop(t, link.Config{RateKbps: 10_000, QueueDuration: 100 * time.Millisecond}, 0)
		l.setRate(rates.overloadKbps)
		l.advance(t, 2*time.Second)
		l.setRate(rates.lowKbps)
		l.advance(t, 400*time.Millisecond)
		lowLayer := l.tiles[0].Layer
		l.setRate(rates.highKbps)
		if l.advance(t, 2*time.Second); l.tiles[0].Layer == lowLayer {
			lateCount++
		}
		l.advance(t, 10*time.Second)
		require.Equal(t, lowLayer+1, l.tiles[0].Layer, "at %v kbps", rates.highKbps)
	}
	knownbug.ExpectExcess(t, "repairs-lower-estimate", lateCount, 0, 3)
}

func TestNewTransportBehindAFullTokenBucketKeepsThePreviousEstimate(t *testing.T) {
	l := newClosedLoop(t, link.Config{RateKbps: 800, TokenBucketBytes: 60_000, QueueBytes: 8000}, 800)
	l.advance(t, 5*time.Second)
	require.Equal(t, 556, l.highestKbps)
}

func TestOnlyTileIsKeptWithoutMargin(t *testing.T) {
	l := newClosedLoop(t, link.Config{RateKbps: 1000, QueueDuration: 300 * time.Millisecond}, 0)
	baseKbps := allocation.NominalRates.CumulativeKbps[0]
	l.setRate(float64(baseKbps) * 1.03)
	l.resetExtremes()
	l.advance(t, 5*time.Second)
	require.EqualValues(t, baseKbps, l.lowestKbps)
}
