// Package history records what a load test observes, and reads it back meeting by meeting.
//
// A history is a directory with one manifest and one append-only file per Writer. Records are
// observations, never verdicts, so that a run can be judged again. Every time is an offset from
// the start of the run, with microsecond resolution. A forwarder incarnation is a uint64, and a
// node is named by the string that its process was started with.
package history

import (
	"hash/fnv"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

// SessionID identifies a participant-session of the plan.
type SessionID = scenario.SessionID

// SessionRecord is an observation of one client. Pass a pointer to Writer.WriteSession.
type SessionRecord interface {
	record
	addToSession(*Session)
}

// MeetingRecord is an entry of the store's log. Pass a pointer to Writer.WriteMeeting.
type MeetingRecord interface {
	record
	addToMeeting(*Meeting)
}

// Operation is the kind of a signaling request.
type Operation uint8

// The operations.
const (
	OperationJoin Operation = iota
	OperationLeave
	// OperationChange switches the camera or the screen.
	OperationChange
	// OperationResume is a join with resume set, on a new WebSocket.
	OperationResume
	// OperationRehome is an offer for a replacement transport.
	OperationRehome
	OperationMicrophone
	OperationHand
	OperationModerate
	OperationChat
)

// IsWrite reports whether the operation's acknowledgement promises a commit.
func (o Operation) IsWrite() bool { return o != OperationResume && o != OperationRehome }

// String returns the name of the operation.
func (o Operation) String() string {
	return getName(int(o), "join", "leave", "change", "resume", "re-homing offer", "microphone change", "hand change", "moderation", "chat message")
}

func getName(index int, names ...string) string {
	if index >= len(names) {
		return "unknown"
	}
	return names[index]
}

// Outcome is how an attempt ended.
type Outcome uint8

// The outcomes.
const (
	// OutcomeUnanswered means that the client gave up on the attempt or lost its connection.
	OutcomeUnanswered Outcome = iota
	OutcomeAcknowledged
	// OutcomeRefused means that the server sent an error code.
	OutcomeRefused
	// OutcomeDropped means that the client discarded the acknowledgement, as the plan told it to.
	OutcomeDropped
)

// String returns the name of the outcome.
func (o Outcome) String() string {
	return getName(int(o), "unanswered", "acknowledged", "refused", "acknowledged but dropped")
}

// Attempt is one transmission of a request. It is recorded when it ends, also without an answer.
type Attempt struct {
	Operation Operation
	// RequestID is the same in all the retries of one request.
	RequestID uint64
	// Start precedes the dial, if the attempt needs a connection.
	Start, End time.Duration
	Outcome    Outcome
	// Code is set if the outcome is OutcomeRefused.
	Code          signaling.ErrorCode
	RedirectCount int
	// RosterVersion and, for a join, MemberIndex come from the acknowledgement.
	RosterVersion uint64
	MemberIndex   uint32
	// State has the sources of OperationJoin, and the camera and the screen after OperationChange.
	State signaling.MemberState
	// IsOn is the value of OperationMicrophone and OperationHand.
	IsOn bool
	// Action and TargetID, a participant ID, are set for OperationModerate.
	Action   signaling.Action
	TargetID string
	// ChatDigest is the result of HashChat for OperationChat.
	ChatDigest uint64
}

// Connection records that a WebSocket's join or resume was acknowledged, or that it ended.
type Connection struct {
	At     time.Duration
	IsOpen bool
	// Gateway and OwnerGateway are set if IsOpen.
	Gateway, OwnerGateway string
}

// Eviction records that the servers ended an admitted session that the client did not leave.
type Eviction struct {
	At   time.Duration
	Code signaling.ErrorCode
}

// RosterView is the client's roster after it applied a snapshot or a delta.
type RosterView struct {
	At      time.Duration
	Version uint64
	// Digest is the wrapping sum of HashMember over all members.
	Digest uint64
	// MessageBytes is the size of the message that carried the snapshot or delta.
	MessageBytes int
}

// HashMember returns one member's term of a roster digest. The digest is a sum, so a client
// updates it per delta: it subtracts the old entry's term and adds the new one's.
func HashMember(member signaling.Member) uint64 {
	c := codec{buffer: make([]byte, 0, 64)}
	codeMember(&c, &member)
	hash := fnv.New64a()
	_, _ = hash.Write(c.buffer) // A hash never returns an error.
	// FNV is nearly linear in its last byte, so that two opposite changes could cancel in a sum.
	sum := hash.Sum64()
	sum = (sum ^ sum>>32) * 0xbf58476d1ce4e5b9
	return sum ^ sum>>29
}

// Forwarder is one forwarder incarnation of an assignment.
type Forwarder = signaling.Forwarder

// AssignmentView is an assignment message that the client received, whatever its epoch.
type AssignmentView struct {
	// At is a time by which the client's filter has applied the assignment.
	At         time.Duration
	Epoch      uint64
	Forwarders []Forwarder
}

// TransportOpened records an SDP answer. A session without media records one with TransportID 0
// for the forwarder that holds its reservation.
type TransportOpened struct {
	At          time.Duration
	TransportID uint16
	// Forwarder is the incarnation at the other end.
	Forwarder uint64
	// IsPlanned means that the transport answers a rehome message with planned set.
	IsPlanned bool
}

// TransportConnected records that a transport's handshake has completed.
type TransportConnected struct{ At time.Duration }

// TransportClosed records that the client stopped using a transport before its session ended.
type TransportClosed struct {
	At          time.Duration
	TransportID uint16
}

// Subscription records the tiles that the client displays from At on, the main tile first.
type Subscription struct {
	At    time.Duration
	Tiles []Tile
}

// Tile is one tile of a Subscription.
type Tile struct {
	Source   SessionID
	MaxLayer int
}

// Suspension records a viewer status message: the complete list of suspended sources.
type Suspension struct {
	At           time.Duration
	Sources      []SessionID
	EstimateKbps int
}

// SentPicture is one picture that the session's camera encoded, whether or not it had a transport.
type SentPicture struct {
	// Number increases by one with each encoded picture of the session.
	Number     uint32
	CapturedAt time.Duration
	IsKeyframe bool
	LayerCount uint8
	// BaseBytes is the payload size of layer 0.
	BaseBytes uint32
	// ReferenceDistance is 0 without temporal layers. Otherwise it is the number of pictures back to the reference,
	// and scenario.TemporalPeriod in the lowest temporal layer.
	ReferenceDistance uint8
}

// ReceivedPicture is one picture of which the viewer received a complete set of packets: all of
// them, from the first of layer 0 to the one with the marker bit.
type ReceivedPicture struct {
	// CompletedAt is when the client's delivery interface had yielded the whole picture.
	CompletedAt time.Duration
	// Number is the SentPicture's number, from the payload.
	Number uint32
	// PayloadBytes excludes RTP headers and padding.
	PayloadBytes uint32
	PacketCount  uint16
	TopLayer     uint8
	// IsCorrupt means that a packet's checksum was wrong.
	IsCorrupt bool
}

// ReceivedPictures is a batch of one source's pictures, in order of completion.
type ReceivedPictures struct {
	Source   SessionID
	Pictures []ReceivedPicture
}

// AudioFrame is one audio frame that arrived, or that the client recovered from a later packet.
type AudioFrame struct{ CapturedAt, ArrivedAt time.Duration }

// ReceivedAudio is a batch of one source's audio frames, in order of arrival. A frame can repeat.
type ReceivedAudio struct {
	Source SessionID
	Frames []AudioFrame
}

// ScreenPicture is one complete picture of the host's screen whose references were complete too.
type ScreenPicture struct{ CapturedAt, CompletedAt time.Duration }

// Stream is the camera, the microphone or the screen of one session.
type Stream struct {
	Source            SessionID
	IsAudio, IsScreen bool
}

// SequenceRun summarizes consecutive packets whose sender's sequence numbers strictly increase.
// A packet that is not above its predecessor starts a new run, so runs preserve every inversion.
type SequenceRun struct {
	FirstSequence, LastSequence uint64
	PacketCount                 int
}

// DeliveredRun is a run of packets that the client's delivery interface yielded, on any transport.
type DeliveredRun struct {
	Stream
	// At is the time of the first packet.
	At time.Duration
	SequenceRun
}

// WireRun summarizes the media packets of one stream that arrived on one transport, before the
// client's filter. Its SequenceRun covers the first transmissions, and may be empty.
type WireRun struct {
	Stream
	TransportID uint16
	// At is the arrival time of the first packet.
	At time.Duration
	SequenceRun
	// LatestCapture is the highest capture time of any packet, retransmissions included.
	LatestCapture time.Duration
	// LastAcceptedAt is the arrival time of the last packet that the filter accepted, or 0.
	LastAcceptedAt time.Duration
}

// Duplicates counts the packets of one stream that arrived a second time, on one transport and within
// about 2 s from At. The emulated link's own duplicates are left out.
type Duplicates struct {
	Stream
	At          time.Duration
	TransportID uint16
	// ReplayCount is the packets that SRTP's replay filter discarded.
	ReplayCount int
	// OverlapCount is the first transmissions within the range that the client accepted on another transport.
	OverlapCount int
}

// ReceivedBytes sums the media datagrams of a whole session. Padding does not count.
type ReceivedBytes struct {
	// MediaBytes is the first transmissions, and RepairBytes the retransmissions and the redundancy.
	MediaBytes, RepairBytes int64
}

// SentBytes is ReceivedBytes for what the session published. Probes are padding.
type SentBytes ReceivedBytes

// UplinkTransmission is one transmission of a base-layer packet of the camera whose first transmission the
// uplink lost at random. Each random loss of that packet has a record, and so has the first transmission that passes.
type UplinkTransmission struct {
	// Number is the SentPicture's number.
	Number      uint32
	PacketIndex uint16
	// ArrivedAt is when the packet left the uplink, or 0 if it was lost.
	SentAt, ArrivedAt time.Duration
}

// LinkSaturation records the first packet that a downlink with a token bucket delayed or dropped
// after a change of its parameters.
type LinkSaturation struct{ At time.Duration }

// LinkSample counts the media-path packets of the session's access link during about one second.
// A sample may be omitted if the session does not publish and nothing was lost, dropped or queued.
type LinkSample struct {
	scenario.Interval
	Downlink, Uplink LinkCounters
}

// LinkCounters are the counts of one direction of a LinkSample.
type LinkCounters struct {
	OfferedPacketCount int
	// LostPacketCount is the random loss.
	LostPacketCount int
	// DroppedPacketCount is the tail drops of the link's queue and of a provider's shared queue.
	DroppedPacketCount int
	// MaxQueueDelay is the longest time that a packet waited in those queues.
	MaxQueueDelay time.Duration
}

// StoredAssignment is one committed assignment. A deletion has no forwarders.
type StoredAssignment struct {
	// At is when the bench saw the commit, which is never before the commit.
	At           time.Duration
	Epoch        uint64
	Zone         string
	OwnerGateway string
	Forwarders   []Forwarder
	// IsSnapshot marks a linearizable read in place of a watch event: earlier commits may be missing.
	IsSnapshot bool
}

// StoredRoster is one committed roster version.
type StoredRoster struct {
	// At is when the bench saw the commit, which is never before the commit.
	At      time.Duration
	Version uint64
	// IsSnapshot marks a linearizable read in place of a watch event: Updated is the whole roster,
	// and earlier commits may be missing. The bench reads one of each meeting at the end of the run.
	IsSnapshot bool
	// IsDeleted means that the meeting ended and its roster was deleted.
	IsDeleted bool
	// Removed has member IDs. It is applied before Updated.
	Removed []string
	Updated []signaling.Member
}
