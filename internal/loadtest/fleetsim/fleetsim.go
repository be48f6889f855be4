// Package fleetsim runs a scenario against the real global leader (placement, moves
// and overflow) in virtual time, at the size of a whole fleet and school day.
//
// Forwarders, gateways, the store and failure detection are models with fixed
// latencies. A member's load is the reservation of its layout; there are no packets.
package fleetsim

import (
	"cmp"
	"container/heap"
	"context"
	"math/rand/v2"
	"time"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/placement"
)

// The latencies of the models.
const (
	commitLatency      = 25 * time.Millisecond
	callLatency        = 10 * time.Millisecond
	reportInterval     = 500 * time.Millisecond
	plannedMoveTime    = 400 * time.Millisecond
	suspicionTime      = 250 * time.Millisecond
	nodeExpiryTime     = 600 * time.Millisecond
	zoneExpiryTime     = 12 * time.Second
	leaderElectionTime = 1200 * time.Millisecond
	memberExpiryTime   = 15 * time.Second
	emptyMeetingTime   = 10 * time.Second
	// admissionDeadline is when a member that has not been admitted counts as refused.
	admissionDeadline = 5 * time.Second

	defaultEgressLimitMbps = 2500
	defaultGatewayCount    = 2
)

// MaxFleetScale bounds the memory of the simulated fleet.
const MaxFleetScale = 1000

// Options configures Run.
type Options struct {
	Scenario *scenario.Scenario
	Seed     uint64
	// Scale multiplies each meeting_count, and FleetScale each forwarder_count. Zero means 1.
	Scale, FleetScale float64
	// Policy defaults to placement.PolicyReservations.
	Policy placement.Policy
	// HasNoAdmissionLimit makes forwarders admit everyone, which shows the load that
	// placement alone would put on them.
	HasNoAdmissionLimit bool
}

type simulation struct {
	options Options
	cluster *config.Cluster
	random  *rand.Rand
	now     time.Duration
	events  eventQueue

	workload *workload
	control  controlPlane
	fleet    fleet
	meetings map[string]*meeting
	tally    tally
}

// Run simulates the scenario to its end. Equal options give equal metrics, except
// those that measure the leader's processing time.
func Run(ctx context.Context, options Options) (*Result, error) {
	options.Scale, options.FleetScale = cmp.Or(options.Scale, 1), cmp.Or(options.FleetScale, 1)
	options.Policy = cmp.Or(options.Policy, placement.PolicyReservations)
	startTime := time.Now()
	s := &simulation{options: options, random: rand.New(rand.NewPCG(options.Seed, 0)), meetings: map[string]*meeting{}}
	s.cluster = newCluster(options)
	if err := s.cluster.Placement.Validate(); err != nil {
		return nil, err
	}
	var err error
	if s.workload, err = buildWorkload(ctx, options); err != nil {
		return nil, err
	}
	s.startControlPlane()
	s.startFleet()
	s.scheduleFaults()
	s.repeatTask(core.TickInterval, func() { s.callLeader(func(leader *core.Leader) { leader.AdvanceClock(s.now) }) })
	s.repeatTask(reportInterval, s.sendReports)
	s.repeatTask(time.Second, s.sampleFleet)
	for s.step(options.Scenario.Duration) {
		if s.events.sequence%1024 == 0 && ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	return s.buildResult(time.Since(startTime)), nil
}

func newCluster(options Options) *config.Cluster {
	cluster, settings := config.NewCluster(), options.Scenario.Cluster
	cluster.Placement.Policy, cluster.Placement.Rebalancing = options.Policy, settings.Rebalancing
	cluster.Forwarder.EgressLimitMbps = settings.ForwarderEgressLimitMbps
	if settings.CoresPerForwarder == 0 {
		cluster.Forwarder.EgressLimitMbps = cmp.Or(settings.ForwarderEgressLimitMbps, defaultEgressLimitMbps)
	}
	for _, zone := range settings.Zones {
		cluster.Zones = append(cluster.Zones, config.Zone{
			Name: zone.Name, Role: config.ZoneRole(zone.Role), Provisioner: config.Provisioner{BootTime: settings.OverflowStartupDelay},
		})
	}
	return cluster
}

// step runs the next arrival, departure or event, and reports false if none is due by end.
func (s *simulation) step(end time.Duration) bool {
	next, isArrival, at := s.workload.peekEvent()
	if eventTime := s.events.entries[0].at; eventTime <= at {
		if eventTime > end {
			return false
		}
		s.now = eventTime
		heap.Pop(&s.events).(event).run()
		return true
	}
	if at >= end {
		s.workload.skipEvent(isArrival)
		return true
	}
	s.now = at
	s.workload.skipEvent(isArrival)
	if isArrival {
		s.joinMeeting(next)
	} else {
		s.leaveMeeting(next)
	}
	return true
}

func (s *simulation) schedule(delay time.Duration, run func()) {
	s.events.sequence++
	heap.Push(&s.events, event{s.now + delay, s.events.sequence, run})
}

func (s *simulation) repeatTask(interval time.Duration, run func()) {
	s.schedule(interval, func() {
		run()
		s.repeatTask(interval, run)
	})
}

type event struct {
	at       time.Duration
	sequence uint64
	run      func()
}

// eventQueue orders events by time, then by when they were scheduled.
type eventQueue struct {
	entries  []event
	sequence uint64
}

func (q *eventQueue) Len() int       { return len(q.entries) }
func (q *eventQueue) Swap(a, b int)  { q.entries[a], q.entries[b] = q.entries[b], q.entries[a] }
func (q *eventQueue) Push(entry any) { q.entries = append(q.entries, entry.(event)) }

func (q *eventQueue) Less(a, b int) bool {
	first, second := &q.entries[a], &q.entries[b]
	return first.at < second.at || first.at == second.at && first.sequence < second.sequence
}

func (q *eventQueue) Pop() any {
	last := q.entries[len(q.entries)-1]
	q.entries = q.entries[:len(q.entries)-1]
	return last
}
