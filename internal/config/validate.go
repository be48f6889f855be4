package config

import (
	"errors"
	"fmt"
	"regexp"
)

// ZoneControllerCount is the number of lease voters in each zone.
const ZoneControllerCount = 3

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,62}$`)

// ValidateName checks the name of a zone or node. Names appear in store keys, file names and logs.
func ValidateName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("name %q must be 1 to 63 letters, digits, '_', '.' or '-', starting with a letter or digit", name)
	}
	return nil
}

// Validate returns every inconsistency of the cluster.
func (c *Cluster) Validate() error {
	return errors.Join(c.Topology.Validate(), c.Forwarder.validate(), c.Gateway.validate(), c.History.validate(), c.Placement.Validate(), c.Recording.validate(),
		c.Transcription.validate(), c.TURN.validate())
}

// Validate returns every inconsistency of the topology.
func (t *Topology) Validate() error {
	check := topologyCheck{keyByValue: map[string]string{}}
	check.checkZones(t)
	check.checkStoreMembers(t, "global_controllers", t.GlobalControllers)
	check.checkShards(t)
	return errors.Join(append(check.errs, t.Lease.validate())...)
}

type topologyCheck struct {
	errs       []error
	keyByValue map[string]string
}

func (t *topologyCheck) addError(format string, arguments ...any) {
	t.errs = append(t.errs, fmt.Errorf(format, arguments...))
}

func (t *topologyCheck) checkZones(c *Topology) {
	homeZoneCount := 0
	for zoneIndex, zone := range c.Zones {
		key := fmt.Sprintf("zones[%d]", zoneIndex)
		t.checkName(key+".name", "zone", zone.Name)
		switch zone.Role {
		case ZoneRoleHome:
			homeZoneCount++
			if len(zone.Provisioner.StartCommand)+len(zone.Provisioner.StopCommand) > 0 {
				t.addError("%s has a provisioner and the role home, which never starts or stops; expected the role overflow", key)
			}
		case ZoneRoleOverflow:
			if err := zone.Provisioner.validate(); err != nil {
				t.addError("%s.provisioner: %w", key, err)
			}
		default:
			t.addError("%s.role is %q; expected home or overflow", key, zone.Role)
		}
		if len(zone.Controllers) != ZoneControllerCount {
			t.addError("%s.controllers has %d entries; expected %d", key, len(zone.Controllers), ZoneControllerCount)
		}
		for index, controller := range zone.Controllers {
			controllerKey := fmt.Sprintf("%s.controllers[%d]", key, index)
			t.checkName(controllerKey+".name", "node", controller.Name)
			t.checkAddress(controllerKey+".address", controller.Address)
		}
	}
	if homeZoneCount == 0 {
		t.addError("zones has no entry with role home")
	}
}

func (t *topologyCheck) checkStoreMembers(c *Topology, listKey string, members []GlobalController) {
	if count := len(members); count != 3 && count != 5 {
		t.addError("%s has %d entries; expected 3 or 5", listKey, count)
	}
	for index, controller := range members {
		key := fmt.Sprintf("%s[%d]", listKey, index)
		t.checkName(key+".name", "node", controller.Name)
		if zone := c.FindZone(controller.Zone); zone == nil || zone.Role != ZoneRoleHome {
			t.addError("%s.zone is %q, which is not a home zone", key, controller.Zone)
		}
		t.checkAddress(key+".address", controller.Address)
		t.checkAddress(key+".store_client_address", controller.StoreClientAddress)
		t.checkAddress(key+".store_peer_address", controller.StorePeerAddress)
	}
}

func (t *topologyCheck) checkName(key, namespace, name string) {
	if err := ValidateName(name); err != nil {
		t.addError("%s: %w", key, err)
		return
	}
	t.checkUnique(key, namespace+" name "+name)
}

func (t *topologyCheck) checkAddress(key, address string) {
	normalized := normalizeAddress(address)
	if normalized == "" {
		t.addError("%s is %q; expected a specific IP address and port, such as 192.0.2.1:7000, or a DNS name and port", key, address)
		return
	}
	t.checkUnique(key, "address "+normalized)
}

func (t *topologyCheck) checkUnique(key, value string) {
	if firstKey, isDuplicate := t.keyByValue[value]; isDuplicate {
		t.addError("%s repeats the %s of %s", key, value, firstKey)
		return
	}
	t.keyByValue[value] = key
}
