package client

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/pion/rtcp"

	"github.com/galewood-learning/galemeet/api/signaling"
)

const (
	// statisticsDelay is the mean time in which the browser client, which polls its statistics, sees a sender report.
	statisticsDelay = 125 * time.Millisecond
	// A sender report has its counts at these offsets, and at least senderReportBytes.
	packetCountOffset, octetCountOffset, senderReportBytes = 20, 24, 28
)

var errAddressChanged = errors.New("client: the local address has changed")

// HandleAddressChange announces a new local address to the forwarders at once,
// and replaces the connection to the gateway, which TCP binds to the old address.
func (e *Engine) HandleAddressChange(now time.Duration) {
	e.media.checkConnectivity(now)
	e.membership.handleAddressChange(now)
}

// handleAddressChange reconnects to the same gateway, which is not at fault.
func (m *membership) handleAddressChange(now time.Duration) {
	if m.connection.isOpen {
		m.connection.keepGateway()
		m.replaceConnection(now, errAddressChanged)
	}
}

// handlePathRecovery ends the backoff that an outage of the link has caused, the client's own or that of TCP's handshake.
func (m *membership) handlePathRecovery(now time.Duration) {
	if c := &m.connection; !c.isOpen {
		c.failureCount, c.deadline = 0, now
		if join := m.requests.join; join != nil {
			c.deadline = max(now, join.deadline)
		}
		m.scheduleTimer(c.deadline)
	} else if c.isOpening && now-c.openTime >= signaling.InitialRetransmissionTimeout {
		c.failureCount = 0
		m.replaceConnection(now, errGatewaySilent)
	}
}

// observeSenderReport notices a change of address that only a NAT and the forwarder know of.
func (t *transport) observeSenderReport(now time.Duration, packet []byte) {
	if len(packet) < senderReportBytes || packet[1] != byte(rtcp.TypeSenderReport) {
		return
	}
	if t.media.config.ReportSenderClocks {
		t.reportSenderClock(now, packet)
	}
	t.observeSlotStatus(now, binary.BigEndian.Uint32(packet[rtcpHeaderBytes:])-t.receiver.ssrcBase, binary.BigEndian.Uint32(packet[octetCountOffset:]))
	if packetCount := binary.BigEndian.Uint32(packet[packetCountOffset:]); signaling.HasLaterAddress(packetCount, t.receiver.reportedPacketCount) {
		t.receiver.reportedPacketCount = packetCount
		t.media.scheduleReconnection(now)
	}
}

// scheduleReconnection replaces the gateway connection when a browser would have seen the reason in its statistics.
func (m *mediaConnection) scheduleReconnection(now time.Duration) {
	m.addressChangeDeadline = min(m.addressChangeDeadline, now+statisticsDelay)
	m.scheduleTimer(m.addressChangeDeadline)
}
