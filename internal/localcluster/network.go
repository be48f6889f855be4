package localcluster

import (
	"encoding/json"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/internal/clusternet"
)

// Direction selects the traffic that a partition drops, as seen from its targets.
type Direction string

// The directions.
const (
	DirectionBoth     Direction = "both"
	DirectionInbound  Direction = "inbound"
	DirectionOutbound Direction = "outbound"
)

// networkFault changes the conditions of its targets while it is active.
type networkFault struct {
	targets []*Process
	apply   func(*clusternet.Conditions)
}

// networkState's mutex is acquired after Process.mutex.
type networkState struct {
	mutex  sync.Mutex
	faults []*networkFault
}

// Partition drops the traffic between targets and peers until heal is called. Client traffic is not affected.
func (c *Cluster) Partition(targets, peers []*Process, direction Direction) (heal func()) {
	path := clusternet.Path{DropInbound: direction != DirectionOutbound, DropOutbound: direction != DirectionInbound}
	var rules []clusternet.Rule
	for _, prefix := range c.summarizeAddresses(peers) {
		rules = append(rules, clusternet.Rule{Peers: prefix, Path: path})
	}
	return c.addFault(targets, func(conditions *clusternet.Conditions) { conditions.Rules = append(conditions.Rules, rules...) })
}

// DelayLoadReports replaces the load report delay of targets until restore is called.
func (c *Cluster) DelayLoadReports(targets []*Process, delay time.Duration) (restore func()) {
	return c.addFault(targets, func(conditions *clusternet.Conditions) { conditions.LoadReportDelay = delay })
}

// summarizeAddresses returns one prefix for each complete zone in processes, and one for each other process.
func (c *Cluster) summarizeAddresses(processes []*Process) []netip.Prefix {
	var prefixes []netip.Prefix
	for zoneIndex, zone := range c.options.Zones {
		members := slices.DeleteFunc(slices.Clone(processes), func(process *Process) bool { return process.Zone != zone.Name })
		if len(members) == len(c.SelectZone(zone.Name)) {
			prefixes = append(prefixes, c.addresses.getZonePrefix(zoneIndex))
			continue
		}
		for _, process := range members {
			prefixes = append(prefixes, netip.PrefixFrom(process.Address, process.Address.BitLen()))
		}
	}
	return prefixes
}

func (c *Cluster) addFault(targets []*Process, apply func(*clusternet.Conditions)) (remove func()) {
	fault := &networkFault{targets: targets, apply: apply}
	updateFaults := func(change func([]*networkFault) []*networkFault) {
		c.network.mutex.Lock()
		c.network.faults = change(c.network.faults)
		c.network.mutex.Unlock()
		for _, target := range targets {
			target.withChild(func(*child) { target.sendConditionsLocked() })
		}
	}
	updateFaults(func(faults []*networkFault) []*networkFault { return append(faults, fault) })
	return func() {
		updateFaults(func(faults []*networkFault) []*networkFault {
			return slices.DeleteFunc(faults, func(other *networkFault) bool { return other == fault })
		})
	}
}

func (c *Cluster) getConditions(process *Process) clusternet.Conditions {
	conditions := clusternet.Conditions{LoadReportDelay: c.options.LoadReportDelay}
	for zoneIndex := range c.options.Zones {
		if zoneIndex != process.zoneIndex && c.options.InterZoneRTT > 0 {
			conditions.Rules = append(conditions.Rules, clusternet.Rule{
				Peers: c.addresses.getZonePrefix(zoneIndex),
				Path:  clusternet.Path{OutboundDelay: c.options.InterZoneRTT / 2},
			})
		}
	}
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	for _, fault := range c.network.faults {
		if slices.Contains(fault.targets, process) {
			fault.apply(&conditions)
		}
	}
	return conditions
}

func (p *Process) sendConditionsLocked() {
	// An error means that the child has exited. Its next start gets the conditions again.
	_ = json.NewEncoder(p.child.input).Encode(p.cluster.getConditions(p))
}
