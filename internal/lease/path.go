package lease

import "time"

// PathKind says what a node uses a path for. Higher values are reported first.
type PathKind uint8

const (
	// PathProbe leads from a gateway to the control port of a forwarder that the global leader has told it to probe.
	PathProbe PathKind = iota + 1
	// PathRelay leads from a forwarder to another one whose streams it subscribes to.
	PathRelay
	// PathProxy leads from a gateway to the owner of its clients' meetings.
	PathProxy
	// PathControl leads from an owner gateway to a forwarder of its meetings.
	PathControl
	// PathEnforcement is PathControl with an unconfirmed mute or removal.
	PathEnforcement
	// PathRefused is reported once, when a forwarder has closed its control connection and refuses another. Only the voters use it.
	PathRefused
	// PathStore has no target. It fails if a gateway reaches the global leader, but neither reads the store nor reaches most of its members.
	PathStore
	// PathLeader has no target. It leads from a gateway to the global leader.
	PathLeader
	// PathLeaderOnly has no target. It fails if a node reaches a global controller, but not the one that leads.
	PathLeaderOnly
)

// Path is a network path that starts at the node that reports it.
type Path struct {
	Kind PathKind
	// Target is an incarnation, or zero for a kind without one.
	Target uint64
}

// PathFailureReport states that the incarnation Source has reported the failure of Path for Duration.
type PathFailureReport struct {
	Source uint64
	Path
	Duration time.Duration
}

// UnregisteredSession is the Session of a NodeRequest that only carries the FailedPaths of a node without an incarnation.
const UnregisteredSession = 0
