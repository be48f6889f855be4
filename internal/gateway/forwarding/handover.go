package forwarding

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

// In a planned move, the successor sends nothing until the previous transport has stopped and reported
// its positions. So no packet reaches the client twice, and its link never carries both.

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

// handOverPhase is the progress of the hand-over from a transport's predecessor.
type handOverPhase uint8

const (
	// handOverNone lets the transport send: it had no predecessor, or TakeOver was sent. All other phases hold it.
	handOverNone handOverPhase = iota
	// handOverPending precedes the first HandOver.
	handOverPending
	// handOverAtKeyframe and handOverImmediate wait for the answer to a HandOver without and with is_immediate.
	handOverAtKeyframe
	handOverImmediate
)

// succession is the state of a transport that was admitted while an earlier one delivered the media.
type succession struct {
	handOverPhase handOverPhase
	// reportDeadline is set when HandOver is sent.
	reportDeadline time.Duration
	// followsPredecessor is false if a transport between the two has been active. The predecessor's positions are then outdated.
	followsPredecessor bool
	// switchTime is when the client reached the transport, if it is adopted.
	switchTime time.Duration
}

func (s *succession) isHeld() bool { return s.handOverPhase != handOverNone }

func (c *Coordinator) holdSuccessor(t *transport) {
	if !t.isHeld() {
		t.handOverPhase, c.moves.successors = handOverPending, append(c.moves.successors, t)
	}
}

// advanceHandOvers follows syncPublishers, so that a forwarder knows which publishers move when it starts a hand-over.
func (c *Coordinator) advanceHandOvers(now time.Duration) {
	var mainPublishers map[uint32]bool
	for _, t := range c.moves.successors {
		if t.state != stateActive || !t.isHeld() {
			continue
		}
		switch old := t.findPredecessor(); {
		case old == nil:
			c.takeOver(now, t, nil)
		case t.handOverPhase == handOverPending && (t.isAdopted() || t.hasKeys):
			if mainPublishers == nil {
				mainPublishers = c.listMainPublishers()
			}
			// Viewers wait for the keyframe with which this publisher starts, so it waits for one itself only if
			// its own main tile would otherwise freeze, for its round trip and that of the tile's publisher.
			isAwaited := t.isAdopted() && mainPublishers[t.member.Index]
			gap := t.member.adoption.roundTripTime
			if publisher := c.findMainPublisher(t.member); publisher != nil {
				gap += publisher.adoption.roundTripTime
			}
			c.startHandOver(now, t, &clusterpb.HandOver{Transport: old.getKey(), IsImmediate: isAwaited && gap <= maxSmoothGap, IsImmediateIfLate: isAwaited})
		case t.handOverPhase > handOverPending && now >= t.reportDeadline:
			c.releaseTransport(old)
			c.takeOver(now, t, nil)
		case t.handOverPhase == handOverAtKeyframe && c.hasMainPublisherSwitched(now, t.member):
			c.startHandOver(now, t, &clusterpb.HandOver{Transport: old.getKey(), IsImmediate: true})
		}
		if t.handOverPhase > handOverPending {
			c.wakeAt(t.reportDeadline)
		}
	}
	c.moves.successors = slices.DeleteFunc(c.moves.successors, func(t *transport) bool { return !t.isHeld() || t.state == stateReleased })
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
	successor.reportDeadline, successor.handOverPhase = cmp.Or(successor.reportDeadline, now+handOverReportTimeout), handOverAtKeyframe
	c.sendCommand(successor.findPredecessor().forwarder, &clusterpb.Command{Kind: &clusterpb.Command_HandOver{HandOver: handOver}})
	if handOver.IsImmediate {
		successor.handOverPhase = handOverImmediate
		c.announceAdoption(now, successor)
	}
}

func (c *Coordinator) handleHandedOver(now time.Duration, old *transport, report *clusterpb.HandedOver) {
	successor := old.member.findTransport(func(t *transport) bool { return t.handOverPhase > handOverPending && t.id > old.id })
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
	t.handOverPhase = handOverNone
	takeOver := &clusterpb.TakeOver{Transport: t.getKey(), MaxReplayAgeMs: report.GetMaxReplayAgeMs(), Positions: report.GetPositions()}
	c.sendCommand(t.forwarder, &clusterpb.Command{Kind: &clusterpb.Command_TakeOver{TakeOver: takeOver}})
	c.announceAdoption(now, t)
}
