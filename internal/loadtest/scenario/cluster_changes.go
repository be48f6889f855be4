package scenario

import (
	"fmt"
	"slices"
	"time"
)

// Types of cluster change.
const (
	ClusterAddZone              = "add_zone"
	ClusterRemoveZone           = "remove_zone"
	ClusterRemoveLostZone       = "remove_lost_zone"
	ClusterMoveZoneController   = "move_zone_controller"
	ClusterMoveGlobalLeader     = "move_global_leader"
	ClusterAddGlobalControllers = "add_global_controllers"
	ClusterSetLeaseDurations    = "set_lease_durations"
)

var clusterChangeRules = map[string]keyRule{
	ClusterAddZone: {"at_s zone", ""}, ClusterRemoveZone: {"at_s zone", ""}, ClusterRemoveLostZone: {"at_s zone", ""}, ClusterMoveZoneController: {"at_s zone", ""},
	ClusterMoveGlobalLeader: {"at_s", ""}, ClusterAddGlobalControllers: {"at_s", ""}, ClusterSetLeaseDurations: {"at_s", "node_lease_ms zone_lease_ms"},
}

// ClusterChange is one run of galemeet cluster apply. It is no fault, so it excuses no freeze.
type ClusterChange struct {
	// At is the earliest start. A change also waits for the end of the previous one.
	At        time.Duration `key:"at_s,required"`
	Type      string        `key:"type,required"`
	Zone      string        `key:"zone"`
	NodeLease time.Duration `key:"node_lease_ms,positive"`
	ZoneLease time.Duration `key:"zone_lease_ms,positive"`
}

// IsZoneAdded reports whether the zone with name starts only with a cluster change.
func (s *Scenario) IsZoneAdded(name string) bool {
	return slices.ContainsFunc(s.ClusterChanges, func(change ClusterChange) bool { return change.Type == ClusterAddZone && change.Zone == name })
}

func (v *validator) validateClusterChanges() {
	var presentNames, absentNames []string
	for index, zone := range v.scenario.Cluster.Zones {
		switch {
		case zone.Role != RoleHome:
		case !v.scenario.IsZoneAdded(zone.Name):
			presentNames = append(presentNames, zone.Name)
		case zone.OriginShare > 0 || zone.InitialForwarderCount != zone.ForwarderCount:
			v.fail(fmt.Sprintf("cluster.zones[%d]", index), "a zone of add_zone takes neither origin_share nor initial_forwarder_count")
		default:
			absentNames = append(absentNames, zone.Name)
		}
	}
	for index, change := range v.scenario.ClusterChanges {
		path, isNamed := fmt.Sprintf("cluster_changes[%d]", index), func(name string) bool { return name == change.Zone }
		v.checkKeys(path, change.Type, clusterChangeRules)
		v.checkStartTime(path+".at_s", change.At)
		switch change.Type {
		case ClusterAddZone:
			v.checkChoice(path+".zone", change.Zone, absentNames...)
			presentNames, absentNames = append(presentNames, change.Zone), slices.DeleteFunc(absentNames, isNamed)
		case ClusterMoveZoneController:
			v.checkChoice(path+".zone", change.Zone, presentNames...)
		case ClusterRemoveZone, ClusterRemoveLostZone:
			v.checkChoice(path+".zone", change.Zone, presentNames...)
			if presentNames = slices.DeleteFunc(presentNames, isNamed); len(presentNames) == 0 {
				v.fail(path+".zone", "%s is the last home zone", change.Zone)
			}
		}
	}
}
