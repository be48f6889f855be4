package meeting

import (
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// statusHoldTime is about how long the re-homing of a full forwarder's viewers occupies the gateways.
const statusHoldTime = 3 * time.Second

// minEstimateRise is the least ratio of a reported estimate to the previous one, unless it is lower.
const minEstimateRise = 1.3

// statusHold delays a client's bandwidth estimates after an offer, in favor of other members' answers.
type statusHold struct {
	releaseTime time.Duration
	// message is the newest status if it is unsent, or nil.
	message *signaling.ServerMessage
	// hasLimitedTile is that function's result for the last status that was sent.
	hasLimitedTile bool
	// knownKbps is the estimate of the last status that was sent. It is zero if that status or the one
	// before it had a restriction, because a client ignores a status of a transport that it is replacing.
	knownKbps      uint32
	hadRestriction bool
}

func hasLimitedTile(status *signaling.ViewerStatus) bool {
	return len(status.Suspended)+len(status.ReducedFrameRate) > 0
}

func hasRestriction(status *signaling.ViewerStatus) bool {
	return hasLimitedTile(status) || status.LayoutRefused
}

// isKnown reports whether status tells the client nothing new. A forwarder also reports changes of layers, and each new transport.
func (h *statusHold) isKnown(status *signaling.ViewerStatus) bool {
	return !hasRestriction(status) && status.EstimateKbps >= h.knownKbps && float64(status.EstimateKbps) < minEstimateRise*float64(h.knownKbps)
}

// sendNotification sends a message of the forwarding coordinator. A change of the suspended or reduced tiles is never held.
func (m *Meeting) sendNotification(client *Client, message *signaling.ServerMessage) {
	hold, status := &client.status, message.ViewerStatus
	switch {
	case status == nil:
		client.send(message)
	case hold.isKnown(status):
		hold.message = nil
	case m.now >= hold.releaseTime || hold.hasLimitedTile || hasLimitedTile(status):
		hold.message = message
		client.sendHeldStatus()
	default:
		if hold.message == nil {
			m.postAfter(hold.releaseTime-m.now, client.sendHeldStatus)
		}
		hold.message = message
	}
}

func (c *Client) sendHeldStatus() {
	hold := &c.status
	if hold.message == nil {
		return
	}
	status := hold.message.ViewerStatus
	if hold.knownKbps = status.EstimateKbps; hold.hadRestriction || hasRestriction(status) {
		hold.knownKbps = 0
	}
	c.send(hold.message)
	hold.message, hold.hasLimitedTile, hold.hadRestriction = nil, hasLimitedTile(status), hasRestriction(status)
}
