package config

import (
	"reflect"
	"slices"
)

// Topology has the controllers and the settings on which all nodes must agree.
type Topology struct {
	GlobalControllers []GlobalController `yaml:"global_controllers"`
	Zones             []Zone             `yaml:"zones"`
	// Shards store the meetings, once galemeet shard add has added them.
	Shards []Shard `yaml:"shards,omitempty"`
	Lease  Lease   `yaml:"lease,omitempty"`
}

// GlobalController is one replica of the global controller and the store. Addresses are host:port.
type GlobalController struct {
	Name               string `yaml:"name"`
	Zone               string `yaml:"zone"`
	Address            string `yaml:"address"`
	StoreClientAddress string `yaml:"store_client_address"`
	StorePeerAddress   string `yaml:"store_peer_address"`
}

// ZoneRole says whether a zone always runs or starts on demand.
type ZoneRole string

// The zone roles.
const (
	ZoneRoleHome     ZoneRole = "home"
	ZoneRoleOverflow ZoneRole = "overflow"
)

// Zone is one failure domain of forwarders and gateways.
type Zone struct {
	Name        string           `yaml:"name"`
	Role        ZoneRole         `yaml:"role"`
	Controllers []ZoneController `yaml:"controllers"`
	// Provisioner starts and stops an overflow zone.
	Provisioner Provisioner `yaml:"provisioner,omitempty"`
}

// ZoneController is one lease voter. Its host:port serves both gRPC over TCP and leases over UDP.
type ZoneController struct {
	Name    string `yaml:"name"`
	Address string `yaml:"address"`
}

// FindZone returns the zone with the name, or nil.
func (t *Topology) FindZone(name string) *Zone {
	for index := range t.Zones {
		if t.Zones[index].Name == name {
			return &t.Zones[index]
		}
	}
	return nil
}

// FindGlobalController returns the global controller with the name, or nil.
func (t *Topology) FindGlobalController(name string) *GlobalController {
	for index := range t.GlobalControllers {
		if t.GlobalControllers[index].Name == name {
			return &t.GlobalControllers[index]
		}
	}
	return nil
}

// FindZoneController returns the zone controller with the name and its zone, or two nils.
func (t *Topology) FindZoneController(name string) (*ZoneController, *Zone) {
	for zoneIndex := range t.Zones {
		zone := &t.Zones[zoneIndex]
		for index := range zone.Controllers {
			if zone.Controllers[index].Name == name {
				return &zone.Controllers[index], zone
			}
		}
	}
	return nil, nil
}

// ListZoneControllers returns the controllers of all zones.
func (t *Topology) ListZoneControllers() (controllers []ZoneController) {
	for _, zone := range t.Zones {
		controllers = append(controllers, zone.Controllers...)
	}
	return controllers
}

// ListControllersOfZone returns nil for an unknown zone.
func (t *Topology) ListControllersOfZone(name string) []ZoneController {
	if zone := t.FindZone(name); zone != nil {
		return zone.Controllers
	}
	return nil
}

// HasEqualVoters reports whether t and other differ at most in their store members.
func (t *Topology) HasEqualVoters(other *Topology) bool {
	return t.Lease == other.Lease && reflect.DeepEqual(t.Zones, other.Zones)
}

// Clone returns a copy whose controllers and zones may be modified.
func (t *Topology) Clone() *Topology {
	clone := &Topology{GlobalControllers: slices.Clone(t.GlobalControllers), Zones: slices.Clone(t.Zones), Lease: t.Lease}
	for index, zone := range clone.Zones {
		clone.Zones[index].Controllers = slices.Clone(zone.Controllers)
	}
	for _, shard := range t.Shards {
		clone.Shards = append(clone.Shards, Shard{slices.Clone(shard.Members)})
	}
	return clone
}
