package link

import (
	"cmp"
	"math"
	"time"
)

const (
	// cubicScale, in segments per cubed second, and cubicDecrease are C and beta of RFC 9438.
	cubicScale    = 0.4
	cubicDecrease = 0.7
	// cubicRenoIncrease is the growth per round trip, in segments, that gives Reno's mean window.
	cubicRenoIncrease = 3 * (1 - cubicDecrease) / (1 + cubicDecrease)
	// cubicMaxIncrease is the highest growth per acknowledged segment, in segments.
	cubicMaxIncrease = 0.5

	// Linux's HyStart ends slow start, from hyStartMinWindowSegments on, when the round-trip time has
	// risen by an eighth of its minimum, clamped to these bounds.
	hyStartMinWindowSegments = 16
	hyStartMinDelayIncrease  = 4 * time.Millisecond
	hyStartMaxDelayIncrease  = 16 * time.Millisecond
)

// cubic is the window growth of RFC 9438, with fast convergence and the delay signal of HyStart.
type cubic struct {
	minRoundTripTime time.Duration
	// slowStartEnd is when the sender learns of HyStart's delay increase. Zero means that there was none.
	slowStartEnd time.Duration
	// The cubic function has its inflection point at plateauTime and plateauSegments.
	plateauTime     time.Duration
	plateauSegments float64
	// renoSegments is the lower bound of the window, W_est.
	renoSegments float64
}

// continueSlowStart records the roundTripTime of a segment sent at now, and reports whether slow start continues.
func (c *cubic) continueSlowStart(now, roundTripTime time.Duration, windowSegments float64) bool {
	c.minRoundTripTime = min(cmp.Or(c.minRoundTripTime, roundTripTime), roundTripTime)
	threshold := c.minRoundTripTime + min(max(c.minRoundTripTime/8, hyStartMinDelayIncrease), hyStartMaxDelayIncrease)
	if c.slowStartEnd == 0 && windowSegments >= hyStartMinWindowSegments && roundTripTime > threshold {
		c.slowStartEnd = now + roundTripTime
	}
	if c.slowStartEnd == 0 || now < c.slowStartEnd {
		return true
	}
	c.plateauTime, c.plateauSegments, c.renoSegments = now, windowSegments, windowSegments
	return false
}

// reduceWindow starts a congestion avoidance stage after a loss, and returns the new window.
func (c *cubic) reduceWindow(now time.Duration, windowSegments float64) float64 {
	c.renoSegments = windowSegments * cubicDecrease
	if windowSegments < c.plateauSegments {
		windowSegments *= (1 + cubicDecrease) / 2
	}
	c.plateauSegments = windowSegments
	c.plateauTime = now + time.Duration(math.Cbrt((c.plateauSegments-c.renoSegments)/cubicScale)*float64(time.Second))
	return c.renoSegments
}

// growWindow returns the window after one more acknowledged segment.
func (c *cubic) growWindow(now time.Duration, windowSegments float64) float64 {
	seconds := (now + c.minRoundTripTime - c.plateauTime).Seconds()
	targetSegments := c.plateauSegments + cubicScale*seconds*seconds*seconds
	c.renoSegments += cubicRenoIncrease / windowSegments
	return max(c.renoSegments, windowSegments+min(max(targetSegments/windowSegments-1, 0), cubicMaxIncrease))
}
