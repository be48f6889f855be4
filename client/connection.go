package client

import (
	"errors"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

var (
	errGatewaySilent     = errors.New("client: the gateway sent no message in time")
	errGatewayOverloaded = errors.New("client: the gateway has no processor time for a new connection")
)

// gatewayConnection is the session's WebSocket, across reconnections.
type gatewayConnection struct {
	*environment
	// gatewayURLs is replaced and never modified, because it starts as Config.GatewayURLs.
	gatewayURLs  []string
	gatewayIndex int
	// announcedURLs and announcedZones are those of the last acknowledged join or resume.
	announcedURLs, announcedZones []string
	// deadline is the silence timeout while isOpen, and otherwise the time of the next connection.
	deadline time.Duration
	// silenceTimeout is the longest silence after a message of this connection.
	silenceTimeout       time.Duration
	lastMessageTime      time.Duration
	heartbeatRequestTime time.Duration
	// openTime is when the last connection was opened.
	openTime time.Duration
	// progressTime is the end of the connection's latest handshake, or openTime.
	progressTime time.Duration
	// roundTripTime comes from the handshakes. It applies to the next connection until that measures one.
	roundTripTime time.Duration
	// lastID is the highest ID of any connection, including backups.
	id, lastID ConnectionID
	backup     backupConnection
	// failureCount counts the connections since the last acknowledged join or resume.
	failureCount int
	// unavailableCount counts those that the client has left because their gateway could not serve the join.
	unavailableCount int
	isOpen           bool
	// isOpening implies isOpen, and that the connection has delivered no message.
	isOpening bool
	// hasAnswer is set once the connection has answered a request.
	hasAnswer bool
	// isJoined implies isOpen, and that the join or resume of this connection was acknowledged.
	isJoined bool
	// hasAvoidedOwnerZone applies until the next acknowledged join or resume.
	hasAvoidedOwnerZone bool
}

func (c *gatewayConnection) isCurrent(id ConnectionID) bool { return c.isOpen && id == c.id }

func (c *gatewayConnection) openSocket(now time.Duration) {
	c.lastID++
	c.markOpening(c.lastID, now)
	c.host.OpenConnection(c.id, c.gatewayURLs[c.gatewayIndex])
	c.runBackupTimer(now)
}

func (c *gatewayConnection) markOpening(id ConnectionID, openTime time.Duration) {
	c.id, c.isOpen, c.openTime, c.silenceTimeout = id, true, openTime, signaling.HeartbeatTimeout
	c.isOpening, c.hasAnswer, c.progressTime = true, false, openTime
	c.deadline = c.getHandshakeDeadline()
	c.scheduleTimer(c.deadline)
}

func (c *gatewayConnection) closeSocket() {
	c.closeBackup()
	if c.isOpen {
		c.isOpen, c.isOpening, c.isJoined = false, false, false
		c.host.CloseConnection(c.id)
	}
}

// drawBackoff returns a delay that doubles after each attemptCount failures, and is zero until then.
func (c *gatewayConnection) drawBackoff(attemptCount int) time.Duration {
	doublingCount := c.failureCount / attemptCount
	if doublingCount == 0 {
		return 0
	}
	limit := min(signaling.MinReconnectionDelay<<min(doublingCount, 8), signaling.MaxReconnectionDelay)
	return limit/2 + time.Duration(c.random.Int64N(int64(limit/2)))
}

// scheduleReconnection closes the socket. The next one goes to the next gateway at reconnectionTime.
func (c *gatewayConnection) scheduleReconnection(reconnectionTime time.Duration) {
	c.deadline = reconnectionTime
	c.failureCount++
	c.gatewayIndex = (c.gatewayIndex + 1) % len(c.gatewayURLs)
	c.closeSocket()
	c.scheduleTimer(c.deadline)
}

// keepGateway cancels the step to the next gateway of the following scheduleReconnection.
func (c *gatewayConnection) keepGateway() { c.gatewayIndex += len(c.gatewayURLs) - 1 }

// avoidZone makes the following scheduleReconnection skip the next gateways that are known to be in zone, unless all are.
func (c *gatewayConnection) avoidZone(zone string) {
	for offset := range len(c.gatewayURLs) - 1 {
		if zone == "" || c.findGatewayZone(c.gatewayIndex+offset+1) != zone {
			c.gatewayIndex += offset
			return
		}
	}
}

// avoidOwnerZone is avoidZone for the first announced zone, which is the owner's. It has an effect
// only once, because that zone may be the only one that reaches the owner.
func (c *gatewayConnection) avoidOwnerZone() {
	if !c.hasAvoidedOwnerZone && len(c.announcedZones) > 0 {
		c.avoidZone(c.announcedZones[0])
		c.hasAvoidedOwnerZone = true
	}
}

// findGatewayZone returns "" for a gateway that was not announced.
func (c *gatewayConnection) findGatewayZone(gatewayIndex int) string {
	if index := slices.Index(c.announcedURLs, c.gatewayURLs[gatewayIndex%len(c.gatewayURLs)]); index >= 0 && index < len(c.announcedZones) {
		return c.announcedZones[index]
	}
	return ""
}

// markJoined records an acknowledged join or resume.
func (c *gatewayConnection) markJoined(announcedURLs, announcedZones []string) {
	c.isJoined = true
	c.recordGateways(announcedURLs, announcedZones)
}

// recordGateways follows a join that was acknowledged or waits in the lobby, and each later announcement.
func (c *gatewayConnection) recordGateways(announcedURLs, announcedZones []string) {
	c.announcedURLs, c.announcedZones, c.failureCount, c.hasAvoidedOwnerZone = announcedURLs, announcedZones, 0, false
	c.gatewayURLs, c.gatewayIndex = c.mergeGatewayURLs(c.gatewayURLs[c.gatewayIndex], announcedURLs), 0
	c.backup.isUsed, c.unavailableCount = false, 0
}

// applyAnnouncement takes the list of a refusal only if it has more distinct URLs than the known one. Otherwise each refusal
// of an outage would restart the backoff and the pass over the gateways. Gateways behind one load balancer share a URL.
func (c *gatewayConnection) applyAnnouncement(announcement *signaling.GatewayAnnouncement, isRefusal bool) {
	if !isRefusal || len(slices.Compact(slices.Sorted(slices.Values(announcement.GatewayURLs)))) > len(c.gatewayURLs) {
		c.recordGateways(announcement.GatewayURLs, announcement.GatewayZones)
	}
}

// sendMessage drops message while no connection has joined. A resume restores what it would have said.
func (c *gatewayConnection) sendMessage(message *signaling.ClientMessage) {
	if c.isJoined {
		c.host.SendMessage(c.id, message)
	}
}

// recordMessage restarts the silence timeout.
func (c *gatewayConnection) recordMessage(now time.Duration, message *signaling.ServerMessage) {
	c.isOpening, c.hasAnswer, c.lastMessageTime = false, c.hasAnswer || message.RequestID != 0, now
	c.closeBackup()
	if message.HeartbeatIntervalMs != 0 {
		c.silenceTimeout = signaling.HeartbeatTimeout + time.Duration(message.HeartbeatIntervalMs)*time.Millisecond - signaling.HeartbeatInterval
	}
	c.deadline = now + c.silenceTimeout + c.getRetransmissionAllowance()
	c.scheduleTimer(c.deadline)
}

// followHandshakes restarts the timeout of an opening connection at its latest handshake, and reports whether there is one.
func (c *gatewayConnection) followHandshakes() bool {
	monitor, isMonitored := c.host.(HandshakeMonitor)
	if !c.isOpening || !isMonitored {
		return false
	}
	progress := monitor.GetHandshakeProgress()
	if progress.Elapsed == 0 {
		return false
	}
	c.progressTime, c.roundTripTime = c.openTime+progress.Elapsed, min(progress.RoundTripTime, signaling.MaxRoundTripTime)
	c.deadline = c.getHandshakeDeadline()
	return true
}

// getRetransmissionAllowance returns what the link adds to a timeout: the round trip of an exchange,
// and another in which TCP repairs a lost segment.
func (c *gatewayConnection) getRetransmissionAllowance() time.Duration { return 2 * c.roundTripTime }

// getHandshakeDeadline also allows the time that a replacement would need to get as far, which covers TCP's backoff.
func (c *gatewayConnection) getHandshakeDeadline() time.Duration {
	replacementTime := min(c.progressTime-c.openTime, signaling.HandshakeCount*c.roundTripTime) + c.roundTripTime
	deadline := c.progressTime + min(signaling.FirstMessageTimeout<<min(c.failureCount/2, 8), signaling.MaxFirstMessageTimeout) + max(c.getRetransmissionAllowance(), replacementTime)
	if c.backup.id != 0 {
		// The timeout would also close the backup, which is closer to an answer than a replacement.
		return max(deadline, c.getBackupTime()+(signaling.HandshakeCount+1)*c.roundTripTime)
	}
	return deadline
}

// mergeGatewayURLs lists current, then announced from a random index, then the configured URLs, without
// duplicates. The random index spreads the clients of a failed gateway.
func (c *gatewayConnection) mergeGatewayURLs(current string, announced []string) []string {
	offset := c.random.IntN(max(len(announced), 1))
	merged := []string{current}
	var former []string
	if len(announced) == 1 {
		// No later message says that the other gateways have restarted.
		former = c.gatewayURLs
	}
	for _, url := range slices.Concat(announced[offset:], announced[:offset], c.config.GatewayURLs, former) {
		if !slices.Contains(merged, url) {
			merged = append(merged, url)
		}
	}
	return merged
}
