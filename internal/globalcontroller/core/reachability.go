package core

import (
	"maps"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/placement"
)

// suspicionDuration is how long a forwarder counts as unreachable after its last unanswered
// member, unless that is confirmed. It then gets meetings again, which test it.
const suspicionDuration = 30 * time.Second

// minReconnectedMemberCount keeps one member's change of network from confirming a suspicion.
const minReconnectedMemberCount = 2

const (
	// maxMediaTimeoutDuration exceeds the time for which an owner counts a client that has recovered.
	maxMediaTimeoutDuration = 2500 * time.Millisecond
	// mediaTimeoutReportGap ends a timeout that the owner no longer reports.
	mediaTimeoutReportGap = time.Second
)

type memberKey struct {
	meetingID string
	index     uint32
}

// suspicion is the leader's state of a forwarder that its clients do not reach. The clients may be at fault:
// a whole class can be behind one firewall. It is confirmed once those same members connect to another forwarder.
type suspicion struct {
	expiryTime time.Duration
	// unansweredMembers did not reach the forwarder. reconnectedMembers is the part of them that has reached another one.
	unansweredMembers, reconnectedMembers map[memberKey]bool
	// isConfirmable is false for a forwarder that clients have reached before. Its address is right, and its fault may pass.
	isConfirmable, isConfirmed bool
	// isExcluded drains the forwarder.
	isExcluded bool
}

func (n *node) isExcludedAsUnreachable() bool { return n.suspicion != nil && n.suspicion.isExcluded }

// applyReachability handles a forwarder's report.
func (l *Leader) applyReachability(now time.Duration, reporter *node, load *clusterpb.ForwarderLoad) {
	for _, entry := range load.Meetings {
		if entry.Unanswered {
			l.suspectForwarder(now, reporter, entry).isConfirmable = load.NeverReached
		}
		needsMove := entry.Unanswered || entry.HasUnconnectedMajority
		if !needsMove && len(entry.ReconnectedMemberIndexes)+len(entry.UnconnectedMemberIndexes) == 0 {
			continue
		}
		switch target := l.meetings[entry.MeetingId]; {
		case target == nil || target.isEnding:
		case needsMove:
			// The meeting also leaves a forwarder that cannot be excluded.
			if l.fleet.LeaveUnreachedForwarder(now, target.placement, reporter.registration.Incarnation) {
				l.commitMoves([]*placement.Meeting{target.placement})
			}
		default:
			if len(entry.ReconnectedMemberIndexes) > 0 && !target.placement.HasFailedToReach(reporter.registration.Incarnation) {
				target.placement.ConfirmUnreachedForwarders()
				l.confirmSuspicions(reporter, entry)
			}
			if l.fleet.AddFallback(now, target.placement, len(entry.UnconnectedMemberIndexes)) {
				l.commitMeeting(target, nil)
			} else if l.fleet.ServeUnreachedMembers(now, target.placement, reporter.registration.Incarnation, entry.UnconnectedMemberIndexes) {
				l.commitMoves([]*placement.Meeting{target.placement})
			}
		}
	}
	switch current := reporter.suspicion; {
	case current == nil:
	case !load.Unreachable || (!current.isConfirmed && now >= current.expiryTime):
		reporter.suspicion = nil
		delete(l.suspects, reporter)
		l.updateNodeState(reporter)
	case !current.isExcluded && (current.isConfirmed || l.canExcludeSuspect(reporter)):
		current.isExcluded = true
		l.updateNodeState(reporter)
		l.startDrains(now)
	}
}

// mediaTimeout is an owner's report that most of a meeting's members receive nothing from a forwarder that has a lease.
type mediaTimeout struct {
	forwarder           uint64
	startTime, lastTime time.Duration
}

// handleMediaTimeout moves target off a forwarder from which its members have received nothing for maxMediaTimeoutDuration.
// The clients may be at fault, so the forwarder's other meetings stay.
func (l *Leader) handleMediaTimeout(now time.Duration, target *meeting, forwarderIncarnation uint64) {
	if l.unavailable[forwarderIncarnation] || target.placement.GetMemberCount() < minReconnectedMemberCount {
		return
	}
	timeout := &target.mediaTimeout
	if timeout.forwarder != forwarderIncarnation || now-timeout.lastTime > mediaTimeoutReportGap {
		timeout.forwarder, timeout.startTime = forwarderIncarnation, now
	}
	if timeout.lastTime = now; now-timeout.startTime >= maxMediaTimeoutDuration && l.fleet.LeaveUnreachedForwarder(now, target.placement, forwarderIncarnation) {
		l.fleet.AvoidIfVacated(forwarderIncarnation)
		l.commitMoves([]*placement.Meeting{target.placement})
	}
}

func (l *Leader) suspectForwarder(now time.Duration, target *node, entry *clusterpb.MeetingLoad) *suspicion {
	if target.suspicion == nil {
		target.suspicion = &suspicion{unansweredMembers: map[memberKey]bool{}, reconnectedMembers: map[memberKey]bool{}}
		maps.DeleteFunc(l.suspects, func(suspect *node, _ bool) bool { return l.nodes[suspect.registration.Incarnation] == nil })
		l.suspects[target] = true
	}
	target.suspicion.expiryTime = now + suspicionDuration
	for _, index := range entry.UnansweredMemberIndexes {
		target.suspicion.unansweredMembers[memberKey{entry.MeetingId, index}] = true
	}
	return target.suspicion
}

// confirmSuspicions records the members of entry that have connected to carrier.
func (l *Leader) confirmSuspicions(carrier *node, entry *clusterpb.MeetingLoad) {
	for suspect := range l.suspects {
		current := suspect.suspicion
		for _, index := range entry.ReconnectedMemberIndexes {
			if key := (memberKey{entry.MeetingId, index}); suspect != carrier && current.unansweredMembers[key] {
				current.reconnectedMembers[key] = true
			}
		}
		if current.isConfirmable && len(current.reconnectedMembers) >= minReconnectedMemberCount {
			current.isConfirmed = true
			delete(l.suspects, suspect)
		}
	}
}

// canExcludeSuspect keeps a class that reaches no forwarder from draining one idle forwarder after the other.
func (l *Leader) canExcludeSuspect(target *node) bool {
	otherActiveCount, unconfirmedCount := 0, 0
	for _, other := range l.nodes {
		switch {
		case other == target || other.isGateway():
		case other.isActive():
			otherActiveCount++
		case other.isExcludedAsUnreachable() && !other.suspicion.isConfirmed:
			unconfirmedCount++
		}
	}
	return otherActiveCount > 0 && otherActiveCount >= unconfirmedCount
}
