package link

import (
	"math"
	"sync/atomic"
	"time"
)

// sharedClockResolution limits how often concurrent senders write SharedQueue.latestTime.
const sharedClockResolution = 50 * time.Microsecond

// SharedQueue is a tail-drop queue that many links share: a provider's bottleneck or a forwarder's
// egress limit. It is lock-free and safe for concurrent use. It holds no pointers, so several
// processes with a common clock can use one in shared memory. The zero value has no rate limit.
//
// Pass a packet through the shared queue first, then to its access Link at the departure time.
type SharedQueue struct {
	// nanosecondsPerByte holds the bits of a float64. Zero is unlimited.
	nanosecondsPerByte atomic.Uint64
	queueLimit         atomic.Int64
	// latestTime is the highest time of any caller. Waiting times are relative to it, so that a
	// goroutine whose time lags does not see a queue that does not exist.
	latestTime atomic.Int64
	busyUntil  atomic.Int64
}

// SetRate sets the capacity and the queue size as a time at that capacity. A rateKbps of zero is
// an outage, and math.Inf(1) is unlimited. Packets in the queue keep their departure times.
func (q *SharedQueue) SetRate(rateKbps float64, queueDuration time.Duration) {
	if rateKbps <= 0 {
		q.queueLimit.Store(-1)
		q.nanosecondsPerByte.Store(math.Float64bits(1))
		return
	}
	nanosecondsPerByte := nanosecondsPerByteAtOneKbps / rateKbps
	q.queueLimit.Store(max(int64(queueDuration), int64(MinQueueBytes*nanosecondsPerByte)))
	q.nanosecondsPerByte.Store(math.Float64bits(nanosecondsPerByte))
}

// Send offers a packet of ipBytes at time now. It returns the time at which the packet leaves the
// queue, or false if the packet is dropped.
func (q *SharedQueue) Send(now time.Duration, ipBytes int) (departureTime time.Duration, isQueued bool) {
	nanosecondsPerByte := math.Float64frombits(q.nanosecondsPerByte.Load())
	if nanosecondsPerByte == 0 {
		return now, true
	}
	serialization := int64(float64(ipBytes)*nanosecondsPerByte + 0.5)
	queueTime := q.advanceTime(int64(now))
	for {
		busyUntil := q.busyUntil.Load()
		wait := max(busyUntil-queueTime, 0)
		// The limit ignores the packet's own size, as a queue counted in packets does. Otherwise a
		// full queue would admit only the smallest packets of its many flows.
		if wait > q.queueLimit.Load() {
			return 0, false
		}
		if q.busyUntil.CompareAndSwap(busyUntil, queueTime+wait+serialization) {
			return now + time.Duration(wait+serialization), true
		}
	}
}

// GetQueueDelay returns how long a packet offered at now waits before its serialization starts.
func (q *SharedQueue) GetQueueDelay(now time.Duration) time.Duration {
	return time.Duration(max(q.busyUntil.Load()-max(q.latestTime.Load(), int64(now)), 0))
}

func (q *SharedQueue) advanceTime(now int64) int64 {
	for {
		latest := q.latestTime.Load()
		if now < latest+int64(sharedClockResolution) || q.latestTime.CompareAndSwap(latest, now) {
			return max(latest, now)
		}
	}
}
