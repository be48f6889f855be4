package congestion

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/knownbug"
	"github.com/galewood-learning/galemeet/internal/loadtest/link"
	"github.com/galewood-learning/galemeet/internal/media/allocation"
)

// runAggregatingBucket returns a loop whose extremes cover a minute from 3 s after its token bucket has fallen to rateKbps.
func runAggregatingBucket(t *testing.T, rateKbps float64) *closedLoop {
	l := newClosedLoop(t, link.Config{RateKbps: 10_000, TokenBucketBytes: 6000, QueueDuration: 200 * time.Millisecond}, 0)
	l.aggregateBytes = 6000
	l.setRate(rateKbps)
	l.advance(t, 3*time.Second)
	l.resetExtremes()
	l.advance(t, time.Minute)
	return l
}

func TestTokenBucketThatAggregatesBurstsKeepsItsLayer(t *testing.T) {
	for rateKbps := 675.0; rateKbps <= 1200; rateKbps += 25 {
		l := runAggregatingBucket(t, rateKbps)
		require.Equal(t, []int{556, 556}, []int{l.lowestKbps, l.highestKbps}, "the layer changed at %v kbps", rateKbps)
	}
}

// The middle layer's 556 kbps fit none of these rates with their margin.
func TestNarrowTokenBucketThatAggregatesBurstsKeepsBaseLayer(t *testing.T) {
	changedRateCount := 0
	for rateKbps := 300.0; rateKbps <= 560; rateKbps += 20 {
		if l := runAggregatingBucket(t, rateKbps); l.highestKbps > l.lowestKbps {
			changedRateCount++
		}
	}
	knownbug.ExpectExcess(t, "token-bucket-oscillates", changedRateCount, 0, 4)
}

// countLateDownshifts returns at how many rates of a token bucket four base layers still exceed it 2 to 4 s after its fall.
// Each picture has several packets, and fits the bucket.
func countLateDownshifts(t *testing.T, aggregateBytes int) (lateCount int) {
	const tileCount, pictureInterval = 4, 41 * time.Millisecond
	pictureBytes := int(rateFromKbps(int(allocation.NominalRates.CumulativeKbps[0])).getBytesIn(tileCount * pictureInterval))
	for rateKbps := 300; rateKbps <= 500; rateKbps += 10 {
		l := newClosedLoop(t, link.Config{RateKbps: 5000, TokenBucketBytes: 4000, QueueDuration: 200 * time.Millisecond}, 0)
		l.aggregateBytes = aggregateBytes
		tiles := slices.Repeat([]allocation.Tile{{Rates: allocation.NominalRates, Layer: allocation.Suspended}}, tileCount)
		sendPicture := func() {
			result := allocation.Allocate(tiles, 0, l.controller.GetLimits(l.now))
			l.controller.SetRates(result.AllocatedKbps, result.DemandKbps)
			l.highestKbps = max(l.highestKbps, result.AllocatedKbps)
			if tiles[l.now/pictureInterval%tileCount].Layer != allocation.Suspended && l.controller.GetSendBudget(l.now) > 0 {
				l.sendBytes(pictureBytes, testPacketBytes)
			}
			l.sendBytes(l.controller.TakeProbeBytes(l.now), l.probePacketBytes)
		}
		l.advanceWithSender(t, 4*time.Second, pictureInterval, sendPicture)
		l.setRate(float64(rateKbps))
		l.advanceWithSender(t, 2*time.Second, pictureInterval, sendPicture)
		l.resetExtremes()
		l.advanceWithSender(t, 2*time.Second, pictureInterval, sendPicture)
		if l.highestKbps > rateKbps {
			lateCount++
		}
	}
	return lateCount
}

func TestSmallPicturesFollowTheFallOfATokenBucketThatAggregatesThem(t *testing.T) {
	require.Zero(t, countLateDownshifts(t, 0))
	knownbug.ExpectExcess(t, "aggregated-pictures-hide-fall", countLateDownshifts(t, 4000), 0, 21)
}
