package localcluster

import (
	"fmt"
	"net/netip"
	"path/filepath"
	"runtime"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/pki"
)

const (
	globalControllerCount = 3
	// metricsPort is the same for all processes, each on its own address.
	metricsPort = 9900
	// The forwarders of an overflow zone with more than maxStartsPerCPU for each CPU start at idle priority.
	// They stand for other machines, and their simultaneous start would stall every running process.
	maxStartsPerCPU = 4
)

// planTopology fills Config and Processes. Global controllers are spread over the home zones.
func (c *Cluster) planTopology() error {
	zones, shardCount := c.options.Zones, c.options.ShardCount+c.options.DeferredShardCount
	var homeZoneIndexes []int
	for index, zone := range zones {
		if zone.ForwarderCount+zone.GatewayCount+zone.RecorderCount+zone.TURNCount+config.ZoneControllerCount+globalControllerCount*(1+shardCount) > maxZoneProcessCount {
			return fmt.Errorf("zone %s has more than %d processes", zone.Name, maxZoneProcessCount)
		}
		if !zone.Overflow && !zone.Spare {
			homeZoneIndexes = append(homeZoneIndexes, index)
		}
	}
	if len(homeZoneIndexes) == 0 || len(zones) > maxZoneCount {
		return fmt.Errorf("a local cluster needs a home zone and at most %d zones; got %d home zones of %d",
			maxZoneCount, len(homeZoneIndexes), len(zones))
	}
	c.Config = config.NewCluster()
	planner := topologyPlanner{Cluster: c, processCounts: make([]int, len(zones))}
	for index := range globalControllerCount {
		_, controller := planner.addStoreMember(fmt.Sprintf("global-%d", index+1), homeZoneIndexes[index%len(homeZoneIndexes)])
		c.Config.GlobalControllers = append(c.Config.GlobalControllers, controller)
	}
	for index := range shardCount {
		planner.addShard(index+1, homeZoneIndexes)
	}
	for zoneIndex := range zones {
		planner.addZoneControllers(zoneIndex)
		planner.addGateways(zoneIndex)
		planner.addForwarders(zoneIndex)
		planner.addRecorders(zoneIndex)
		planner.addTURNServers(zoneIndex)
		planner.addSpareControllers(zoneIndex)
	}
	// An unpinned forwarder would start one event loop per core of the machine.
	for _, forwarder := range c.SelectRole(pki.RoleForwarder) {
		forwarder.unpinnedCoreCount = min(max(runtime.NumCPU()/(2*planner.forwarderCount), 1), 2)
	}
	c.divideSharedCPUs()
	c.divideControlCPUs()
	return nil
}

// divideSharedCPUs gives forwarders that start together on the same CPUs about one event loop per CPU in total.
// With one loop per CPU each, their threads wait so long for a CPU that leases expire.
func (c *Cluster) divideSharedCPUs() {
	groups := map[string][]*Process{}
	for _, forwarder := range c.SelectRole(pki.RoleForwarder) {
		if key := fmt.Sprint(forwarder.CPUs, forwarder.isDeferred); len(forwarder.CPUs) > 1 {
			groups[key] = append(groups[key], forwarder)
		}
	}
	for _, group := range groups {
		if cpuCount := len(group[0].CPUs); len(group) > 1 {
			for _, forwarder := range group {
				forwarder.sharedCoreCount = (cpuCount + len(group) - 1) / len(group)
			}
			c.Notes = append(c.Notes, fmt.Sprintf("%d forwarders share %d cores, with %d event loops each", len(group), cpuCount, group[0].sharedCoreCount))
		}
	}
}

// divideControlCPUs gives the gateways one Go processor per control CPU in total, also after one of them has failed.
// Further processors only add wake-ups, which delay a large failover by 15% (journal/failover-cost.md).
func (c *Cluster) divideControlCPUs() {
	gateways := c.Select(func(process *Process) bool { return process.Role == pki.RoleGateway && !process.zone.Overflow })
	for _, gateway := range gateways {
		survivorCount := max(len(gateways)-1, 1)
		gateway.sharedCoreCount = (len(gateway.CPUs) + survivorCount - 1) / survivorCount
	}
}

type topologyPlanner struct {
	*Cluster
	processCounts  []int
	forwarderCount int
}

func (p *topologyPlanner) addProcess(role pki.Role, name string, zoneIndex int) *Process {
	zone := &p.options.Zones[zoneIndex]
	process := &Process{
		Role:              role,
		Name:              name,
		Zone:              zone.Name,
		Address:           p.addresses.getAddress(zoneIndex, p.processCounts[zoneIndex]),
		LogPath:           filepath.Join(p.options.Directory, "logs", name+".log"),
		CPUs:              p.options.ControlCPUs,
		cluster:           p.Cluster,
		zone:              zone,
		zoneIndex:         zoneIndex,
		isSpare:           zone.Spare,
		binary:            p.options.Binary,
		unpinnedCoreCount: min(runtime.NumCPU(), 4),
	}
	process.arguments = []string{string(role), "--supervised", "--name", name}
	if process.holdsLease() {
		process.arguments = append(process.arguments, "--zone", zone.Name, "--address", process.Address.String(), "--control-port", "0")
	}
	if runtime.GOOS == "linux" {
		process.MetricsAddress = netip.AddrPortFrom(process.Address, metricsPort).String()
		process.arguments = append(process.arguments, "--metrics-address", process.MetricsAddress)
	}
	p.processCounts[zoneIndex]++
	p.Processes = append(p.Processes, process)
	return process
}

func (p *topologyPlanner) addStoreMember(name string, zoneIndex int) (*Process, config.GlobalController) {
	process := p.addProcess(pki.RoleGlobalController, name, zoneIndex)
	process.DataDirectory = filepath.Join(p.getDataDirectory(), process.Name)
	process.arguments = append(process.arguments, "--data-directory", process.DataDirectory)
	process.globalController = config.GlobalController{
		Name:               process.Name,
		Zone:               process.Zone,
		Address:            p.addresses.allocatePort(process.Address),
		StoreClientAddress: p.addresses.allocatePort(process.Address),
		StorePeerAddress:   p.addresses.allocatePort(process.Address),
	}
	return process, process.globalController
}

func (p *topologyPlanner) addZoneController(name string, zoneIndex int) *Process {
	process := p.addProcess(pki.RoleZoneController, name, zoneIndex)
	process.zoneController = config.ZoneController{Name: name, Address: p.addresses.allocatePort(process.Address)}
	return process
}

func (p *topologyPlanner) addSpareControllers(zoneIndex int) {
	for index := range p.options.SpareControllerCount {
		prefix := fmt.Sprintf("%s-spare-%d", p.options.Zones[zoneIndex].Name, index+1)
		global, _ := p.addStoreMember(prefix+"-global", zoneIndex)
		for _, process := range []*Process{global, p.addZoneController(prefix+"-controller", zoneIndex)} {
			process.isSpare, p.changes.spareControllers = true, append(p.changes.spareControllers, process)
		}
	}
}

func (p *topologyPlanner) addZoneControllers(zoneIndex int) {
	zone := config.Zone{Name: p.options.Zones[zoneIndex].Name, Role: config.ZoneRoleHome}
	if p.options.Zones[zoneIndex].Overflow {
		zone.Role = config.ZoneRoleOverflow
		zone.Provisioner = p.getProvisioner(zone.Name)
	}
	for index := range config.ZoneControllerCount {
		process := p.addZoneController(fmt.Sprintf("%s-controller-%d", zone.Name, index+1), zoneIndex)
		zone.Controllers = append(zone.Controllers, process.zoneController)
	}
	if p.options.Zones[zoneIndex].Spare {
		p.changes.spareZones = append(p.changes.spareZones, zone)
	} else {
		p.Config.Zones = append(p.Config.Zones, zone)
	}
}

func (p *topologyPlanner) addGateways(zoneIndex int) {
	zone := p.options.Zones[zoneIndex]
	for index := range zone.GatewayCount {
		process := p.addProcess(pki.RoleGateway, fmt.Sprintf("%s-gateway-%d", zone.Name, index+1), zoneIndex)
		listenAddress := p.addresses.allocatePort(process.Address)
		process.PublicURL = "https://" + listenAddress
		if p.options.PlainHTTP {
			process.PublicURL = "http://" + listenAddress
			process.arguments = append(process.arguments, "--plain-http")
		}
		process.arguments = append(process.arguments, "--listen", listenAddress, "--public-url", process.PublicURL)
	}
}

func (p *topologyPlanner) addForwarders(zoneIndex int) {
	zone := p.options.Zones[zoneIndex]
	startsAtIdlePriority := runtime.GOOS == "linux" && zone.Overflow && zone.ForwarderCount > maxStartsPerCPU*runtime.NumCPU()
	if startsAtIdlePriority {
		p.Notes = append(p.Notes, fmt.Sprintf(
			"the %d forwarders of zone %s have idle CPU priority until they hold a lease, or permanently without CAP_SYS_NICE", zone.ForwarderCount, zone.Name))
	}
	for index := range zone.ForwarderCount {
		process := p.addProcess(pki.RoleForwarder, fmt.Sprintf("%s-forwarder-%d", zone.Name, index+1), zoneIndex)
		process.arguments = append(process.arguments, "--media-port", "0", "--relay-port", "0", "--tcp-port", "0")
		process.isDeferred = index >= zone.ForwarderCount-zone.DeferredForwarderCount
		process.startsAtIdlePriority = startsAtIdlePriority
		process.CPUs = nil
		if p.options.GetForwarderCPUs != nil {
			process.CPUs = p.options.GetForwarderCPUs(p.forwarderCount)
		}
		p.forwarderCount++
	}
}

func (p *topologyPlanner) addRecorders(zoneIndex int) {
	zone := p.options.Zones[zoneIndex]
	for index := range zone.RecorderCount {
		process := p.addProcess(pki.RoleRecorder, fmt.Sprintf("%s-recorder-%d", zone.Name, index+1), zoneIndex)
		process.arguments = append(process.arguments, "--data-directory", filepath.Join(p.options.Directory, "spools", process.Name))
		p.Config.EnableLocalRecording()
	}
}

func (p *topologyPlanner) addTURNServers(zoneIndex int) {
	zone := p.options.Zones[zoneIndex]
	for index := range zone.TURNCount {
		process := p.addProcess(pki.RoleTURN, fmt.Sprintf("%s-turn-%d", zone.Name, index+1), zoneIndex)
		process.arguments = append(process.arguments, "--address", process.Address.String())
		urlFormat := "turns:%s"
		if p.options.PlainHTTP {
			urlFormat = "turn:%s?transport=tcp"
		}
		process.PublicURL = fmt.Sprintf(urlFormat, p.addresses.allocatePort(process.Address))
		p.Config.TURN.Servers = append(p.Config.TURN.Servers, config.TURNServer{Name: process.Name, Zone: zone.Name, URL: process.PublicURL})
	}
}
