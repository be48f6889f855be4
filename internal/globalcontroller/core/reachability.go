package core

import (
	"maps"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

// suspicionDuration is how long a forwarder counts as unreachable after its last unanswered
// member, unless that is confirmed. It then gets meetings again, which test it.
const suspicionDuration = 30 * time.Second

// suspicion is the leader's state of a forwarder that its clients do not reach. The clients may be at fault:
// a whole class can be behind one firewall. It is confirmed once such a class has media on another forwarder.
type suspicion struct {
	expiryTime time.Duration
	// meetingIDs has the meetings whose members did not reach the forwarder.
	meetingIDs map[string]bool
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
			l.suspectForwarder(now, reporter, entry.MeetingId).isConfirmable = load.NeverReached
		} else if entry.MeasuredKbps > 0 {
			l.confirmSuspicions(reporter, entry.MeetingId)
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

func (l *Leader) suspectForwarder(now time.Duration, target *node, meetingID string) *suspicion {
	if target.suspicion == nil {
		target.suspicion = &suspicion{meetingIDs: map[string]bool{}}
		maps.DeleteFunc(l.suspects, func(suspect *node, _ bool) bool { return l.nodes[suspect.registration.Incarnation] == nil })
		l.suspects[target] = true
	}
	target.suspicion.expiryTime, target.suspicion.meetingIDs[meetingID] = now+suspicionDuration, true
	return target.suspicion
}

// confirmSuspicions records that carrier sends media to the members of a meeting.
func (l *Leader) confirmSuspicions(carrier *node, meetingID string) {
	for suspect := range l.suspects {
		if current := suspect.suspicion; suspect != carrier && current.isConfirmable && current.meetingIDs[meetingID] {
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
