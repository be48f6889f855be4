package forwarding

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

const (
	// handOverReportTimeout exceeds the time for which a forwarder waits for a keyframe before it stops.
	handOverReportTimeout = 1500 * time.Millisecond
	// publisherSwitchTimeout is how long after a publisher's adoption its viewers' hand-overs wait for its keyframe.
	// It covers the publisher's round trip. A starved forwarder may get that keyframe a second later.
	publisherSwitchTimeout = 150 * time.Millisecond
	// maxSmoothGap is the longest interruption that, with a picture interval, is no freeze.
	maxSmoothGap = 150 * time.Millisecond
	// uplinkDrainTimeout is how long the previous transport still receives after its adoption.
	uplinkDrainTimeout = 500 * time.Millisecond
)

// advanceHandOvers follows syncPublishers, so that a forwarder knows which publishers move when it starts a hand-over.
func (c *Coordinator) advanceHandOvers(now time.Duration) {
	var mainPublishers map[uint32]bool
	for _, t := range c.moves.successors {
		if !t.isHeld() {
			continue
		}
		switch old := t.findPredecessor(); {
		case old == nil:
			c.takeOver(now, t, nil)
		case t.state == stateHeld && (t.isAdopted || t.hasKeys):
			if mainPublishers == nil {
				mainPublishers = c.listMainPublishers()
			}
			// Viewers wait for the keyframe with which this publisher starts, so it waits for one itself only if
			// its own main tile would otherwise freeze, for its round trip and that of the tile's publisher.
			isAwaited := t.isAdopted && mainPublishers[t.member.Index]
			gap := t.member.adoption.roundTripTime
			if publisher := c.findMainPublisher(t.member); publisher != nil {
				gap += publisher.adoption.roundTripTime
			}
			c.startHandOver(now, t, &clusterpb.HandOver{Transport: old.getKey(), IsImmediate: isAwaited && gap <= maxSmoothGap, IsImmediateIfLate: isAwaited})
		case t.isHandingOver() && now >= t.reportDeadline:
			c.releaseTransport(old)
			c.takeOver(now, t, nil)
		case t.state == stateAwaitingKeyframe && c.hasMainPublisherSwitched(now, t.member):
			c.startHandOver(now, t, &clusterpb.HandOver{Transport: old.getKey(), IsImmediate: true})
		}
		if t.isHandingOver() {
			c.wakeAt(t.reportDeadline)
		}
	}
	c.moves.successors = slices.DeleteFunc(c.moves.successors, func(t *transport) bool { return !t.isHeld() })
}

// findMainPublisher returns the member in viewer's main tile, or nil.
func (c *Coordinator) findMainPublisher(viewer *member) *member {
	if viewer.subscription == nil || len(viewer.subscription.Tiles) == 0 {
		return nil
	}
	return c.members[viewer.subscription.Tiles[0].SourceID.GetMemberIndex()]
}

// hasMainPublisherSwitched reports whether the source of viewer's main tile has left its old transport publisherSwitchTimeout ago.
func (c *Coordinator) hasMainPublisherSwitched(now time.Duration, viewer *member) bool {
	publisher := c.findMainPublisher(viewer)
	if publisher == nil {
		return false
	}
	newest := publisher.findNewestTransport()
	if newest == nil || newest.switchTime == 0 || newest.findPredecessor() == nil {
		return false
	}
	if deadline := newest.switchTime + publisherSwitchTimeout; now < deadline {
		c.wakeAt(deadline)
		return false
	}
	return true
}

// listMainPublishers returns the indexes of the members that are in some member's main tile.
func (c *Coordinator) listMainPublishers() map[uint32]bool {
	indexes := map[uint32]bool{}
	for _, m := range c.members {
		if m.subscription != nil && len(m.subscription.Tiles) > 0 {
			indexes[m.subscription.Tiles[0].SourceID.GetMemberIndex()] = true
		}
	}
	return indexes
}

func (c *Coordinator) startHandOver(now time.Duration, successor *transport, handOver *clusterpb.HandOver) {
	successor.reportDeadline = cmp.Or(successor.reportDeadline, now+handOverReportTimeout)
	c.sendCommand(successor.findPredecessor().forwarder, &clusterpb.Command{Kind: &clusterpb.Command_HandOver{HandOver: handOver}})
	if handOver.IsImmediate {
		c.enterActiveState(now, successor, stateAwaitingStop)
	} else {
		c.enterActiveState(now, successor, stateAwaitingKeyframe)
	}
}

func (c *Coordinator) handleHandedOver(now time.Duration, old *transport, report *clusterpb.HandedOver) {
	successor := old.member.findTransport(func(t *transport) bool { return t.isHandingOver() && t.id > old.id })
	if successor == nil {
		return
	}
	if !successor.followsPredecessor {
		report = nil
	}
	c.takeOver(now, successor, report)
}

// takeOver lets t send. report is nil if the positions of the previous transport are unknown.
func (c *Coordinator) takeOver(now time.Duration, t *transport, report *clusterpb.HandedOver) {
	takeOver := &clusterpb.TakeOver{Transport: t.getKey(), MaxReplayAgeMs: report.GetMaxReplayAgeMs(), Positions: report.GetPositions()}
	c.sendCommand(t.forwarder, &clusterpb.Command{Kind: &clusterpb.Command_TakeOver{TakeOver: takeOver}})
	c.enterActiveState(now, t, stateSending)
}
