package client

import (
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// maxGatewayDelay exceeds the 1 s within which even an overloaded gateway serves or refuses a handshake, or sends its first heartbeat.
const maxGatewayDelay = 1250 * time.Millisecond

// maxJoinAnswerTime is the time from the start of a connection within which its join is promised an answer.
const maxJoinAnswerTime = 5 * time.Second

// maxFirstAnswerDelay is the time from the end of its handshakes within which a gateway answers a connection's first join.
const maxFirstAnswerDelay = 3500 * time.Millisecond

// BackupHost is an optional interface of a Host. With it, the engine opens a second WebSocket beside one that
// has stalled before its first answer, as it does silently when a NAT changes the client's address.
type BackupHost interface {
	HandshakeMonitor
	// OpenBackupConnection starts that WebSocket, for example with OpenBackupWebSocket. The host reports the
	// end of its handshakes to Engine.HandleBackupOpened, and the rest as for Host.OpenConnection.
	// If the engine closes the other connection first, this one becomes the open connection.
	OpenBackupConnection(connection ConnectionID, gatewayURL string)
}

// backupConnection carries no message until the stalled connection is closed, so the gateway sees an ordinary reconnection.
type backupConnection struct {
	// id is zero unless the connection is open.
	id       ConnectionID
	openTime time.Duration
	// isUsed applies until the next acknowledged join or resume, or a newcomer's refused handshake, so each adds at most one connection to a gateway's load.
	isUsed bool
}

// runBackupTimer opens the backup connection if one is due. TCP repeats its own handshake from any new
// address, so only a connection that has completed it can stall.
func (c *gatewayConnection) runBackupTimer(now time.Duration) {
	host, isSupported := c.host.(BackupHost)
	switch {
	case !isSupported || !c.isOpening || c.backup.isUsed:
	case c.progressTime == c.openTime:
		c.scheduleTimer(now + maxGatewayDelay)
	case c.pollDeadline(now, c.getBackupTime()):
		c.openBackup(now, host)
	}
}

func (c *gatewayConnection) openBackup(now time.Duration, host BackupHost) {
	c.lastID++
	c.backup = backupConnection{id: c.lastID, openTime: now, isUsed: true}
	host.OpenBackupConnection(c.backup.id, c.gatewayURLs[c.gatewayIndex])
}

// runOverdueJoinTimer opens the backup for a newcomer's first join at a congested gateway. The heartbeats of that gateway are
// too rare to show a lost connection, and it takes signaling.OverloadRefusalDelay to refuse the next one. The backup's handshakes
// end no sooner than the answer is overdue, shortly before the join's timeout would have caused the same handshakes.
func (m *membership) runOverdueJoinTimer(now time.Duration) {
	c, join := &m.connection, m.requests.join
	host, isSupported := m.host.(BackupHost)
	if !isSupported || !c.isOpen || c.hasAnswer || c.backup.isUsed || c.silenceTimeout <= signaling.HeartbeatTimeout ||
		join == nil || !join.isInFlight || join.message.Join.Resume {
		return
	}
	overdueTime := c.progressTime + maxFirstAnswerDelay + c.roundTripTime
	if m.pollDeadline(now, overdueTime-signaling.HandshakeCount*c.roundTripTime) {
		c.openBackup(now, host)
		// A timeout would also close the backup.
		resultTime := now + maxGatewayDelay + signaling.HandshakeCount*c.roundTripTime
		c.deadline, join.deadline = max(c.deadline, resultTime), max(join.deadline, resultTime)
	}
}

// getBackupTime returns when the next message is later than any gateway would send it. On a long path, a backup must open sooner
// to be answered within maxJoinAnswerTime. It does so if an idle gateway's message is overdue by then.
func (c *gatewayConnection) getBackupTime() time.Duration {
	jitter := c.roundTripTime / 8
	dueTime := c.progressTime + c.roundTripTime
	latestTime := c.openTime + maxJoinAnswerTime - (signaling.HandshakeCount+1)*c.roundTripTime - jitter
	if latestTime < dueTime+jitter {
		return dueTime + maxGatewayDelay
	}
	return min(dueTime+maxGatewayDelay, latestTime)
}

func (c *gatewayConnection) closeBackup() {
	if id := c.backup.id; id != 0 {
		c.backup.id = 0
		c.host.CloseConnection(id)
	}
}

// HandleBackupOpened reports that the WebSocket of BackupHost.OpenBackupConnection has completed its handshakes.
// It replaces the other connection, unless that has made progress meanwhile.
func (e *Engine) HandleBackupOpened(now time.Duration, connection ConnectionID) {
	m, c := &e.membership, &e.membership.connection
	if connection == 0 || connection != c.backup.id {
		return
	}
	if m.followHandshakes(); c.progressTime >= c.backup.openTime {
		c.closeBackup()
		return
	}
	c.host.CloseConnection(c.id)
	c.backup.id = 0
	c.markOpening(connection, c.backup.openTime)
	m.requests.interruptAttempts(now)
	m.sendWaitingRequests(now)
}
