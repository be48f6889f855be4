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
	// initialRetransmissionTimeout is the time after which TCP first repeats a handshake (RFC 6298).
	initialRetransmissionTimeout = time.Second
	// A sender report has its octet count at octetCountOffset, and at least senderReportBytes.
	octetCountOffset, senderReportBytes = 24, 28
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
		m.replaceConnection(now, errAddressChanged, 0)
	}
}

// handlePathRecovery replaces a connection that was opened during an outage of the link. TCP would repeat its handshake seconds later.
func (m *membership) handlePathRecovery(now time.Duration) {
	if c := &m.connection; c.isOpening && now-c.openTime >= initialRetransmissionTimeout {
		c.failureCount = 0
		m.replaceConnection(now, errGatewaySilent, 0)
	}
}

// observeSenderReport notices a change of address that only a NAT knows of: the forwarder then restarts its octet counts.
func (t *transport) observeSenderReport(now time.Duration, packet []byte) {
	if len(packet) < senderReportBytes || packet[1] != byte(rtcp.TypeSenderReport) {
		return
	}
	r := t.receiver
	slotIndex := (binary.BigEndian.Uint32(packet[rtcpHeaderBytes:]) - r.ssrcBase - signaling.FirstVideoSlotSSRC) / 2
	if slotIndex >= uint32(len(r.videoSlots)) {
		return
	}
	previous, octetCount := &r.videoSlots[slotIndex].octetCount, binary.BigEndian.Uint32(packet[octetCountOffset:])
	if octetCount < *previous {
		// A slot that is idle now would report the same restart later.
		for index := range r.videoSlots {
			r.videoSlots[index].octetCount = 0
		}
		t.media.addressChangeDeadline = min(t.media.addressChangeDeadline, now+statisticsDelay)
		t.media.scheduleTimer(t.media.addressChangeDeadline)
	}
	*previous = octetCount
}
