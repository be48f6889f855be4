package simulator

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"net/netip"
	"time"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/budget"
	production "github.com/galewood-learning/galemeet/internal/forwarder"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/media/providergroup"
	"github.com/galewood-learning/galemeet/internal/membership"
	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

const (
	// A forwarder's address is firstAddress plus its incarnation, from 10.0.0.0 on.
	firstAddress = 10 << 24
	relayPort    = 7000
	// forwarderIdleTimeout lets a forwarder in flow mode report its last change.
	forwarderIdleTimeout = membership.LoadReportInterval + 100*time.Millisecond
	// usageSampleCount is the number of seconds over which a throttle measures the recent usage.
	usageSampleCount = 5
)

// forwarder runs a real forwarder on modelled cores. It implements engine.ProviderExchange.
type forwarder struct {
	*node
	*production.Core
	providergroup.Networks
	cores     []*processorCore
	links     []*controlLink
	stopLoops context.CancelFunc
	// load is the last report.
	load *clusterpb.ForwarderLoad
	// cpuTimes has the process's CPU time at each of the last seconds.
	cpuTimes                  []time.Duration
	hasRefused, wasOverloaded bool
}

func startForwarder(n *node, incarnation uint64) {
	c := n.cluster
	f := &forwarder{node: n, cpuTimes: []time.Duration{0}}
	address := netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, firstAddress+uint32(incarnation))))
	options := production.CoreOptions{
		System: n.Process, Cluster: c.config, Lease: n, SendRelayDatagram: f.sendRelayDatagram, ClusterKey: []byte("simulator"),
		PublicAddresses: []netip.Addr{address}, TCPPort: relayPort, Certificate: c.certificate, StartHandshake: f.startHandshake, Providers: f,
		CostFactor: c.options.CPUFactor, OnOverload: func() { n.Post(0, f.reportLoad) },
	}
	if !c.hasMedia {
		// Without work, a forwarder could not measure a throttle. It reads one as its control group's quota.
		options.ReadCoreCount = func() float64 { return cmp.Or(n.GetQuota(), math.Inf(1)) }
	}
	for range c.getLoopCount() {
		added := &processorCore{node: n, Socket: c.network.Listen(n.Process, udp.Options{Address: netip.AddrPortFrom(address, 0), BufferBytes: production.SocketBufferBytes})}
		f.cores, options.MediaSockets = append(f.cores, added), append(options.MediaSockets, added)
	}
	f.Core = production.NewCore(options)
	f.StartIncarnation(incarnation)
	n.forwarder, n.registration = f, f.BuildRegistration(n.name, n.zone.Name, "", netip.AddrPortFrom(address, relayPort).String())
	var ctx context.Context
	ctx, f.stopLoops = context.WithCancel(context.Background())
	for index, loop := range f.Loops {
		n.StartTask(func() {
			f.cores[index].task = n.GetCurrentTask()
			_ = loop.Run(runningContext{ctx}) // Run fails only if its socket does.
		})
	}
	n.Post(time.Duration(c.random.Int64N(int64(membership.LoadReportInterval))), func() {
		f.reportLoad()
		n.Repeat(membership.LoadReportInterval, f.reportLoad)
	})
	if c.hasMedia {
		n.Repeat(c.config.GetLeaseConfig().GetNodeRenewalInterval(), f.renewLease)
		n.Repeat(time.Second, f.recordUsage)
	} else {
		n.SetIdleTimeout(forwarderIdleTimeout)
	}
}

// runningContext ends without a notification, for which package context would start a goroutine.
type runningContext struct{ context.Context }

func (runningContext) Done() <-chan struct{} { return nil }

func (f *forwarder) releaseResources() {
	f.stopLoops()
	for _, closed := range f.cores {
		_ = closed.Close()
	}
	for _, link := range f.links {
		link.reset()
	}
	f.cluster.counters.faultedMemberCount += countMembers(f.CollectLoad())
}

func countMembers(load *clusterpb.ForwarderLoad) (memberCount int) {
	for _, served := range load.GetMeetings() {
		memberCount += int(served.MemberCount)
	}
	return memberCount
}

func (f *forwarder) renewLease() {
	if f.HasProgress() {
		f.resumeRenewals()
	} else {
		f.stopRenewals()
	}
}

func (f *forwarder) reportLoad() {
	if !f.HoldsLease() {
		return
	}
	load := f.CollectLoad()
	f.load = load
	if load.CommittedKbps > load.CapacityKbps && f.GetQuota() == 0 && !f.wasOverloaded {
		f.wasOverloaded = true
		f.cluster.counters.overloadedForwarderCount++
	}
	f.sendLoadReport(&clusterpb.LoadReport{Forwarder: load})
	if load.Shedding {
		f.NoteInput()
		f.Schedule(leaderLatency, func() {
			f.cluster.control.updateLeader(func(now time.Duration, leader *core.Leader) { leader.RelieveForwarder(now, load) })
		})
	}
}

func (f *forwarder) noteRefusal() {
	if !f.hasRefused {
		f.hasRefused = true
		f.cluster.counters.fullForwarderCount++
		f.cluster.traceEvent("%s refuses its first admission", f.name)
	}
}

func (f *forwarder) recordUsage() {
	now, cpuTime := f.GetTime(), f.ReadProcessCPUTime()
	used := cpuTime - f.cpuTimes[len(f.cpuTimes)-1]
	f.cpuTimes = append(f.cpuTimes[max(0, len(f.cpuTimes)-usageSampleCount):], cpuTime)
	if now <= 0 {
		return
	}
	f.cluster.writer.WriteRun(&history.NodeSample{Interval: scenario.Interval{Start: max(now-time.Second, 0), End: now}, Name: f.name, CPUTime: used})
	if f.cluster.options.Trace != nil && f.load != nil {
		totals, utilizations := proto.CloneOf(f.load), make([]float64, len(f.Loops))
		totals.Meetings = nil
		for index, loop := range f.Loops {
			utilizations[index] = loop.GetStatistics().Utilization
		}
		f.cluster.traceEvent("%s: %d members, %.2f cores, loops %.2f, %s", f.name, countMembers(f.load), used.Seconds(), utilizations, prototext.MarshalOptions{}.Format(totals))
	}
}

// measureRecentUsage returns the mean number of cores that the process used in the last seconds, or that its reservations would.
func (f *forwarder) measureRecentUsage() float64 {
	if !f.cluster.hasMedia {
		return f.cluster.options.CPUFactor * float64(f.load.GetCommittedKbps()) / float64(budget.ConvertCPUToKbps(time.Second))
	}
	last := len(f.cpuTimes) - 1
	return (f.cpuTimes[last] - f.cpuTimes[0]).Seconds() / float64(max(last, 1))
}

func (f *forwarder) sendRelayDatagram(datagram []byte, destination netip.AddrPort) {
	content, address := bytes.Clone(datagram), destination.Addr().As4()
	f.findCurrentCore().addCost(messageCost + sentDatagramCost)
	if n := f.cluster.nodes[uint64(binary.BigEndian.Uint32(address[:])-firstAddress)]; n != nil {
		n.Post(f.cluster.getLatency(f.zone, n.zone), func() {
			n.forwarder.cores[n.Uint64()%uint64(len(n.forwarder.cores))].addCost(receivedDatagramCost)
			n.forwarder.HandleRelayDatagram(content)
		})
	}
}

// ExchangeSummaries reaches the other forwarders after one exchange interval.
func (f *forwarder) ExchangeSummaries(loopIndex int, summaries []providergroup.Summary) providergroup.Totals {
	c := f.cluster
	if !c.hasMedia {
		return nil
	}
	c.Schedule(providergroup.ExchangeInterval, func() { c.providers.Replace(c.ReadClock(), fmt.Sprint(f.name, "/", loopIndex), summaries) })
	if len(summaries) == 0 {
		return nil
	}
	return c.providers.SumTotals(c.ReadClock())
}
