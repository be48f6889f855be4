package meeting

import (
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/gateway/forwarderlink"
	"github.com/galewood-learning/galemeet/internal/lease"
	"github.com/galewood-learning/galemeet/internal/panics"
	"github.com/galewood-learning/galemeet/internal/quality"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store/commitqueue"
	"github.com/galewood-learning/galemeet/internal/system"
	"github.com/galewood-learning/galemeet/internal/turn"
)

// Services is what the meetings of one gateway share. No function in it may block.
type Services struct {
	// System is the only source of wall time, timers, goroutines and randomness.
	System        system.System
	GatewayName   string
	RosterOptions roster.Options
	Rosters       RosterStore
	Forwarders    ForwarderPool
	Leader        clusterpb.GlobalControllerClient
	Cluster       Cluster
	Observer      Observer
	Logger        *slog.Logger
	// OnPanic records a panic that has ended a connection or stopped a meeting. With nil, a panic ends the process.
	OnPanic panics.Handler
	// PromptMessages limits the roster deltas that are sent at once although they could be deferred.
	PromptMessages *rate.Limiter
	// GetHeartbeatInterval returns the current heartbeat interval of this gateway's clients.
	GetHeartbeatInterval func() time.Duration
	// ReadClock returns monotonic time that includes pauses of the process.
	ReadClock func() time.Duration
	// ChatBudget has a part for each shard.
	ChatBudget *ChatBudget
	// InputLimiter limits each participant's large messages.
	InputLimiter *InputLimiter
	// RetryPacer, unless nil, bounds the retries of students that are refused for lack of capacity.
	RetryPacer *RetryPacer
	// CheckRevocation, unless nil, is admin.Revocations.CheckSessionToken.
	CheckRevocation func(*auth.Claims) *signaling.Error
	// ReadAssignment, unless nil, reads an assignment linearizably, and passes it with its Epoch, or nil if it is absent.
	ReadAssignment func(lessonKey string, handleResult func(*clusterpb.Assignment, error))
	// ReadLeaderUnixMs, unless nil, returns a lower bound of the global leader's wall clock, or zero before its first message.
	ReadLeaderUnixMs func() int64
	// IsZonePartitioned, unless nil, is membership.Membership.IsZonePartitioned.
	IsZonePartitioned func() bool
	// MayBePartitioned, unless nil, is also true without a global leader, which half of the zones cannot tell from a partition.
	MayBePartitioned func() bool
	// Quality, unless nil, takes the sessions' quality reports and server changes.
	Quality *quality.Recorder
	// Recorders is nil in a cluster that does not record.
	Recorders Recorders
	// Transcriber is nil in a cluster without a speech-to-text server.
	Transcriber Transcriber
	// TURN has no servers in a cluster without TURN.
	TURN turn.Issuer
}

// RosterStore is implemented by rosterstore.Store.
type RosterStore interface {
	Load(meetingID string, ownerEpoch uint64, handleResult func(roster.State, error))
	Commit(meetingID string, ownerEpoch uint64, commit *roster.Commit, handleResult func(roster.CommitStatus, uint64))
	RaisePriority(meetingID string, priority commitqueue.Priority)
}

// ForwarderPool is implemented by forwarderlink.Pool.
type ForwarderPool interface {
	OpenChannel(forwarder *clusterpb.Node, meetingID string, handler forwarderlink.Handler) forwarderlink.Channel
}

// Cluster is the gateway's view of the other nodes.
type Cluster interface {
	// GetAvailableSince returns the time since which clients have been able to resume
	// without interruption, which is now if they cannot.
	GetAvailableSince(now time.Duration, lessonKey string) time.Duration
	// SelectShard returns the number of the shard that stores lessonKey now.
	SelectShard(lessonKey string) int
	// GetGatewayURLs returns base URLs for reconnection, and the zone of each. The caller does not modify them.
	GetGatewayURLs() (urls, zones []string)
	ReportFailedPath(path lease.Path)
}

// Observer counts what the meetings do, and limits their joins.
type Observer interface {
	// BeginJoin reports whether the gateway has capacity for one more new session on a shard. Each
	// true result is followed by one EndJoin with the same shardNumber.
	BeginJoin(shardNumber int, isMeetingRunning bool) bool
	EndJoin(shardNumber int)
	ObserveJoin(duration time.Duration, isResume bool)
	ObserveRefusal(code signaling.ErrorCode)
	ObserveCommit(duration time.Duration, status roster.CommitStatus)
	ObserveRehome(isPlanned bool)
	AddMembers(count int)
}

// Connection is the way to one client, directly or through another gateway. Its methods
// do not block. A payload is one JSON message that several connections may share.
type Connection interface {
	Send(payload []byte)
	// Close ends the connection after the queued messages and lastPayload, which may be nil.
	Close(lastPayload []byte)
}
