package core

import (
	"reflect"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/provision"
)

// SetZones replaces the home zones, and drains those in leavingNames. It returns false
// and changes nothing if the overflow zones differ, which takes a new term.
func (l *Leader) SetZones(now time.Duration, zones []config.Zone, leavingNames []string) bool {
	listOverflowZones := func(zones []config.Zone) []config.Zone {
		return slices.DeleteFunc(slices.Clone(zones), func(zone config.Zone) bool { return zone.Role != config.ZoneRoleOverflow })
	}
	if !reflect.DeepEqual(listOverflowZones(zones), listOverflowZones(l.cluster.Zones)) {
		return false
	}
	cluster := *l.cluster
	cluster.Zones = zones
	l.cluster, l.leavingZones = &cluster, leavingNames
	for _, zone := range zones {
		l.findZoneOrPlaceholder(zone.Name).IsOverflow = zone.Role == config.ZoneRoleOverflow
	}
	l.updateExclusions()
	if len(leavingNames) > 0 {
		l.startDrains(now)
	}
	return true
}

func (l *Leader) isZoneDrained(name string) bool {
	return l.drains[DrainTarget{Zone: name}] || slices.Contains(l.leavingZones, name)
}

// IsZoneVacated reports whether the zone with name has no meetings and, if it is an overflow zone, has stopped.
func (l *Leader) IsZoneVacated(now time.Duration, name string) bool {
	l.restoreAllMeetings()
	zone := l.cluster.FindZone(name)
	return zone == nil || !l.observeZone(now, name).HasMeetings && (zone.Role == config.ZoneRoleHome || l.getZoneState(zone) == provision.StateStopped)
}
