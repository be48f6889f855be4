package simulator

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/loadtest/virtual"
	"github.com/galewood-learning/galemeet/internal/media/providergroup"
	"github.com/galewood-learning/galemeet/internal/placement"
	"github.com/galewood-learning/galemeet/internal/transport/dtls"
)

const (
	// startupDuration precedes time 0. The nodes register and send their first load reports in it.
	startupDuration = 4 * time.Second
	// zoneLatency is the one-way delay within a zone.
	zoneLatency         = 200 * time.Microsecond
	defaultGatewayCount = 2

	// MaxFleetScale bounds the memory of the simulated fleet.
	MaxFleetScale = 1000
	// MaxCPUFactor leaves a core about ten viewers.
	MaxCPUFactor = 100
)

// Options describes one run. A zero factor means 1.
type Options struct {
	Scenario *scenario.Scenario
	Seed     uint64
	// Scale multiplies each meeting_count, and FleetScale each forwarder_count.
	Scale, FleetScale float64
	// Policy defaults to that of the cluster file.
	Policy placement.Policy
	// CPUFactor multiplies the CPU time of a forwarder's work, so that fewer viewers fill it.
	CPUFactor float64
	// ControlFactor multiplies the time that the global leader and the store take in flow mode.
	ControlFactor float64
	// MeanStall is the mean duration of an event loop's stalls, of which it has about one per second.
	MeanStall time.Duration
	// HasFixedStalls makes each stall last exactly MeanStall, and lets the loop run for 2 to 4 s between two.
	HasFixedStalls bool
	// FailedZoneStartCount is the number of an overflow zone's first start commands that fail.
	FailedZoneStartCount int
	// DisableProviderGroups makes each viewer back off on its own, for comparisons.
	DisableProviderGroups bool
	// Trace, if set, receives a line for each fault, move and load report.
	Trace io.Writer
}

func (o *Options) applyDefaults() {
	o.Scale, o.FleetScale, o.CPUFactor = cmp.Or(o.Scale, 1), cmp.Or(o.FleetScale, 1), cmp.Or(o.CPUFactor, 1)
	o.Policy, o.ControlFactor = cmp.Or(o.Policy, config.NewCluster().Placement.Policy), cmp.Or(o.ControlFactor, 1)
}

// cluster is the state of one run. The embedded process is the world outside the nodes, which no fault affects.
type cluster struct {
	*virtual.Process
	options     Options
	config      *config.Cluster
	random      *rand.Rand
	network     virtual.Network
	certificate *dtls.Certificate
	// hasMedia is false in flow mode, where idle meetings and forwarders stop their timers.
	hasMedia bool

	store   *store
	control *controlPlane
	zones   []*zone
	// nodes has every incarnation whose process has not ended.
	nodes       map[uint64]*node
	connections connectionTable
	providers   providergroup.Table
	faults      faultState
	counters    counters

	// writer discards its records in flow mode.
	writer *history.Writer
	// onZoneStart, if set, is called when an overflow zone's nodes have started.
	onZoneStart func(zoneName string)
}

// counters holds what the models observed. None of it comes from the leader's own estimates.
type counters struct {
	violationCount int
	violations     []string
	// faultedMemberCount were on a forwarder when it was killed, undrainedMemberCount of them after a SIGTERM.
	faultedMemberCount, undrainedMemberCount int
	// fullForwarderCount have refused an admission. overloadedForwarderCount have reported more load than capacity without a throttle.
	fullForwarderCount, overloadedForwarderCount      int
	overflowStartCount, overflowStopCount, writeCount int
	firstOverflowStartTime                            time.Duration
	// moveCounts has the planned moves of each meeting.
	moveCounts map[string]int
}

func newCluster(options Options, hasMedia bool) (*cluster, error) {
	c := &cluster{
		Process: virtual.NewScheduler(-startupDuration).NewProcess(options.Seed), options: options, config: config.NewCluster(),
		hasMedia: hasMedia, nodes: map[uint64]*node{}, writer: &history.Writer{}, counters: counters{moveCounts: map[string]int{}},
		certificate: &dtls.Certificate{Fingerprint: dtls.Fingerprint{1}}, connections: connectionTable{open: map[uint64]*connection{}},
	}
	c.random, c.store, c.control = rand.New(c.Process), newStore(c), newControlPlane(c)
	planned := options.Scenario.Cluster
	c.config.Placement.Policy, c.config.Placement.Rebalancing = options.Policy, planned.Rebalancing
	c.config.Forwarder.EgressLimitMbps, c.config.Forwarder.DisableProviderGroups = planned.ForwarderEgressLimitMbps, options.DisableProviderGroups
	scaleCount := func(count int) int { return int(math.Round(float64(count) * options.FleetScale)) }
	for _, settings := range planned.Zones {
		settings.ForwarderCount, settings.InitialForwarderCount = scaleCount(settings.ForwarderCount), scaleCount(settings.InitialForwarderCount)
		settings.GatewayCount = cmp.Or(settings.GatewayCount, defaultGatewayCount)
		c.zones = append(c.zones, &zone{Zone: settings, cluster: c, reportDelay: planned.LoadReportDelay})
		c.config.Zones = append(c.config.Zones, config.Zone{
			Name: settings.Name, Role: config.ZoneRole(settings.Role), Provisioner: config.Provisioner{BootTime: planned.OverflowStartupDelay},
		})
	}
	return c, c.config.Placement.Validate()
}

// start brings the home zones up, and returns at time 0.
func (c *cluster) start() {
	c.control.electLeader()
	for _, z := range c.zones {
		if z.Role == scenario.RoleHome {
			z.isStarted = true
			z.startNodes(z.InitialForwarderCount)
			c.Schedule(startupDuration+z.RemainingForwardersStart, func() { z.startForwarders(z.InitialForwarderCount, z.ForwarderCount) })
		}
	}
	c.scheduleFaults()
	c.RunUntil(0)
}

// stop ends every task.
func (c *cluster) stop() {
	for _, z := range c.zones {
		for _, running := range slices.Clone(z.nodes) {
			running.endProcess()
		}
	}
	c.Stop()
}

func (c *cluster) findZone(name string) *zone {
	return c.zones[slices.IndexFunc(c.zones, func(candidate *zone) bool { return candidate.Name == name })]
}

// getLatency returns the one-way delay between two zones.
func (c *cluster) getLatency(a, b *zone) time.Duration {
	if a == b {
		return zoneLatency
	}
	return max(c.options.Scenario.Cluster.InterZoneRTT/2, zoneLatency)
}

// getLoopCount returns the number of cores and event loops of each forwarder.
func (c *cluster) getLoopCount() int {
	planned, forwarderCount := c.options.Scenario.Cluster, 0
	for _, z := range planned.Zones {
		forwarderCount += z.ForwarderCount
	}
	return max(planned.CoresPerForwarder, planned.ForwarderCoreCount/forwarderCount, 1)
}

func (c *cluster) traceEvent(format string, arguments ...any) {
	if c.options.Trace != nil {
		_, _ = fmt.Fprintf(c.options.Trace, "%8.3f s  %s\n", c.GetTime().Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func (c *cluster) addViolation(format string, arguments ...any) {
	const maxExampleCount = 10
	if c.counters.violationCount++; len(c.counters.violations) < maxExampleCount {
		c.counters.violations = append(c.counters.violations, fmt.Sprintf("%v: ", c.GetTime())+fmt.Sprintf(format, arguments...))
	}
}
