package client

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// checkZone returns when the gateway counts as lost together with a forwarder in zone, whose first unanswered check was
// at checkTime. That is never if the gateway has sent a message since, or if no other zone could take the session.
// It requests the next heartbeat early, unless the gateway has announced that it is congested.
func (m *membership) checkZone(now time.Duration, zone string, checkTime time.Duration) time.Duration {
	c := &m.connection
	if !c.isJoined || c.lastMessageTime > checkTime || c.findGatewayZone(c.gatewayIndex) != zone ||
		!slices.ContainsFunc(c.announcedZones, func(other string) bool { return other != zone }) {
		return never
	}
	deadline := c.deadline - (signaling.HeartbeatTimeout - signaling.HeartbeatInterval)
	if c.silenceTimeout == signaling.HeartbeatTimeout {
		if c.heartbeatRequestTime < checkTime {
			c.heartbeatRequestTime = now
			c.sendMessage(&signaling.ClientMessage{Heartbeat: &signaling.Empty{}})
		}
		deadline = min(deadline, c.heartbeatRequestTime+c.roundTripTime)
	}
	return deadline + signaling.ZoneLossHeartbeatMargin
}

func (m *membership) leaveZone(now time.Duration, zone string) {
	m.connection.avoidZone(zone)
	m.replaceConnection(now, errGatewaySilent)
}

// runZoneLossTimer requires an unanswered check. It allows for the answer to a second one.
func (t *transport) runZoneLossTimer(now time.Duration) {
	c, m := &t.checker, t.media
	zone := m.meeting.findForwarder(t.forwarder).Zone
	if zone == "" || t.state != TransportConnected || t != m.getNewestTransport() || !m.pollDeadline(now, c.unansweredSince+minCheckInterval+c.roundTripTime) {
		return
	}
	if m.pollDeadline(now, max(c.unansweredSince+minCheckInterval+2*c.roundTripTime, m.gateway.checkZone(now, zone, c.unansweredSince))) {
		// The resume carries the report.
		c.silenceReportTime, c.wasInterrupted = now, true
		m.gateway.leaveZone(now, zone)
	}
}
