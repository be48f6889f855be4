package congestion

import (
	"math"
	"time"
)

// The parameters of Google Congestion Control (draft-ietf-rmcat-gcc-02), with a trendline filter.
const (
	gradientGroupSpan     = 5 * time.Millisecond
	gradientWindowCount   = 20
	gradientSmoothing     = 0.9
	gradientGain          = 240
	gradientInitialLimit  = 12.5
	gradientDecreaseShare = 0.85
	gradientIncreaseRate  = 1.08
	gradientProbeInterval = 5 * time.Second
)

// gradientEstimator is the comparison design: it lowers the rate to a share of the delivery rate when
// the delay rises, raises it by 8% per second otherwise, and accepts a probe result every 5 s.
type gradientEstimator struct {
	estimate, deliveryRate rate
	groupStart             time.Duration
	smoothedMs, limit      float64
	timesMs, delaysMs      [gradientWindowCount]float64
	groupCount, overCount  int
	trend, lossShare       float64
	lastUpdate, lastCut    time.Duration
	nextProbeTime          time.Duration
}

func (g *gradientEstimator) addPacket(sendTime, arrival time.Duration) {
	if sendTime-g.groupStart < gradientGroupSpan {
		return
	}
	delayMs := float64(arrival-sendTime) / 1e6
	if g.groupCount == 0 {
		g.smoothedMs, g.limit = delayMs, gradientInitialLimit
	}
	elapsedMs := min(float64(sendTime-g.groupStart)/1e6, 100)
	g.groupStart = sendTime
	g.smoothedMs = gradientSmoothing*g.smoothedMs + (1-gradientSmoothing)*delayMs
	index := g.groupCount % gradientWindowCount
	g.timesMs[index], g.delaysMs[index] = float64(arrival)/1e6, g.smoothedMs
	if g.groupCount++; g.groupCount < gradientWindowCount {
		return
	}
	var meanTime, meanDelay, covariance, variance float64
	for index := range gradientWindowCount {
		meanTime += g.timesMs[index] / gradientWindowCount
		meanDelay += g.delaysMs[index] / gradientWindowCount
	}
	for index := range gradientWindowCount {
		covariance += (g.timesMs[index] - meanTime) * (g.delaysMs[index] - meanDelay)
		variance += (g.timesMs[index] - meanTime) * (g.timesMs[index] - meanTime)
	}
	g.trend = gradientGain * covariance / max(variance, 1e-9)
	if g.overCount++; g.trend <= g.limit {
		g.overCount = 0
	}
	if excess := math.Abs(g.trend) - g.limit; excess < 0 {
		g.limit = max(g.limit+min(0.039*elapsedMs, 1)*excess, 6)
	} else if excess < 15 {
		g.limit += 0.0087 * elapsedMs * excess
	}
}

func (g *gradientEstimator) update(now time.Duration, r report, probedRate rate) rate {
	if r.arrivalSpan > 0 {
		weight := rate(min(toSeconds(r.arrivalSpan)/0.2, 1))
		g.deliveryRate += weight * (rateFromTransfer(float32(r.receivedBytes), r.arrivalSpan) - g.deliveryRate)
	}
	g.lossShare += 0.15 * (float64(r.lostCount)/float64(max(r.lostCount+r.receivedCount, 1)) - g.lossShare)
	mayCut := now-g.lastCut > 200*time.Millisecond
	switch {
	case g.overCount >= 2 && mayCut:
		g.estimate, g.lastCut, g.nextProbeTime = min(g.estimate, g.deliveryRate*gradientDecreaseShare), now, now+gradientProbeInterval
	case g.lossShare > 0.1 && mayCut:
		g.estimate, g.lastCut, g.nextProbeTime = g.estimate*rate(1-g.lossShare/2), now, now+gradientProbeInterval
	case now >= g.nextProbeTime:
		g.estimate, g.nextProbeTime = max(g.estimate, probedRate), now+gradientProbeInterval
	case g.overCount == 0 && g.estimate < 1.5*g.deliveryRate:
		g.estimate *= rate(math.Pow(gradientIncreaseRate, min((now-g.lastUpdate).Seconds(), 1)))
	}
	g.estimate, g.lastUpdate = clampRate(g.estimate), now
	return g.estimate
}
