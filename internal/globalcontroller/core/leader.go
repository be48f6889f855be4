package core

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/failover"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/timetable"
	"github.com/galewood-learning/galemeet/internal/placement"
	"github.com/galewood-learning/galemeet/internal/provision"
	"github.com/galewood-learning/galemeet/internal/sharding"
)

const (
	// TickInterval is how often the caller must call AdvanceClock.
	TickInterval = 250 * time.Millisecond
	// rebalancingInterval separates the scans for hot and unbalanced forwarders.
	rebalancingInterval = 500 * time.Millisecond
	// refusalReportLifetime is how long a gateway's report of refused connections is passed on. It spans several messages to the gateways.
	refusalReportLifetime = 2 * time.Second
)

// State is the content of the global group at the start of a term.
type State struct {
	LeaderEpoch uint64
	// With a ShardCount above zero, LoadShard supplies the assignments, attendance and schedules.
	ShardCount int
	// Nodes holds every registration that has not been deleted, fenced or not.
	Nodes []*clusterpb.Node
	// Assignments have their Epoch and OwnerEpoch set.
	Assignments []*clusterpb.Assignment
	// Attendance is indexed by meeting ID. A missing entry is an empty roster.
	Attendance map[string]placement.Attendance
	Drains     []DrainTarget
	// Schedules may be nil.
	Schedules *timetable.Index
	// Overflow is indexed by zone name. A missing entry is a stopped zone.
	Overflow map[string]provision.State
	// WallTime selects the lessons of each assignment that is written before the first AdvanceSchedules.
	WallTime time.Time
}

// DrainTarget names either a node or a zone.
type DrainTarget struct {
	NodeName, Zone string
}

// Leader is the state machine of one term. It is not safe for concurrent use, and
// the callbacks that it is given must not call it.
type Leader struct {
	cluster  *config.Cluster
	random   *rand.Rand
	fleet    *placement.Fleet
	overflow *provision.Machine
	// leavingZones are drained, because the topology's target omits them.
	leavingZones []string

	nodes map[uint64]*node
	// nodesByIdentity holds the unexpired incarnations of each node in ascending order.
	nodesByIdentity map[nodeIdentity][]*node
	// gateways is in order of registration.
	gateways []*node
	// meetings is indexed by lesson.FormatKey. meetingsByMeetingID has the same values.
	meetings            map[string]*meeting
	meetingsByMeetingID map[string][]*meeting
	// occupiedMeetings has the entries of meetings that have members, in order of their key.
	occupiedMeetings btree.Map[string, *meeting]
	// meetingsByCommittedOwner is indexed by the incarnation of meeting.committed.Owner.
	meetingsByCommittedOwner map[uint64]map[*meeting]bool
	lastMeetingNumber        int
	// orderedMeetings is in the order of meeting.number. Up to half of them have been deleted.
	orderedMeetings []*meeting
	// backlog has the unfinished bulk changes.
	backlog []*bulkChange
	// orphanedMeetings holds the meetings whose owner expired while no gateway was active.
	orphanedMeetings   []*meeting
	drains             map[DrainTarget]bool
	schedules          scheduleIndex
	unavailable        map[uint64]bool
	silent             map[uint64]bool
	quarantinedNames   map[string]bool
	failedPaths        []failover.FailedPath
	failedControlPaths map[controlPath]bool
	// suspects holds the forwarders with an unconfirmed suspicion.
	suspects map[*node]bool

	// reserve is what assignments carry, and what every forwarder with a meeting has been sent. It is never modified.
	reserve         *clusterpb.Reserve
	nextReserveTime time.Duration

	effects Effects
	epoch   uint64
	// shards is indexed by shard number.
	shards          []shard
	restoration     restoration
	lastWriteNumber uint64
	joinCount       uint64
	rebalancedAt    time.Duration

	overloadStartedAt, overloadEndsAt time.Duration
	// refusalReportEndTime ends HasRefusingGateway.
	refusalReportEndTime time.Duration
}

// NewLeader starts a term. It takes ownership of state. See IsRestoring.
func NewLeader(now time.Duration, cluster *config.Cluster, random *rand.Rand, state State) *Leader {
	settings := cluster.Placement
	leader := &Leader{
		cluster: cluster, random: random, epoch: state.LeaderEpoch, rebalancedAt: now,
		nodes: map[uint64]*node{}, nodesByIdentity: map[nodeIdentity][]*node{}, meetings: map[string]*meeting{}, drains: map[DrainTarget]bool{},
		suspects: map[*node]bool{}, meetingsByMeetingID: map[string][]*meeting{}, meetingsByCommittedOwner: map[uint64]map[*meeting]bool{},
	}
	leader.fleet = placement.NewFleet(now, placement.Options{
		Policy: settings.Policy, FailoverReserve: settings.FailoverReserve, Rebalancing: settings.Rebalancing, Random: random,
		ToleratedFailureCount: settings.ToleratedForwarderFailures, MayBeUnrestored: leader.mayBeUnrestored,
	})
	var overflowZones []provision.ZoneOptions
	for _, zone := range cluster.Zones {
		leader.fleet.AddZone(zone.Name, zone.Role == config.ZoneRoleOverflow)
		if zone.Role == config.ZoneRoleOverflow {
			overflowZones = append(overflowZones, provision.ZoneOptions{
				Name: zone.Name, BootTime: zone.Provisioner.BootTime, State: cmp.Or(state.Overflow[zone.Name], provision.StateStopped),
			})
		}
	}
	leader.overflow = provision.NewMachine(now, overflowZones, settings.OverflowIdleTimeout)
	for _, target := range state.Drains {
		leader.drains[target] = true
	}
	leader.schedules = newScheduleIndex(state)
	leader.updateExclusions()
	slices.SortFunc(state.Nodes, func(a, b *clusterpb.Node) int { return cmp.Compare(a.Incarnation, b.Incarnation) })
	for _, registration := range state.Nodes {
		leader.AddNode(registration)
	}
	for range state.ShardCount + 1 {
		leader.shards = append(leader.shards, shard{pendingWrites: map[uint64]Write{}})
	}
	slices.SortFunc(state.Assignments, func(a, b *clusterpb.Assignment) int { return cmp.Compare(a.MeetingId, b.MeetingId) })
	leader.LoadShard(now, sharding.GlobalGroup, ShardState{state.Assignments, state.Attendance, state.Schedules})
	return leader
}

// AdvanceClock runs the periodic work: reservations, moves, drains and overflow.
func (l *Leader) AdvanceClock(now time.Duration) {
	if l.RestoreMeetings(now); l.IsRestoring() {
		return
	}
	l.fleet.AdvanceClock(now)
	l.advanceBacklog(now)
	l.announceReserve(now)
	l.commitPlacements(l.fleet.ServeUnservedMeetings())
	l.commitPlacements(l.fleet.ExtendGrowingMeetings())
	l.assignOrphanedMeetings()
	l.drainGateways()
	l.repairMeetings(now)
	if now-l.rebalancedAt >= rebalancingInterval {
		l.rebalancedAt = now
		l.commitMoves(l.fleet.PlanMoves(now))
	}
	l.advanceOverflow(now)
}

func (l *Leader) commitPlacements(placements []*placement.Meeting) {
	for _, changed := range placements {
		l.commitMeeting(l.meetings[changed.ID], nil)
	}
}

func (l *Leader) commitMoves(placements []*placement.Meeting) {
	for _, moved := range placements {
		l.logMove(moved)
	}
	l.commitPlacements(placements)
}

func (l *Leader) logMove(moved *placement.Meeting) {
	move := Move{MeetingID: moved.ID, Reason: moved.MoveReason}
	for _, share := range moved.Shares {
		if share.IsLeaving {
			move.LeavingNames = append(move.LeavingNames, l.nodes[share.Forwarder.Incarnation].registration.Name)
		}
	}
	l.effects.Moves = append(l.effects.Moves, move)
}
