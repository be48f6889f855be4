package forwarding

import "time"

const (
	// silenceWindow is how long a client's report of silence counts.
	silenceWindow = 2 * time.Second
	// silenceCheckInterval repeats a report to a global leader that is being elected, or still reaches the forwarder's zone.
	silenceCheckInterval = 100 * time.Millisecond
)

// ReportSilence records that a client receives nothing on a transport. If that holds for
// most of the meeting's transports on one forwarder, it appears in Effects.Unreachable.
func (c *Coordinator) ReportSilence(now time.Duration, index uint32, transportID uint16) {
	t := c.members[index].findTransport(func(t *transport) bool { return t.id == transportID && t.state == stateActive })
	if t != nil {
		t.silenceTime, t.forwarder.lastSilenceTime, t.member.silentForwarder = now, now, t.forwarder
	}
}

func (t *transport) recordConnection(isConnected bool) {
	if isConnected && !t.hasKeys {
		t.member.silentForwarder, t.member.triedForwarders, t.member.prefersFallback = nil, nil, t.forwarder.isFallback
	}
	t.hasKeys = isConnected
}

// reportUnreachable names each forwarder that is silent for most of its clients.
func (c *Coordinator) reportUnreachable(now time.Duration) {
	for _, f := range c.forwarders {
		if f.isCloseSent || !f.hasSilenceReport(now) && !f.wasSilent {
			continue
		}
		if now >= f.nextSilenceCheckTime {
			f.nextSilenceCheckTime = now + silenceCheckInterval
			if f.wasSilent = f.isSilent(now); f.wasSilent {
				c.effects.Unreachable = append(c.effects.Unreachable, f.incarnation)
			}
		}
		c.wakeAt(f.nextSilenceCheckTime)
	}
}

func (f *forwarder) hasSilenceReport(now time.Duration) bool {
	return f.lastSilenceTime != 0 && now-f.lastSilenceTime <= silenceWindow
}

func (f *forwarder) isSilent(now time.Duration) bool {
	if f.lastSilenceTime == 0 {
		return false
	}
	silentCount := 0
	for t := range f.transports {
		if t.isSilent(now) {
			silentCount++
		}
	}
	return 2*silentCount > len(f.transports)
}

// A client reports a silence once, and then replaces its transport. The silence lasts until a handshake completes.
func (t *transport) isSilent(now time.Duration) bool {
	return t.silenceTime != 0 && now-t.silenceTime <= silenceWindow || t.forwarder != nil && t.member.silentForwarder == t.forwarder && t.member.isAwaitingHandshake()
}

// IsSilent reports whether a report of silence by the member with index still counts.
func (c *Coordinator) IsSilent(now time.Duration, index uint32) bool {
	m := c.members[index]
	return m != nil && m.findTransport(func(t *transport) bool { return t.isSilent(now) }) != nil
}

func (m *member) isAwaitingHandshake() bool {
	newest := m.findNewestTransport()
	return m.isConnected && newest != nil && !newest.hasKeys
}
