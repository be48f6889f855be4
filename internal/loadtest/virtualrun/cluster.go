package virtualrun

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/forwarder/engine"
	"github.com/galewood-learning/galemeet/internal/forwarder/overload"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/media/providergroup"
	"github.com/galewood-learning/galemeet/internal/transport/dtls"
	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

const (
	// A new assignment follows a kill after one to two times minFailoverDelay.
	minFailoverDelay = 150 * time.Millisecond
	// maxMeetingTransportCount is the number of transports of one meeting on one forwarder.
	maxMeetingTransportCount = 350
)

// cluster is the model of the control plane. mutex guards everything that it reaches, except the event loops.
type cluster struct {
	providergroup.Networks
	ctx         context.Context
	options     Options
	plan        *scenario.Plan
	keyring     *auth.Keyring
	writer      *history.Writer
	network     *network
	certificate *dtls.Certificate
	startTime   time.Time
	goroutines  sync.WaitGroup

	mutex sync.Mutex
	// forwarders[i] has incarnation i+1.
	forwarders []*forwarder
	meetings   map[string]*meeting
	summaries  providergroup.Table
	firstError error
}

// forwarder is the host of one event loop.
type forwarder struct {
	signaling.Forwarder
	*cluster
	loop           *engine.Loop
	isKilled       atomic.Bool
	isLeaving      bool
	transportCount int
}

func startCluster(ctx context.Context, plan *scenario.Plan, keyring *auth.Keyring, writer *history.Writer, options Options) (*cluster, error) {
	certificate, err := dtls.GenerateCertificate()
	if err != nil {
		return nil, err
	}
	c := &cluster{
		ctx: ctx, options: options, plan: plan, keyring: keyring, writer: writer, certificate: certificate,
		network: &network{listener: pipeListener{make(chan net.Conn), ctx.Done()}}, startTime: time.Now(), meetings: map[string]*meeting{},
	}
	c.runLocked(func() {
		for _, zone := range plan.Scenario.Cluster.Zones {
			for index := range zone.ForwarderCount {
				c.startForwarder(fmt.Sprintf("%s-forwarder-%d", zone.Name, index), zone.Name)
			}
		}
		c.scheduleFaults()
	})
	server := &http.Server{Handler: c, ReadHeaderTimeout: time.Minute}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	c.goroutines.Go(func() { _ = server.Serve(c.network.listener) })
	return c, nil
}

func (c *cluster) runLocked(task func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	task()
}

func (c *cluster) scheduleTask(delay time.Duration, task func()) {
	c.goroutines.Go(func() {
		if clock.Sleep(c.ctx, delay) {
			c.runLocked(task)
		}
	})
}

func (c *cluster) startForwarder(name, zone string) {
	f := &forwarder{Forwarder: signaling.Forwarder{Incarnation: uint64(len(c.forwarders) + 1), Name: name, Zone: zone}, cluster: c}
	mediaSocket := c.network.openSocket()
	mediaSocket.messageCost, mediaSocket.meanStall = c.options.MessageCost, c.options.MeanStall
	egress := overload.NewEgressLimiter(uint64(c.plan.Scenario.Cluster.ForwarderEgressLimitMbps * 1000))
	f.loop = engine.NewLoops(engine.Config{Host: f, Egress: egress, Certificate: c.certificate, MaxPaddingShare: 0.09, Providers: f}, []udp.Socket{mediaSocket})[0]
	c.forwarders = append(c.forwarders, f)
	c.writer.WriteRun(&history.Node{At: time.Since(c.startTime), Name: name, Role: history.RoleForwarder, Zone: zone})
	// Run fails only if its socket does.
	c.goroutines.Go(func() { _ = f.loop.Run(c.ctx) })
}

func compareLoads(a, b *forwarder) int { return cmp.Compare(a.transportCount, b.transportCount) }

func (c *cluster) listActiveForwarders() []*forwarder {
	return slices.DeleteFunc(slices.Clone(c.forwarders), func(f *forwarder) bool { return f.isLeaving })
}

func (c *cluster) scheduleFaults() {
	for index, fault := range c.plan.Scenario.Faults {
		for step := range max(fault.TargetCount, 1) {
			c.scheduleTask(fault.At+time.Duration(step)*fault.Interval, func() {
				switch {
				case fault.Type == scenario.FaultRollingRestart:
					c.stopForwarder(c.listActiveForwarders()[0], index, fault.TerminationTimeout)
				case fault.Type != scenario.FaultKill:
				case fault.Target.Kind == scenario.TargetForwarderWithMostViewers:
					c.stopForwarder(slices.MaxFunc(c.listActiveForwarders(), compareLoads), index, 0)
				case fault.Target.Kind == scenario.TargetForwarderReceivingHost:
					// The first host to arrive is placed on the first forwarder.
					c.stopForwarder(c.listActiveForwarders()[0], index, 0)
				}
			})
		}
	}
}

// stopForwarder kills f after drainDuration, in which its members move.
func (c *cluster) stopForwarder(f *forwarder, faultIndex int, drainDuration time.Duration) {
	c.writer.WriteRun(&history.Fault{Index: faultIndex, At: time.Since(c.startTime), Nodes: []string{f.Name}})
	evacuate := func() {
		f.isLeaving = true
		for _, m := range c.meetings {
			m.evacuateForwarder(f)
		}
	}
	if drainDuration > 0 {
		evacuate()
	}
	c.scheduleTask(drainDuration, func() { f.isKilled.Store(true) })
	c.scheduleTask(drainDuration+minFailoverDelay+rand.N(minFailoverDelay), evacuate)
	if delay := c.plan.Scenario.Faults[faultIndex].RestartAfter; delay != nil {
		c.scheduleTask(drainDuration+*delay, func() { c.startForwarder(f.Name, f.Zone) })
	}
}

func (f *forwarder) HoldsLease() bool       { return !f.isKilled.Load() }
func (f *forwarder) ReportSuspicion(uint64) {}

func (f *forwarder) SendRelayMessage(incarnation uint64, message []byte) {
	var destination *forwarder
	f.runLocked(func() { destination = f.forwarders[incarnation-1] })
	if f.HoldsLease() {
		destination.loop.DeliverRelayMessage(f.Incarnation, message)
	}
}

func (f *forwarder) ExchangeSummaries(_ int, summaries []providergroup.Summary) (totals providergroup.Totals) {
	f.scheduleTask(providergroup.ExchangeInterval, func() { f.summaries.Replace(time.Since(f.startTime), f.Name, summaries) })
	f.runLocked(func() { totals = f.summaries.SumTotals(time.Since(f.startTime)) })
	return totals
}
