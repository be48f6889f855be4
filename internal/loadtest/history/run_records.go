package history

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

// RunRecord is an observation that belongs to no meeting. Pass a pointer to Writer.WriteRun.
type RunRecord interface {
	record
	addToRun(*Run)
}

// Node roles.
const (
	RoleForwarder        = "forwarder"
	RoleGateway          = "gateway"
	RoleZoneController   = "zone-controller"
	RoleGlobalController = "global-controller"
)

// Node records the start of a server process. A restart records it again.
type Node struct {
	// At is negative for a process that started before the run.
	At               time.Duration
	Name, Role, Zone string
}

// NodeSample holds the operating system's counters of one server process, about once a second.
type NodeSample struct {
	scenario.Interval
	Name string
	// CPUTime is the user and system time used within the interval.
	CPUTime       time.Duration
	ResidentBytes int64
}

// Fault is an injected fault with its resolved target. A rolling restart records one per node.
type Fault struct {
	// Index is the position in Scenario.Faults.
	Index int
	// At is taken just before the injection.
	At    time.Duration
	Nodes []string
}

// EgressSample is what one forwarder offered to clients, as one generator saw it, during one whole
// second of the run. The samples of several writers add up.
type EgressSample struct {
	// Second is the index of the interval [Second, Second+1) s.
	Second    int
	Forwarder string
	// OfferedBytes is counted at the IP level, before the emulator enforces the egress limit.
	OfferedBytes int64
	// DroppedPacketCount is what the egress limit dropped.
	DroppedPacketCount int
}

// SharedLinkSample counts the packets of a provider's shared queue during one whole second of the
// run. The samples of several writers add up.
type SharedLinkSample struct {
	// Second is the index of the interval [Second, Second+1) s.
	Second int
	// Provider is the position in Plan.Providers.
	Provider int
	// OfferedBytes and DroppedBytes are counted at the IP level.
	OfferedBytes, DroppedBytes int64
}

// GeneratorSample describes the health of one generator loop since its previous sample.
type GeneratorSample struct {
	At time.Duration
	// SchedulingDelays holds, for each timer, how long after its deadline it ran.
	SchedulingDelays Histogram
	// SocketDropCount is the packets that the kernel dropped at the generator's sockets.
	SocketDropCount int64
}

// OverflowStep is a step of an overflow zone's activation.
type OverflowStep uint8

// The steps. Node records show when the zone's processes started.
const (
	OverflowStartRequested OverflowStep = iota
	// OverflowProbeRendered means that a probe meeting pinned to the zone rendered its first picture.
	OverflowProbeRendered
)

// OverflowEvent records one step of an overflow zone's activation.
type OverflowEvent struct {
	At   time.Duration
	Zone string
	Step OverflowStep
}

// HarnessError is a failure of the bench or a generator. It makes the run invalid.
type HarnessError struct {
	At      time.Duration
	Message string
}

// BrowserIDPrefix precedes a browser's index in its participant ID.
const BrowserIDPrefix = "browser-"

// BrowserSample is what one real browser played and sent in about the second before At.
type BrowserSample struct {
	At, JoinTime time.Duration
	// PublisherIndex is the browser that this one watches. It equals Index for a publisher.
	Index, PublisherIndex int
	// Participant is the index of the planned member whose meeting and link the browser copies.
	Participant int
	// Forwarder names the sender of the latest datagram.
	Forwarder    string
	PictureTimes []time.Duration
	// AudioOffsets are the publisher's audio delay minus its video delay, from capture to playout.
	AudioOffsets                           []time.Duration
	AudioSampleCount, ConcealedSampleCount int
	UplinkDatagramCount                    int
}
