package congestion

// HasHeadroom reports whether the estimate is at least ratio times the allocated rate of SetRates.
func (c *Controller) HasHeadroom(ratio float32) bool {
	return c.estimate >= rate(ratio)*c.allocatedRate
}
