// Package failovertest runs a whole cluster's control plane in virtual time, under
// seeded faults, and checks the promises.
//
// The decisions come from the production state machines: packages lease,
// failover, globalcontroller/core, placement and roster. This package models what
// surrounds them: clocks, the network, a linearizable store with leader elections,
// the roles' I/O loops, and clients. A seed determines the whole run.
package failovertest

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/lease"
	"github.com/galewood-learning/galemeet/internal/loadtest/virtual"
)

const (
	// startupPeriod precedes the first fault. Within it, the forwarders learn their witnesses.
	startupPeriod = 8 * time.Second
	faultPeriod   = 30 * time.Second
	// recoveryPeriod follows the last fault. It covers two zone leases.
	recoveryPeriod = 25 * time.Second
	// quietPeriod is the end of the run, in which clients start no request. It is
	// the time within which rosters must converge.
	quietPeriod = 5 * time.Second

	forwardersPerZone = 3
	gatewaysPerZone   = 2
	meetingCount      = 6
	clientsPerMeeting = 3
	globalCount       = 3
)

// Options configures Run.
type Options struct {
	Seed uint64
	// HomeZoneCount is the number of zones. Zero lets the seed choose from 1 to 4.
	HomeZoneCount int
	// ClockDrift is the rate by which about half of the clocks are fast. Safety
	// is promised up to lease.MaxClockDrift.
	ClockDrift float64
	Faults     FaultPlan
}

// Result describes a run.
type Result struct {
	// EventCount also serves to compare two runs of one seed.
	EventCount     int
	FaultCount     int
	NodeFenceCount int
	// ForwarderFenceCount is a part of NodeFenceCount.
	ForwarderFenceCount int
	// HealthyFenceCount is the part of NodeFenceCount that no partition from a role had as its target.
	HealthyFenceCount int
	// ServiceRecoveryTime is when a meeting was last without service, counted from the start of the fault period. Only the plans with role partitions set it.
	ServiceRecoveryTime time.Duration
	ZoneFenceCount      int
	CommitteeCount      int
	// LeaseLapseCount counts the renewals at which a running forwarder had lost its lease.
	LeaseLapseCount int
	// LastLapseDelay is the latest of those renewals, counted from the end of the latest fault before it.
	LastLapseDelay           time.Duration
	AbandonmentCount         int
	LeaderTermCount          int
	AcknowledgedRequestCount int
	PlannedMoveCount         int
	// ShardCount counts the shards that have copied their meetings.
	ShardCount           int
	ShardSuspensionCount int
	// DeposedWriteCount counts the writes to a shard by a leader whose epoch the global group had replaced.
	DeposedWriteCount int
	// FailoverTimes has, for each assignment that dropped a crashed forwarder,
	// the time from the crash to the commit.
	FailoverTimes []time.Duration
	// ReplacementTimes has the same for the first assignment that dropped or abandoned it.
	ReplacementTimes []time.Duration
	// TakeoverTimes has the same for each assignment that replaced a crashed owner gateway.
	TakeoverTimes []time.Duration
}

// cluster is the state of one run.
type cluster struct {
	*scheduler
	network     *network
	config      *config.Cluster
	leaseConfig lease.Config
	store       *store
	globals     []*globalController
	// leader is the replica that the store has elected, or nil.
	leader      *globalController
	controllers map[lease.ControllerID]*zoneController
	nodes       []*node
	clients     []*client
	checker     *checker
	result      Result
	// faultyProcesses has the targets of all partitions from a role.
	faultyProcesses []*process
	// faultEndedAt is the end of the latest fault, or zero while one lasts.
	faultEndedAt time.Duration
}

// Run simulates one seed. The error names the first violated promise, or what
// had not recovered at the end.
func Run(options Options) (Result, error) {
	random := rand.New(rand.NewPCG(options.Seed, 0))
	if options.HomeZoneCount == 0 {
		options.HomeZoneCount = 1 + random.IntN(4)
	}
	c := &cluster{scheduler: &scheduler{Scheduler: virtual.NewScheduler(0), random: random, clockDrift: options.ClockDrift}, config: config.NewCluster()}
	c.network, c.checker = &network{scheduler: c.scheduler}, newChecker(c)
	for index := range options.HomeZoneCount {
		c.config.Zones = append(c.config.Zones, config.Zone{Name: fmt.Sprintf("zone-%d", index), Role: config.ZoneRoleHome})
	}
	// Permits must also expire within a run.
	switch options.Faults {
	case FaultsRandom:
		c.config.Lease.OutageDuration = c.chooseDuration(8*time.Second, 18*time.Second)
	case FaultsLongControlOutage:
		c.config.Lease.OutageDuration = faultPeriod * 2 / 5
	}
	c.leaseConfig = c.config.GetLeaseConfig()
	c.startProcesses()
	c.scheduleFaults(options.Faults)
	for c.GetTime() < getEndTime() && c.checker.violation == nil {
		c.RunNextEvent()
		c.result.EventCount++
	}
	err := c.checker.violation
	if err == nil {
		err = errors.Join(c.checker.checkRecovery()...)
	}
	if err != nil {
		return c.result, fmt.Errorf("seed %d at %v: %w", options.Seed, c.GetTime(), err)
	}
	return c.result, nil
}

func getEndTime() time.Duration { return startupPeriod + faultPeriod + recoveryPeriod + quietPeriod }

func (c *cluster) startProcesses() {
	zones := c.leaseConfig.HomeZones
	c.store = newStore(c)
	for index := range globalCount {
		c.globals = append(c.globals, newGlobalController(c, zones[index%len(zones)]))
	}
	c.controllers = map[lease.ControllerID]*zoneController{}
	for _, id := range lease.ListControllers(zones...) {
		c.controllers[id] = newZoneController(c, id)
	}
	for _, zone := range zones {
		for index := range forwardersPerZone + gatewaysPerZone {
			role := clusterpb.NodeRole_NODE_ROLE_FORWARDER
			if index >= forwardersPerZone {
				role = clusterpb.NodeRole_NODE_ROLE_GATEWAY
			}
			c.nodes = append(c.nodes, newNode(c, &clusterpb.Node{
				Role: role, Name: fmt.Sprintf("%s-node-%d", zone, index), Zone: zone, CapacityKbps: 1_000_000,
				RelayAddress: fmt.Sprintf("127.0.0.%d:7300", 1+len(c.nodes)),
			}))
		}
	}
	for index := range meetingCount * clientsPerMeeting {
		c.clients = append(c.clients, newClient(c, fmt.Sprintf("meeting-%d", index/clientsPerMeeting), fmt.Sprintf("participant-%d", index)))
	}
	for _, process := range c.processes {
		process.start()
	}
}

// findNode returns the process that has, or had, the name of registration.
func (c *cluster) findNode(registration *clusterpb.Node) *node {
	for _, candidate := range c.nodes {
		if candidate.description.Name == registration.GetName() {
			return candidate
		}
	}
	return nil
}

func chooseOne[T any](random *rand.Rand, candidates []T) T {
	return candidates[random.IntN(len(candidates))]
}
