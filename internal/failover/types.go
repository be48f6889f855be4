package failover

import (
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/lease"
)

// Member is the store's record of one incarnation of a forwarder or gateway.
type Member struct {
	// Incarnation is the version at which the registration was committed.
	Incarnation uint64
	Zone        string
	// Name is the same for all incarnations of a node.
	Name      string
	IsGateway bool
	// RelayAddress is where a forwarder answers as a witness. A gateway has only a ControlAddress.
	RelayAddress, ControlAddress string
	// FencedVersion is zero while the member is active. Otherwise it is at least
	// the version of the fence's commit and at most the snapshot's version.
	FencedVersion uint64
	// FenceReplicatedAt is when this process, as leader or follower, first had the committed fence, or zero if that is unknown.
	FenceReplicatedAt time.Duration
}

// Snapshot is the membership at one store revision. A member's record must
// remain in the store until [Effects.Expired] has named it.
type Snapshot struct {
	// Version is generation<<40 | store revision.
	Version uint64
	Members []Member
	// ZoneFences maps a zone to the version at which it was last fenced.
	ZoneFences map[string]uint64
	// Committees is in the order of their commits.
	Committees []Committee
	// Topology is for the Driver, which passes it to Machine.SetConfig.
	Topology *clusterpb.TopologyRecord
}

// Fence is a decision to commit. Committing it twice is harmless.
type Fence struct {
	// Incarnations are marked as fenced first.
	Incarnations []uint64
	// Zone, unless empty, is fenced after them, or in the same transaction.
	Zone string
	CommitteeChange
}

// StoreRequest asks for a snapshot. The caller must answer every request with
// [Machine.CompleteStoreRequest] or [Machine.FailStoreRequest]; the machine
// issues no other request until then.
type StoreRequest struct {
	// Fence, unless nil, is committed before the snapshot is taken. If it is
	// nil, the snapshot is a linearizable read.
	Fence *Fence
}

// Query asks a zone controller for a report. It may be lost or duplicated.
type Query struct {
	Controller lease.ControllerID
	// Round is the leader's clock in nanoseconds, made unique for each batch of queries.
	Round uint64
	// View is nil if the controller is up to date. It and RecoveredBootID are
	// the arguments of [lease.Controller.ApplyView].
	View            *lease.View
	RecoveredBootID uint64
}

// Effects is what the caller of [Machine.AdvanceClock] must do.
type Effects struct {
	StoreRequest *StoreRequest
	Queries      []Query
	// Expired lists, once each, the fenced incarnations that can never hold a
	// lease again. Assignments may now omit them.
	Expired []uint64
	// Unavailable is nil if unchanged. Otherwise it is the complete set of
	// incarnations that must get no new meetings. The caller must not modify it.
	Unavailable map[uint64]bool
	// QuarantinedNames is nil if unchanged. Otherwise it has the names whose next incarnations are unavailable too.
	QuarantinedNames map[string]bool
	// UnresponsiveNodes is nil if unchanged. Otherwise it is the part of Unavailable whose zone's controllers do
	// not answer. Only clients can tell whether that zone is lost or cut off and still forwarding.
	UnresponsiveNodes map[uint64]bool
	// AwaitingLeaseExpiry lists, once each, the fenced incarnations whose expiry takes longer than a node
	// lease. Their meetings should move, and assignments must keep them until they have expired.
	AwaitingLeaseExpiry []uint64
	// Demoted lists gateways of Unavailable that keep their leases, and whose meetings must get other owners.
	Demoted []uint64
	// FailedPaths is nil if unchanged. Otherwise it is the complete list. The caller must not modify it.
	FailedPaths []FailedPath
	// ProbeTargets is nil if unchanged. Otherwise it lists all forwarders that every gateway must probe.
	ProbeTargets []uint64
	// ResignationCause, unless nil, says why the leader must transfer its leadership.
	ResignationCause error
	// RetiringVersion, unless zero, is the lease.Config.Version before which no lease is valid any longer.
	RetiringVersion uint64
	// Directory is nil if unchanged.
	Directory *Directory
}
