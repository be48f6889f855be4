package config

import (
	"fmt"
	"net"
	"strconv"
	"strings"
	"time"
)

// Ports of a generated cluster. Each replica has its own, so that replicas may share a host.
const (
	firstGlobalControllerPort = 7000
	globalControllerPortCount = 3
	firstZoneControllerPort   = 7100
)

// generatedBootTime leaves 15 s of the minute within which an overflow zone must take meetings.
const generatedBootTime = 45 * time.Second

// Generate returns a cluster of home zones. Each specification is "NAME=HOST[,HOST...]" and lists
// the hosts of a zone's controllers. With five or more zones there are five global controllers, else three.
func Generate(zoneSpecifications []string) (*Cluster, error) {
	cluster := NewCluster()
	var hostsByZone [][]string
	for _, specification := range zoneSpecifications {
		hosts, err := cluster.addZone(specification, ZoneRoleHome, Provisioner{})
		if err != nil {
			return nil, err
		}
		hostsByZone = append(hostsByZone, hosts)
	}
	zoneCount, replicaCount := len(cluster.Zones), 3
	if zoneCount >= 5 {
		replicaCount = 5
	}
	for index := 0; index < replicaCount && zoneCount > 0; index++ {
		hosts := hostsByZone[index%zoneCount]
		host, port := hosts[index/zoneCount%len(hosts)], firstGlobalControllerPort+index*globalControllerPortCount
		cluster.GlobalControllers = append(cluster.GlobalControllers, GlobalController{
			Name:               fmt.Sprintf("global-%d", index+1),
			Zone:               cluster.Zones[index%zoneCount].Name,
			Address:            formatAddress(host, port),
			StoreClientAddress: formatAddress(host, port+1),
			StorePeerAddress:   formatAddress(host, port+2),
		})
	}
	return cluster, cluster.Validate()
}

// AddOverflowZone adds a zone in the syntax of Generate, which the program at commandPath starts and stops.
func (c *Cluster) AddOverflowZone(specification, commandPath string) error {
	provisioner := Provisioner{StartCommand: []string{commandPath, "start"}, StopCommand: []string{commandPath, "stop"}, BootTime: generatedBootTime}
	if _, err := c.addZone(specification, ZoneRoleOverflow, provisioner); err != nil {
		return err
	}
	return c.Validate()
}

// addZone returns the hosts of the zone's controllers.
func (c *Cluster) addZone(specification string, role ZoneRole, provisioner Provisioner) ([]string, error) {
	name, hosts, err := parseZoneSpecification(specification)
	if err != nil {
		return nil, err
	}
	zone := Zone{Name: name, Role: role, Provisioner: provisioner}
	for index := range ZoneControllerCount {
		zone.Controllers = append(zone.Controllers, ZoneController{
			Name:    fmt.Sprintf("%s-controller-%d", name, index+1),
			Address: formatAddress(hosts[index%len(hosts)], firstZoneControllerPort+len(c.Zones)*ZoneControllerCount+index),
		})
	}
	c.Zones = append(c.Zones, zone)
	return hosts, nil
}

func parseZoneSpecification(specification string) (name string, hosts []string, err error) {
	name, hostList, _ := strings.Cut(specification, "=")
	for text := range strings.SplitSeq(hostList, ",") {
		host := strings.TrimSpace(text)
		if normalizeAddress(formatAddress(host, firstZoneControllerPort)) == "" {
			return "", nil, fmt.Errorf("zone %q: %q is not an IP address or a DNS name; expected NAME=HOST[,HOST,HOST]", specification, text)
		}
		hosts = append(hosts, host)
	}
	if len(hosts) > ZoneControllerCount {
		return "", nil, fmt.Errorf("zone %q has %d controller hosts; expected at most %d", specification, len(hosts), ZoneControllerCount)
	}
	return strings.TrimSpace(name), hosts, nil
}

func formatAddress(host string, port int) string {
	return net.JoinHostPort(host, strconv.Itoa(port))
}
