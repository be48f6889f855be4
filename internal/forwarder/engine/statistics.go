package engine

import "time"

// Counters are the cumulative totals of one loop. Bytes are counted at the IP level.
type Counters struct {
	ReceivedDatagrams uint64
	// RejectedDatagrams were malformed, unauthenticated, replayed or from an unknown address.
	RejectedDatagrams uint64
	// SentMessages counts segmented messages, each of which holds one or more of SentDatagrams.
	SentMessages, SentDatagrams, SentBytes uint64
	// PaddingBytes were added to equalize segment sizes. ProbeBytes measured a viewer's link.
	PaddingBytes, ProbeBytes uint64
	// Copies is the part of Retransmissions that no viewer has requested.
	Retransmissions, Copies uint64
	// KeyframeRequests, RepairRequests and RateLimitRequests were sent to publishers.
	KeyframeRequests, RepairRequests, RateLimitRequests uint64
	// RelayBytes went to other forwarders.
	RelayBytes uint64
	// UnleasedMessages were discarded because the lease was not held.
	UnleasedMessages                      uint64
	CompletedHandshakes, FailedHandshakes uint64
	Adoptions                             uint64
}

// Statistics is a snapshot of one loop, at most one maintenance interval old.
type Statistics struct {
	Counters
	// Time is the loop's clock at the snapshot.
	Time time.Duration
	// SocketDrops counts receive buffer overflows and refused sends.
	SocketDrops  uint64
	SessionCount int
	// Utilization is the smoothed share of time in which the loop was not waiting.
	Utilization float64
	// Shedding reports that some viewers are denied enhancement layers because of overload.
	Shedding bool
	// NeedsRelief reports that the shortage is large enough to move meetings.
	NeedsRelief bool
	// GrantedCores, unless zero, is the CPU time per second that the process has just got while the loop lacked it.
	GrantedCores float64
	// HasCPUShortage reports that the loop has lacked CPU time within denialDuration, and not only in a single stall.
	HasCPUShortage bool
}

// GetStatistics returns the latest snapshot. The caller must not modify it.
func (l *Loop) GetStatistics() *Statistics { return l.statistics.Load() }

func (l *Loop) publishStatistics() {
	socket := l.socket.GetStatistics()
	l.statistics.Store(&Statistics{
		Counters:       l.counters,
		Time:           l.now,
		SocketDrops:    socket.ReceiveDropCount + socket.SendDropCount,
		SessionCount:   len(l.sessions.byFragment),
		Utilization:    l.governor.GetUtilization(),
		Shedding:       l.governor.IsShedding(),
		GrantedCores:   l.getGrantedCores(),
		NeedsRelief:    l.governor.NeedsRelief(),
		HasCPUShortage: l.now-l.denial.lastSustainedShortageTime < denialDuration,
	})
}
