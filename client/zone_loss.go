package client

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// getZoneLossDeadline returns when the gateway counts as lost together with a forwarder in zone, whose last datagram arrived
// at arrivalTime. That is never if the gateway has sent a message since, or if no other zone could take the session.
func (m *membership) getZoneLossDeadline(zone string, arrivalTime time.Duration) time.Duration {
	c := &m.connection
	if !c.isJoined || c.lastMessageTime > arrivalTime || c.findGatewayZone(c.gatewayIndex) != zone ||
		!slices.ContainsFunc(c.announcedZones, func(other string) bool { return other != zone }) {
		return never
	}
	return c.deadline - (signaling.HeartbeatTimeout - signaling.HeartbeatInterval) + signaling.ZoneLossHeartbeatMargin
}

func (m *membership) leaveZone(now time.Duration, zone string) {
	m.connection.avoidZone(zone)
	m.replaceConnection(now, errGatewaySilent, 0)
}

// runZoneLossTimer requires an unanswered check. It allows for the answer to a second one.
func (t *transport) runZoneLossTimer(now time.Duration) {
	c, m := &t.checker, t.media
	zone := m.meeting.findForwarder(t.forwarder).Zone
	if zone != "" && t.state == TransportConnected && t == m.getNewestTransport() &&
		m.pollDeadline(now, max(c.unansweredSince+minCheckInterval+2*c.roundTripTime, m.gateway.getZoneLossDeadline(zone, c.lastArrivalTime))) {
		// The resume carries the report.
		c.silenceReportTime, c.wasInterrupted = now, true
		m.gateway.leaveZone(now, zone)
	}
}
