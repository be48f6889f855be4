package config

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"
)

// WithTarget returns t with requested as its Target. lostNames has zones and zone controllers that are confirmed as stopped.
func (t *StoredTopology) WithTarget(requested *Topology, lostNames []string) (_ *StoredTopology, err error) {
	next := *t
	// The members that an earlier target has added may vote and lead until they are removed again, and those that it has removed are still listed.
	next.Topology, next.UnconfirmedGroups = *t.Clone(), t.ListChangingGroups()
	for number, group := range next.ListStoreGroups() {
		*group = t.SelectShardGroup(number).ListGlobalControllers()
	}
	if next.Target, err = next.prepareTarget(requested); err != nil {
		return nil, err
	}
	lost, err := t.findLostControllers(next.Target, lostNames)
	next.LostControllers = subtractEntries(slices.Concat(t.LostControllers, subtractEntries(lost, t.LostControllers)), next.Target.ListZoneControllers())
	return &next, err
}

// prepareTarget validates requested. In the result, the zones and zone
// controllers that t already has keep their order and indexes, whatever their order in requested.
func (t *StoredTopology) prepareTarget(requested *Topology) (*Topology, error) {
	if err := errors.Join(requested.Validate(), requested.CheckResolved(), t.checkReusedAddresses(requested)); err != nil {
		return nil, err
	}
	if len(requested.Shards) < len(t.Shards) {
		return nil, fmt.Errorf("the cluster has %d shards, and the file lists %d; a shard cannot be removed", len(t.Shards), len(requested.Shards))
	}
	// galemeet shard add adds the further shards.
	target := (&Topology{requested.GlobalControllers, requested.Zones, requested.Shards[:len(t.Shards)], requested.Lease}).Clone()
	for index, zone := range target.Zones {
		present := t.ListControllersOfZone(zone.Name)
		added := subtractEntries(zone.Controllers, present)
		for controllerIndex, controller := range present {
			if !slices.Contains(requested.Zones[index].Controllers, controller) {
				controller, added = added[0], added[1:]
			}
			zone.Controllers[controllerIndex] = controller
		}
	}
	t.SortZones(target.Zones)
	return target, nil
}

// SortZones gives zones the order that they have in t, and returns them. New zones are last.
func (t *Topology) SortZones(zones []Zone) []Zone {
	getRank := func(zone Zone) uint {
		return uint(slices.IndexFunc(t.Zones, func(present Zone) bool { return present.Name == zone.Name }))
	}
	slices.SortStableFunc(zones, func(a, b Zone) int { return cmp.Compare(getRank(a), getRank(b)) })
	return zones
}

// checkReusedAddresses refuses a controller that would take an address from one that runs during the change.
func (t *StoredTopology) checkReusedAddresses(requested *Topology) error {
	for presentNumber, presentGroup := range t.ListStoreGroups() {
		for number, group := range requested.ListStoreGroups() {
			for _, present := range *presentGroup {
				if index := slices.IndexFunc(*group, func(member GlobalController) bool {
					member.Zone = present.Zone
					return (member != present || number != presentNumber) &&
						(member.Address == present.Address || member.StoreClientAddress == present.StoreClientAddress || member.StorePeerAddress == present.StorePeerAddress)
				}); index >= 0 {
					return fmt.Errorf("%q has an address of the present %q; keep that one's name, list and addresses, or change all addresses", (*group)[index].Name, present.Name)
				}
			}
		}
	}
	for _, zone := range requested.Zones {
		for _, controller := range zone.Controllers {
			if present, presentZone := t.FindZoneController(controller.Name); present != nil && *present == controller && presentZone.Name != zone.Name {
				return fmt.Errorf("zone controller %q is in zone %q, and cannot change to %q; give the new zone its own controllers", controller.Name, presentZone.Name, zone.Name)
			}
		}
	}
	return nil
}

func subtractEntries[Entry comparable](entries, removed []Entry) []Entry {
	return slices.DeleteFunc(slices.Clone(entries), func(entry Entry) bool { return slices.Contains(removed, entry) })
}

// findLostControllers returns the zone controllers that names select, directly or by their zone. target must omit them.
func (t *StoredTopology) findLostControllers(target *Topology, names []string) (lost []ZoneController, err error) {
	for _, name := range names {
		var named []ZoneController
		for _, topology := range []*Topology{&t.Topology, cmp.Or(t.Previous, &Topology{})} {
			if target.FindZone(name) == nil {
				named = append(named, topology.ListControllersOfZone(name)...)
			}
			if controller, _ := topology.FindZoneController(name); controller != nil {
				named = append(named, *controller)
			}
		}
		if named = subtractEntries(named, target.ListZoneControllers()); len(named) == 0 {
			return nil, fmt.Errorf("%q cannot be declared lost; expected a zone or zone controller that the cluster has and the file omits", name)
		}
		lost = append(lost, named...)
	}
	return lost, nil
}

// PlanVoterStep returns t with the zones and lease durations of its next step toward Target. A step replaces the lost
// controllers of a zone or else one other, so that the remaining two can confirm fences. Unresponsive ones are first.
func (t *StoredTopology) PlanVoterStep(isResponsive func(ZoneController) bool) *StoredTopology {
	next, target := *t, t.Target.Clone()
	next.Previous, next.Zones, next.Lease, next.VoterVersion = &t.Topology, target.Zones, target.Lease, t.Version+1
	for _, zone := range next.Zones {
		present := t.ListControllersOfZone(zone.Name)
		outgoing := subtractEntries(present, zone.Controllers)
		deferred := subtractEntries(outgoing, t.LostControllers)
		if len(deferred) > 0 && len(deferred) == len(outgoing) {
			index := max(0, slices.IndexFunc(deferred, func(controller ZoneController) bool { return !isResponsive(controller) }))
			deferred = slices.Delete(deferred, index, index+1)
		}
		for _, controller := range deferred {
			zone.Controllers[slices.Index(present, controller)] = controller
		}
	}
	return &next
}

// DescribeChanges returns one line for each difference between t and target, the Target of a result of WithTarget.
func (t *Topology) DescribeChanges(target *Topology) (lines []string) {
	addLine := func(format string, arguments ...any) { lines = append(lines, fmt.Sprintf(format, arguments...)) }
	lines = describeMemberChanges("global controller", t.GlobalControllers, target.GlobalControllers)
	for index := range min(len(t.Shards), len(target.Shards)) {
		lines = append(lines, describeMemberChanges(fmt.Sprintf("shard %d member", index+1), t.Shards[index].Members, target.Shards[index].Members)...)
	}
	for _, zone := range target.Zones {
		lines = append(lines, describeZoneChanges(t.FindZone(zone.Name), zone)...)
	}
	for _, zone := range t.Zones {
		if target.FindZone(zone.Name) == nil {
			addLine("move the meetings out of zone %s and remove it", zone.Name)
		}
	}
	addDuration := func(key string, present, requested time.Duration) {
		if present != requested {
			addLine("change lease.%s from %v to %v", key, present, requested)
		}
	}
	addDuration("node_duration", t.Lease.NodeDuration, target.Lease.NodeDuration)
	addDuration("gateway_duration", t.Lease.GatewayDuration, target.Lease.GatewayDuration)
	addDuration("zone_duration", t.Lease.ZoneDuration, target.Lease.ZoneDuration)
	addDuration("outage_duration", t.Lease.OutageDuration, target.Lease.OutageDuration)
	return lines
}

// String returns the controller's name and address.
func (c ZoneController) String() string { return c.Name + " at " + c.Address }

func describeZoneChanges(present *Zone, target Zone) (lines []string) {
	if present == nil {
		return []string{fmt.Sprintf("add %s zone %s with the controllers %s", target.Role, target.Name, strings.Trim(fmt.Sprintf("%q", target.Controllers), "[]"))}
	}
	if present.Role != target.Role {
		lines = append(lines, fmt.Sprintf("change the role of zone %s from %s to %s", target.Name, present.Role, target.Role))
	} else if !reflect.DeepEqual(present.Provisioner, target.Provisioner) {
		lines = append(lines, "change the provisioner of zone "+target.Name)
	}
	for index, controller := range target.Controllers {
		if controller != present.Controllers[index] {
			lines = append(lines, fmt.Sprintf("replace zone controller %v by %v", present.Controllers[index], controller))
		}
	}
	return lines
}

func describeMemberChanges(kind string, present, target []GlobalController) (lines []string) {
	for _, member := range subtractEntries(target, present) {
		if slices.ContainsFunc(present, member.HasEqualAddress) {
			lines = append(lines, fmt.Sprintf("assign %s %s to zone %s", kind, member.Name, member.Zone))
		} else {
			lines = append(lines, fmt.Sprintf("add %s %s at %s", kind, member.Name, member.Address))
		}
	}
	for _, member := range present {
		if !slices.ContainsFunc(target, member.HasEqualAddress) {
			lines = append(lines, fmt.Sprintf("remove %s %s at %s", kind, member.Name, member.Address))
		}
	}
	return lines
}
