package engine

import (
	"cmp"
	"net/netip"
	"sync/atomic"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/forwarder/overload"
	"github.com/galewood-learning/galemeet/internal/forwarder/relay"
	"github.com/galewood-learning/galemeet/internal/lease"
	"github.com/galewood-learning/galemeet/internal/media/providergroup"
	"github.com/galewood-learning/galemeet/internal/panics"
	"github.com/galewood-learning/galemeet/internal/system"
	"github.com/galewood-learning/galemeet/internal/transport/dtls"
	"github.com/galewood-learning/galemeet/internal/transport/ice"
	"github.com/galewood-learning/galemeet/internal/transport/udp"
	"github.com/galewood-learning/galemeet/internal/turn"
)

// Host is what the loops need from their process. Its methods are called from
// every loop and must not block.
type Host interface {
	// HoldsLease reports whether the forwarder may send. It is called immediately before each system call.
	HoldsLease() bool
	// SendRelayMessage sends a bundle of relay messages to another forwarder, if the lease is held.
	SendRelayMessage(incarnation uint64, message []byte)
	// ReportFailedPath reports a forwarder that has stopped answering relay subscriptions.
	ReportFailedPath(path lease.Path)
}

// ProviderExchange assigns clients to provider groups and shares the groups' state. Its methods are
// called from every loop and must not block.
type ProviderExchange interface {
	// FindKey returns the provider group of a client address.
	FindKey(address netip.Addr) providergroup.Key
	// ExchangeSummaries publishes one loop's summaries and returns the fleet's totals.
	ExchangeSummaries(loopIndex int, summaries []providergroup.Summary) providergroup.Totals
}

// Config is shared by the loops of one forwarder.
type Config struct {
	// System is the only source of time and randomness. The default is system.Real.
	System      system.System
	Host        Host
	Certificate *dtls.Certificate
	// StartHandshake is dtls.NewStartFunc(OnPanic) by default.
	StartHandshake dtls.StartFunc
	// Egress limits the bytes of all loops together.
	Egress *overload.EgressLimiter
	// MaxPaddingShare is the most padding that may be added to save system call work, as a share of a viewer's bytes.
	MaxPaddingShare float64
	// Cores lists the CPUs of the process. If there is one per loop, a busy loop binds itself to its own.
	Cores []int
	// Providers coordinates the viewers of one provider network. With nil, each viewer backs off on its own.
	Providers ProviderExchange
	// FindBridgedClient, unless nil, is icetcp.Bridge.FindClient.
	FindBridgedClient func(origin netip.AddrPort) (netip.Addr, bool)
	// TURNAddressKey authenticates the client addresses that TURN servers report.
	TURNAddressKey turn.AddressKey
	// CloseBridgedClient, unless nil, is icetcp.Bridge.CloseClient.
	CloseBridgedClient func(origin netip.AddrPort)
	// OnOverload, unless nil, is called when a loop's statistics ask for relief. It must not block.
	OnOverload func()
	// OnPanic records a panic that has ended a session or a meeting. With nil, a panic ends the process.
	OnPanic panics.Handler
}

// NewLoops returns one loop for each socket. The caller runs them and closes the sockets afterwards.
func NewLoops(config Config, sockets []udp.Socket) []*Loop {
	if config.System == nil {
		config.System = system.Real{}
	}
	if config.StartHandshake == nil {
		config.StartHandshake = dtls.NewStartFunc(config.OnPanic)
	}
	loops := make([]*Loop, len(sockets))
	for index, socket := range sockets {
		loops[index] = newLoop(config, index, socket, loops)
	}
	return loops
}

// Peer is the other end of a relay: another forwarder, or a loop of this one.
type Peer struct {
	// Incarnation is zero for a loop of this forwarder.
	Incarnation uint64
	LoopIndex   int
}

// Route says where a loop gets an enabled stream.
type Route struct {
	Stream relay.StreamID
	// Upstream is the loop itself if the publisher's transport is on it.
	Upstream Peer
	// IsTeacher is the role of the publisher.
	IsTeacher bool
}

// MeetingState is one loop's view of a meeting.
type MeetingState struct {
	Key relay.MeetingKey
	// Routes lists the streams that may be forwarded.
	Routes []Route
	// Rooms is clusterpb.SyncMeeting.Rooms. The loops share it.
	Rooms map[uint32]uint32
	// RecordsOnlyTeachers and RecordsEveryone are those of clusterpb.SyncMeeting.
	RecordsOnlyTeachers, RecordsEveryone bool
	// Forwarders lists the other incarnations of the assignment. Relay messages from any other are dropped.
	Forwarders []uint64
	// HasOwner, unless nil, reports whether a gateway reads the meeting's events.
	HasOwner func() bool
	// EmitEvent delivers an event to the meeting's gateway. It must not block.
	EmitEvent func(*clusterpb.Event)
	// Usage receives the meeting's traffic. All loops of the meeting share it.
	Usage *Usage
	// RepeatEvents asks for the current layer demands, viewer statuses and speaker, for a gateway that may have missed them.
	RepeatEvents bool
}

// Usage has the counts to which all loops of a meeting contribute.
type Usage struct {
	// ClientBytes and RelayBytes are the IP bytes that the meeting has sent.
	ClientBytes, RelayBytes atomic.Uint64
}

// SessionKey names a client transport within a meeting.
type SessionKey struct {
	MemberIndex uint32
	TransportID uint16
}

// Compare orders keys by member and then by transport.
func (k SessionKey) Compare(other SessionKey) int {
	return cmp.Or(cmp.Compare(k.MemberIndex, other.MemberIndex), cmp.Compare(k.TransportID, other.TransportID))
}

// ConvertToProto returns the key as the control protocol writes it.
func (k SessionKey) ConvertToProto() *clusterpb.TransportKey {
	return &clusterpb.TransportKey{MemberIndex: k.MemberIndex, TransportId: uint32(k.TransportID)}
}

// SessionConfig describes an admitted transport. The caller has validated it.
type SessionConfig struct {
	Key                 SessionKey
	Credentials         ice.Credentials
	Parameters          *clusterpb.TransportParameters
	InitialEstimateKbps int
	// IsSuccessor is Admit.is_successor, and IsHeld is Admit.is_held.
	IsSuccessor, IsHeld bool
	// IsJoin means that the member was not in the roster when the transport was admitted.
	IsJoin bool
	// IsRecorder is Admit.is_recorder.
	IsRecorder bool
	// IsAdoptable is Admit.is_adoptable, and Adopted is Admit.adopted.
	IsAdoptable bool
	Adopted     *clusterpb.Association
}

// GetAddress returns the address of the loop's socket.
func (l *Loop) GetAddress() netip.AddrPort { return l.socket.LocalAddress() }

// SyncMeeting creates a meeting on the loop or replaces its state.
func (l *Loop) SyncMeeting(state MeetingState) {
	l.postTask(func() {
		if l.meetings[state.Key] == nil {
			l.meetings[state.Key] = newMeeting(l)
		}
		defer l.meetings[state.Key].containPanic()
		l.meetings[state.Key].applyState(state)
	})
}

// CloseMeeting removes a meeting. onClosed runs on the loop once it can send no further packet of the meeting.
func (l *Loop) CloseMeeting(key relay.MeetingKey, onClosed func()) {
	l.postTask(func() {
		if meeting := l.meetings[key]; meeting != nil {
			meeting.close()
			delete(l.meetings, key)
			l.builder.releaseReferences()
		}
		l.flushBatch()
		onClosed()
	})
}

// AddSession prepares a transport. It completes its handshake, but carries no media until CommitSession.
func (l *Loop) AddSession(meetingKey relay.MeetingKey, config SessionConfig) {
	l.postTask(func() {
		if meeting := l.meetings[meetingKey]; meeting != nil {
			defer meeting.containPanic()
			meeting.addSession(config)
		}
	})
}

// CommitSession lets media flow in both directions.
func (l *Loop) CommitSession(meetingKey relay.MeetingKey, key SessionKey) {
	l.postSessionTask(meetingKey, key, (*session).commit)
}

// RemoveSession ends a transport.
func (l *Loop) RemoveSession(meetingKey relay.MeetingKey, key SessionKey) {
	l.postSessionTask(meetingKey, key, (*session).close)
}

// SetTiles replaces a viewer's subscriptions. The caller has validated them.
func (l *Loop) SetTiles(meetingKey relay.MeetingKey, key SessionKey, tiles []*clusterpb.Tile) {
	l.postSessionTask(meetingKey, key, func(s *session) {
		if s.config.IsRecorder {
			// A recorder subscribes when it may first store a source, so nothing earlier is replayed to it.
			s.viewing.admissionTime = l.now
		}
		s.viewing.setTiles(tiles)
	})
}

// HandOverSession performs clusterpb.HandOver.
func (l *Loop) HandOverSession(meetingKey relay.MeetingKey, key SessionKey, command *clusterpb.HandOver) {
	l.postSessionTask(meetingKey, key, func(s *session) {
		s.succession.startHandOver(command.IsImmediate || command.IsImmediateIfLate && (l.isStarved() || l.governor.IsLate()))
	})
}

// TakeOverSession performs clusterpb.TakeOver.
func (l *Loop) TakeOverSession(meetingKey relay.MeetingKey, key SessionKey, command *clusterpb.TakeOver) {
	l.postSessionTask(meetingKey, key, func(s *session) { s.succession.takeOver(command) })
}

// DeliverRelayMessage queues a copy of an authenticated bundle from another forwarder.
func (l *Loop) DeliverRelayMessage(incarnation uint64, message []byte) {
	l.inbox.appendMessage(Peer{Incarnation: incarnation}, message)
	l.socket.Wake()
}

// WaitForTasks blocks until the loop has run all work that was queued before, or has ended.
func (l *Loop) WaitForTasks() {
	done := make(chan struct{})
	l.postTask(func() { close(done) })
	select {
	case <-done:
	case <-l.ended:
	}
}

// WaitForTaskCapacity blocks while maxInboxTaskCount tasks are queued. Whoever turns input into tasks calls it first.
func (l *Loop) WaitForTaskCapacity() {
	if l.inbox.countTasks() >= maxInboxTaskCount {
		l.WaitForTasks()
	}
}

func (l *Loop) postTask(task func()) {
	l.inbox.appendTask(task)
	l.socket.Wake()
}

func (l *Loop) postSessionTask(meetingKey relay.MeetingKey, key SessionKey, task func(*session)) {
	l.postTask(func() {
		if meeting := l.meetings[meetingKey]; meeting != nil && meeting.sessions[key] != nil {
			defer meeting.sessions[key].containPanic()
			task(meeting.sessions[key])
		}
	})
}
