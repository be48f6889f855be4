package config

import (
	"cmp"
	"fmt"
	"slices"

	"go.yaml.in/yaml/v3"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/lease"
)

// StoredTopology is the store's topology, with the state of a change in progress. It is immutable.
type StoredTopology struct {
	Topology `yaml:",inline"`
	// Version increases with every commit, also across restores. It is zero for the topology of a cluster file.
	Version uint64 `yaml:"-"`
	// VoterVersion is the Version at which Zones or Lease last changed.
	VoterVersion uint64 `yaml:"voter_version"`
	// Previous is the topology before VoterVersion, until all leases that were granted under it have expired.
	Previous *Topology `yaml:"previous,omitempty"`
	// Target is the topology that an operator has requested, until it is reached.
	Target *Topology `yaml:"target,omitempty"`
	// UnconfirmedGroups has the sorted numbers of the groups whose voters may differ from their members in Topology.
	UnconfirmedGroups []int `yaml:"unconfirmed_groups,omitempty"`
	// LostControllers were confirmed as stopped by an operator.
	LostControllers []ZoneController `yaml:"lost_controllers,omitempty"`
}

// EncodeRecord returns the stored and wire form of t, or nil for the topology of a cluster file.
func (t *StoredTopology) EncodeRecord() *clusterpb.TopologyRecord {
	if t.Version == 0 {
		return nil
	}
	document, _ := yaml.Marshal(t) // It fails only for types that t does not have.
	return &clusterpb.TopologyRecord{Version: t.Version, Document: document}
}

// DecodeTopology is the inverse of StoredTopology.EncodeRecord.
func DecodeTopology(record *clusterpb.TopologyRecord) (*StoredTopology, error) {
	topology := &StoredTopology{Version: record.GetVersion()}
	if err := yaml.Unmarshal(record.GetDocument(), topology); err != nil {
		return nil, fmt.Errorf("decode topology version %d: %w", topology.Version, err)
	}
	return topology, nil
}

// IsChanging reports whether a change is unfinished.
func (t *StoredTopology) IsChanging() bool { return t.Previous != nil || t.Target != nil }

// ListChangingGroups returns the sorted numbers of the groups whose voters may differ from their members in Target.
func (t *StoredTopology) ListChangingGroups() (numbers []int) {
	for number, members := range cmp.Or(t.Target, &t.Topology).ListStoreGroups() {
		if slices.Contains(t.UnconfirmedGroups, number) || !slices.Equal(*members, *t.ListStoreGroups()[number]) {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// AddUnconfirmedGroups modifies t, which must not be shared yet.
func (t *StoredTopology) AddUnconfirmedGroups(numbers []int) {
	t.UnconfirmedGroups = slices.Compact(slices.Sorted(slices.Values(slices.Concat(t.UnconfirmedGroups, numbers))))
}

// ListGlobalControllers returns the present global controllers, followed by those that Target adds.
func (t *StoredTopology) ListGlobalControllers() []GlobalController {
	if t.Target == nil {
		return t.GlobalControllers
	}
	return MergeGlobalControllers(t.GlobalControllers, t.Target.GlobalControllers)
}

// MergeGlobalControllers concatenates lists, and keeps the first entry with each Address.
func MergeGlobalControllers(lists ...[]GlobalController) (merged []GlobalController) {
	for _, controller := range slices.Concat(lists...) {
		if !slices.ContainsFunc(merged, controller.HasEqualAddress) {
			merged = append(merged, controller)
		}
	}
	return merged
}

// HasEqualAddress reports whether c and other are the same process.
func (c GlobalController) HasEqualAddress(other GlobalController) bool {
	return c.Address == other.Address
}

// ListLeavingZones returns the names of the zones that Target omits.
func (t *StoredTopology) ListLeavingZones() (names []string) {
	for _, zone := range t.Zones {
		if t.Target != nil && t.Target.FindZone(zone.Name) == nil {
			names = append(names, zone.Name)
		}
	}
	return names
}

// GetLeaseConfig returns the parameters of the lease state machines.
func (t *StoredTopology) GetLeaseConfig() lease.Config {
	leaseConfig := t.Topology.GetLeaseConfig()
	leaseConfig.Version = t.VoterVersion
	if t.Previous == nil {
		return leaseConfig
	}
	previous := &lease.PreviousConfig{Config: t.Previous.GetLeaseConfig()}
	for _, id := range lease.ListControllers(previous.ListZones()...) {
		controller := t.Previous.FindZone(id.Zone).Controllers[id.Index]
		if zone := t.FindZone(id.Zone); zone != nil && zone.Controllers[id.Index] != controller {
			previous.Replaced = append(previous.Replaced, id)
		}
		if slices.Contains(t.LostControllers, controller) {
			previous.Lost = append(previous.Lost, id)
		}
	}
	leaseConfig.Previous = previous
	return leaseConfig
}

// GetHolderLeaseConfig returns the durations for forwarders and gateways. During a change they are
// the shortest ones, so that a node renews in time for the grants of every voter.
func (t *StoredTopology) GetHolderLeaseConfig() lease.Config {
	shortest := t.Topology.GetLeaseConfig()
	for _, other := range []*Topology{t.Previous, t.Target} {
		if other != nil {
			shortest.NodeLeaseDuration = min(shortest.NodeLeaseDuration, other.Lease.NodeDuration)
			shortest.GatewayLeaseDuration = min(shortest.GatewayLeaseDuration, other.Lease.GatewayDuration)
		}
	}
	return shortest
}

// GetLongestLease returns the longest durations of the leases that may be valid.
func (t *StoredTopology) GetLongestLease() Lease {
	current, previous := t.Lease, cmp.Or(t.Previous, &t.Topology).Lease
	return Lease{
		max(current.NodeDuration, previous.NodeDuration), max(current.GatewayDuration, previous.GatewayDuration),
		max(current.ZoneDuration, previous.ZoneDuration), max(current.OutageDuration, previous.OutageDuration),
	}
}
