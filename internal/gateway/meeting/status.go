package meeting

import (
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// statusHoldTime is about how long the re-homing of a full forwarder's viewers occupies the gateways.
const statusHoldTime = 3 * time.Second

// statusHold delays a client's bandwidth estimates after an offer, in favor of other members' answers.
type statusHold struct {
	releaseTime time.Duration
	// message is the newest status if it is unsent, or nil.
	message *signaling.ServerMessage
	// hasSuspension is true if the last status that was sent suspends a tile.
	hasSuspension bool
}

// sendNotification sends a message of the forwarding coordinator. A change of the suspended tiles is never held.
func (m *Meeting) sendNotification(client *Client, message *signaling.ServerMessage) {
	hold, status := &client.status, message.ViewerStatus
	switch {
	case status == nil:
		client.send(message)
	case m.now >= hold.releaseTime || hold.hasSuspension || len(status.Suspended) > 0:
		hold.message, hold.hasSuspension = nil, len(status.Suspended) > 0
		client.send(message)
	default:
		if hold.message == nil {
			m.postAfter(hold.releaseTime-m.now, client.sendHeldStatus)
		}
		hold.message = message
	}
}

func (c *Client) sendHeldStatus() {
	if message := c.status.message; message != nil {
		c.status.message = nil
		c.send(message)
	}
}
