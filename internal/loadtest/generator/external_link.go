package generator

import (
	"net"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

// ExternalLink is a copy of a participant's access link, for a client in another process. It is safe
// for concurrent use.
type ExternalLink struct {
	participant *scenario.Participant
	readClock   func() time.Duration

	mutex            sync.Mutex
	uplink, downlink scheduledLink
	connectionCount  uint64
}

// NewExternalLink returns a link that follows the participant's schedule on readClock, the time of the plan.
func NewExternalLink(participant *scenario.Participant, readClock func() time.Duration) *ExternalLink {
	seed := participant.DeriveSeed("external link")
	return &ExternalLink{
		participant: participant, readClock: readClock,
		uplink: newScheduledLink(participant, true, seed), downlink: newScheduledLink(participant, false, seed+1),
	}
}

// PassDatagram returns the delay of a UDP payload that is sent now, and how many copies of it arrive.
func (l *ExternalLink) PassDatagram(isUplink bool, byteCount int) (delay time.Duration, copyCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	direction, now := &l.downlink, l.readClock()
	if isUplink {
		direction = &l.uplink
	}
	deliveryTime, copyCount := direction.passPacket(now, 0, byteCount+ipOverheadBytes, &history.LinkCounters{})
	return deliveryTime - now, copyCount
}

// DelayConnection waits for the round trip of TCP's handshake, and returns connection with the link's delay.
func (l *ExternalLink) DelayConnection(connection net.Conn) net.Conn {
	l.mutex.Lock()
	l.connectionCount++
	seed := l.participant.DeriveSeed("external link") + l.connectionCount<<8
	l.mutex.Unlock()
	uplink, downlink := newScheduledLink(l.participant, true, seed), newScheduledLink(l.participant, false, seed+1)
	// Each direction has one caller at a time.
	getDelay := func(isUplink bool, byteCount int) time.Duration {
		if isUplink {
			return uplink.getStreamDelay(l.readClock(), byteCount)
		}
		return downlink.getStreamDelay(l.readClock(), byteCount)
	}
	time.Sleep(getDelay(true, 0) + getDelay(false, 0))
	return newDelayedConnection(connection, getDelay, func(time.Time) {})
}
