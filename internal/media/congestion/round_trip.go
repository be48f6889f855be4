package congestion

import "time"

// GetPathRoundTripTime returns GetRoundTripTime without the transport's own queue, or zero before the first sample.
func (c *Controller) GetPathRoundTripTime() time.Duration {
	if !c.hasRoundTripTime {
		return 0
	}
	return c.roundTripTime
}
