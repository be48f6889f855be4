package client

import (
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// maxGatewayDelay exceeds the 1 s within which even an overloaded gateway serves or refuses a handshake, or sends its first heartbeat.
const maxGatewayDelay = 1250 * time.Millisecond

// maxJoinAnswerTime is the time from the start of a connection within which its join is promised an answer.
const maxJoinAnswerTime = 5 * time.Second

// BackupHost is an optional interface of a Host. With it, the engine opens a second WebSocket beside one that
// has stalled before its first message, as it does silently when a NAT changes the client's address.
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
		c.lastID++
		c.backup = backupConnection{id: c.lastID, openTime: now, isUsed: true}
		host.OpenBackupConnection(c.backup.id, c.gatewayURLs[c.gatewayIndex])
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
