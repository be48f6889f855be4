package engine

import "time"

const (
	// idlePollInterval is the sleep of a loop whose clients get no media. Their reports, connectivity
	// checks and unwatched pictures can wait, and a wake-up costs as much as ten of them.
	idlePollInterval = 10 * time.Millisecond
	// minIdleDatagramCount per maintenance interval is two for each poll. For fewer, a wake-up per datagram is cheaper.
	minIdleDatagramCount = uint64(2 * maintenanceInterval / idlePollInterval)
)

// idleDetector recognizes a loop that only receives from its clients.
type idleDetector struct {
	// datagramCount is the loop's total at the last maintenance.
	datagramCount       uint64
	hasActivity, isIdle bool
}

// noteActivity is called for each task, relay message and packet that has a subscriber.
func (d *idleDetector) noteActivity() { d.hasActivity, d.isIdle = true, false }

// endInterval is called at each maintenance, with the loop's total of received datagrams.
func (d *idleDetector) endInterval(datagramCount uint64) {
	*d = idleDetector{datagramCount: datagramCount, isIdle: !d.hasActivity && datagramCount >= d.datagramCount+minIdleDatagramCount}
}
