package localcluster

import (
	"cmp"
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/pki"
)

// topologyChanges is the state of Cluster.ChangeTopology.
type topologyChanges struct {
	mutex            sync.Mutex
	spareControllers []*Process
	spareZones       []config.Zone
	// latest is the last cluster file, or nil before the first change.
	latest    *config.Cluster
	fileCount int
}

// TopologyEdit is the next cluster file. A method panics if the cluster's options lack the spare that it needs.
type TopologyEdit struct {
	*config.Topology
	// LostNames is passed to --lost.
	LostNames []string

	changes *topologyChanges
}

func (e *TopologyEdit) takeSpareController(role pki.Role, zone string) *Process {
	index := slices.IndexFunc(e.changes.spareControllers, func(process *Process) bool { return process.Role == role && process.Zone == zone })
	process := e.changes.spareControllers[index]
	e.changes.spareControllers = slices.Delete(e.changes.spareControllers, index, index+1)
	return process
}

// AddZone adds the spare zone with name.
func (e *TopologyEdit) AddZone(name string) {
	e.Zones = append(e.Zones, *(&config.Topology{Zones: e.changes.spareZones}).FindZone(name))
}

// RemoveZone removes the zone with name, and moves its store members to the first remaining zone.
func (e *TopologyEdit) RemoveZone(name string) {
	e.Zones = slices.DeleteFunc(e.Zones, func(zone config.Zone) bool { return zone.Name == name })
	for _, controller := range e.ListStoreMembers() {
		if controller.Zone == name {
			e.MoveGlobalController(controller.Name, e.GetLeaseConfig().HomeZones[0])
		}
	}
}

// AddGlobalController adds a spare global controller of zone.
func (e *TopologyEdit) AddGlobalController(zone string) {
	e.GlobalControllers = append(e.GlobalControllers, e.takeSpareController(pki.RoleGlobalController, zone).globalController)
}

// MoveGlobalController gives the global controller or shard member with name the addresses of a spare one of zone.
func (e *TopologyEdit) MoveGlobalController(name, zone string) {
	controller, _ := (&config.Cluster{Topology: *e.Topology}).FindStoreMember(name)
	*controller = e.takeSpareController(pki.RoleGlobalController, zone).globalController
	controller.Name = name
}

// MoveZoneController gives the controller of zone with index the address of a spare one.
func (e *TopologyEdit) MoveZoneController(zone string, index int) {
	e.FindZone(zone).Controllers[index].Address = e.takeSpareController(pki.RoleZoneController, zone).zoneController.Address
}

// FindName returns the name that topology gives the process, or "" if topology omits it or its zone.
func (p *Process) FindName(topology *config.Topology) string {
	if index := slices.IndexFunc(topology.ListStoreMembers(), p.globalController.HasEqualAddress); index >= 0 {
		return topology.ListStoreMembers()[index].Name
	}
	for _, controller := range topology.ListControllersOfZone(p.Zone) {
		if p.holdsLease() || p.Role == pki.RoleRecorder || p.Role == pki.RoleTURN {
			return p.Name
		} else if controller.Address == p.zoneController.Address {
			return controller.Name
		}
	}
	return ""
}

// ChangeTopology does what an operator does: it writes a further cluster file, starts the added processes, runs galemeet
// cluster apply, and kills the removed processes. All other processes keep their file. It returns the command's output.
func (c *Cluster) ChangeTopology(ctx context.Context, modify func(*TopologyEdit)) (string, error) {
	c.changes.mutex.Lock()
	defer c.changes.mutex.Unlock()
	next := *cmp.Or(c.changes.latest, c.Config)
	edit := &TopologyEdit{Topology: next.Clone(), changes: &c.changes}
	modify(edit)
	next.Topology, c.changes.latest = *edit.Topology, &next
	c.changes.fileCount++
	path := filepath.Join(c.options.Directory, fmt.Sprintf("change-%d.yaml", c.changes.fileCount))
	if err := next.Write(path); err != nil {
		return "", err
	}
	if err := startProcesses(c.Select(func(process *Process) bool { return process.assignSpare(edit.Topology, path) })); err != nil {
		return "", err
	}
	var output strings.Builder
	command := exec.CommandContext(ctx, c.options.Binary, "cluster", "apply", path, "--yes", "--lost="+strings.Join(edit.LostNames, ","))
	command.Stdout, command.Stderr = &output, &output
	if err := StartPinned(command, nil, c.options.Veth); err != nil {
		return "", err
	}
	if err := command.Wait(); err != nil {
		return output.String(), fmt.Errorf("galemeet cluster apply: %w; its output:\n%s", err, &output)
	}
	KillAll(c.Select(func(process *Process) bool { return process.FindName(edit.Topology) == "" }))
	return output.String(), nil
}

// assignSpare reports whether the process is an unused spare that topology, the content of configPath, adds.
func (p *Process) assignSpare(topology *config.Topology, configPath string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	name := p.FindName(topology)
	if !p.isSpare || p.spareArguments != nil || name == "" {
		return false
	}
	p.spareArguments = []string{"--name", name, "--config", configPath}
	return true
}
