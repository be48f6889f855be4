package overload

import "time"

// Bucket is a token bucket whose tokens are time: a unit of work costs the interval between two at the permitted rate.
// The zero value is full.
type Bucket struct{ refillTime time.Duration }

// ChargeCost reports whether the bucket, which holds capacity, has cost left at now. If so, it removes cost.
func (b *Bucket) ChargeCost(now, cost, capacity time.Duration) bool {
	refillTime := max(b.refillTime, now) + cost
	if refillTime > now+capacity {
		return false
	}
	b.refillTime = refillTime
	return true
}
