package simulcast

import "time"

// A simulcast sender is Firefox. When its uplink falls far below its rate, it repeats every packet that a NACK or
// transport-wide feedback reports as lost, ahead of new pictures, which takes the narrow link several seconds.
// So the forwarder hides the losses of such an overflow, and tells the sender the link's rate instead.
// See journal/bugs/firefox-uplink-lip-sync.md.
const (
	// The current period and the previous one are judged together.
	overflowPeriod = 150 * time.Millisecond
	// An overflow loses most packets, and at least minOverflowLossCount besides its longest gap, which may be a short outage.
	minOverflowLossCount = 10
	// overflowHoldTime covers the round trip of the limit and the link's queue.
	overflowHoldTime = time.Second
	// limitPercent of the received rate lets the link's queue drain.
	limitPercent = 85
	minLimitKbps = 100
	// The limit rises by raisePercent per raiseInterval, twice as fast as the sender's own estimate.
	// That estimate missed the losses, and so needs a gradual rise to notice the link's queue.
	raisePercent  = 8
	raiseInterval = 500 * time.Millisecond
	// maxLimitKbps is above the rate of all sources of a sender. No message removes a limit.
	maxLimitKbps = 6000
)

type overflowCounts struct {
	startTime                                       time.Duration
	receivedCount, lostCount, maxGapLength, ipBytes int
}

// OverflowMonitor detects that a sender exceeds its uplink by far, and selects its rate limit. The zero value is ready for use.
type OverflowMonitor struct {
	current, previous overflowCounts
	nextSequence      uint16
	isStarted         bool
	// limitKbps is zero until the first overflow.
	limitKbps              int
	isLimitPending         bool
	endTime, nextRaiseTime time.Duration
}

// RemoveEarlierLimit undoes the limit that the previous forwarder of an adopted transport may have set. The last raises repeat that.
func (m *OverflowMonitor) RemoveEarlierLimit() { m.limitKbps = maxLimitKbps * 3 / 4 }

// ObservePacket takes each packet of the transport, with its transport-wide sequence number.
func (m *OverflowMonitor) ObservePacket(now time.Duration, sequence uint16, ipBytes int) {
	if age := now - m.current.startTime; age >= 2*overflowPeriod || !m.isStarted {
		// The rate of a period that includes an outage is not that of the link.
		m.previous, m.current = overflowCounts{startTime: now}, overflowCounts{startTime: now}
		m.nextSequence, m.isStarted = sequence, true
	} else if age >= overflowPeriod {
		m.previous, m.current = m.current, overflowCounts{startTime: now}
	}
	current, previous, distance := &m.current, &m.previous, int(int16(sequence-m.nextSequence))
	current.receivedCount, current.ipBytes = current.receivedCount+1, current.ipBytes+ipBytes
	if distance < 0 {
		current.lostCount--
		return
	}
	if m.nextSequence = sequence + 1; distance == 0 {
		return
	}
	current.lostCount, current.maxGapLength = current.lostCount+distance, max(current.maxGapLength, distance)
	lostCount, duration := previous.lostCount+current.lostCount, now-previous.startTime
	if duration >= overflowPeriod && lostCount >= previous.receivedCount+current.receivedCount &&
		lostCount-max(previous.maxGapLength, current.maxGapLength) >= minOverflowLossCount {
		receivedKbps := (previous.ipBytes + current.ipBytes) * 8 / int(duration.Milliseconds())
		m.limitKbps, m.isLimitPending = max(receivedKbps*limitPercent/100, minLimitKbps), true
		m.endTime, m.nextRaiseTime = now+overflowHoldTime, now+2*overflowHoldTime
	}
}

// IsOverflowing reports whether the sender must not learn of losses.
func (m *OverflowMonitor) IsOverflowing(now time.Duration) bool { return now < m.endTime }

// TakeLimit returns the rate limit that is due to be sent, if any.
func (m *OverflowMonitor) TakeLimit(now time.Duration) (limitKbps int, isDue bool) {
	if m.limitKbps > 0 && m.limitKbps < maxLimitKbps && now >= m.nextRaiseTime {
		m.limitKbps, m.isLimitPending, m.nextRaiseTime = min(m.limitKbps*(100+raisePercent)/100, maxLimitKbps), true, now+raiseInterval
	}
	isDue, m.isLimitPending = m.isLimitPending, false
	return m.limitKbps, isDue
}
