package forwarding

import "time"

// silenceWindow is how long a client's report of silence counts.
const silenceWindow = 2 * time.Second

// ReportSilence records that a client receives nothing on a transport. If that holds for
// most of the meeting's transports on one forwarder, it appears in Effects.Silent.
func (c *Coordinator) ReportSilence(now time.Duration, index uint32, transportID uint16) {
	t := c.members[index].findTransport(func(t *transport) bool { return t.id == transportID && t.state == stateActive })
	if t != nil {
		t.silenceTime, t.forwarder.lastSilenceTime = now, now
	}
}

func (f *forwarder) isSilent(now time.Duration) bool {
	if f.lastSilenceTime == 0 || now-f.lastSilenceTime > silenceWindow {
		return false
	}
	silentCount := 0
	for t := range f.transports {
		if t.silenceTime != 0 && now-t.silenceTime <= silenceWindow {
			silentCount++
		}
	}
	return 2*silentCount > len(f.transports)
}
