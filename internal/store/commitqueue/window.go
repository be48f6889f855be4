package commitqueue

import "time"

const (
	// targetLatency is the round trip of a group at which the windows of all processes stop growing.
	targetLatency = 300 * time.Millisecond
	// minWindowOperationCount is what a slow disk commits per round trip and gateway. The minimum
	// windows of 100 gateways are under a second of the store's work.
	minWindowOperationCount = 256
	maxWindowOperationCount = maxGroupsInFlight * MaxGroupOperationCount
	// windowIncrement and windowDecreasePercent make the windows of competing processes converge, as in TCP.
	windowIncrement       = 16
	windowDecreasePercent = 30
)

// window limits the operations in flight, so that the store's own queue stays near targetLatency.
type window struct {
	operationCount int
	decreaseTime   time.Duration
}

// observeGroup adapts the window to a group of groupCount operations that started at startTime. inFlightCount includes them.
func (w *window) observeGroup(now, startTime time.Duration, groupCount, inFlightCount int) {
	switch latency := now - startTime; {
	case latency < targetLatency/2:
		w.operationCount += max(groupCount, windowIncrement)
	case latency < targetLatency:
		w.operationCount += windowIncrement
	case startTime >= w.decreaseTime:
		// An earlier group does not show the effect of the last decrease.
		w.operationCount, w.decreaseTime = min(w.operationCount, inFlightCount)*(100-windowDecreasePercent)/100, now
	}
	w.operationCount = min(max(w.operationCount, minWindowOperationCount), maxWindowOperationCount)
}
