// Package machine measures what the host offers a forwarder: its speed, its CPU quota and its network interface.
package machine

import (
	"io/fs"
	"math"
	"net"
	"net/netip"
	"path"
	"slices"
	"strconv"
	"strings"
)

// ReadCPUQuota returns the cores that the control groups of this process allow it, or +Inf. root is the root directory.
func ReadCPUQuota(root fs.FS) float64 {
	coreCount := math.Inf(1)
	for _, line := range readFields(root, "proc/self/cgroup") {
		_, entry, _ := strings.Cut(line, ":")
		controllers, group, _ := strings.Cut(entry, ":")
		mount, files := "sys/fs/cgroup", []string{"cpu.max"}
		if slices.Contains(strings.Split(controllers, ","), "cpu") {
			mount, files = "sys/fs/cgroup/cpu", []string{"cpu.cfs_quota_us", "cpu.cfs_period_us"}
		} else if controllers != "" {
			continue
		}
		// Each ancestor limits the group too. A container sees its own group at the mount point.
		for directory := path.Join(mount, group); strings.HasPrefix(directory, mount); directory = path.Dir(directory) {
			var values []string
			for _, file := range files {
				values = append(values, readFields(root, path.Join(directory, file))...)
			}
			if len(values) == 2 && parsePositive(values[0]) > 0 {
				coreCount = min(coreCount, parsePositive(values[0])/parsePositive(values[1]))
			}
		}
	}
	return coreCount
}

// ReadInterfaceKbps returns the link speed of the interface that has address, or zero if it reports none.
func ReadInterfaceKbps(root fs.FS, address netip.Addr) int64 {
	interfaces, _ := net.Interfaces()
	for _, candidate := range interfaces {
		prefixes, _ := candidate.Addrs()
		for _, prefix := range prefixes {
			if parsed, err := netip.ParsePrefix(prefix.String()); err == nil && parsed.Addr() == address {
				return int64(1000 * parsePositive(strings.Join(readFields(root, path.Join("sys/class/net", candidate.Name, "speed")), "")))
			}
		}
	}
	return 0
}

// readFields returns nothing for a file that this system lacks.
func readFields(root fs.FS, name string) []string {
	content, _ := fs.ReadFile(root, name)
	return strings.Fields(string(content))
}

// parsePositive returns zero for "max", "-1" and "", with which the kernel says that there is no limit.
func parsePositive(text string) float64 {
	value, _ := strconv.ParseFloat(text, 64)
	return max(value, 0)
}
