package machine

import (
	"math"
	"net"
	"net/netip"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

var loopback = netip.MustParseAddr("127.0.0.1")

func newRoot(files map[string]string) fstest.MapFS {
	root := fstest.MapFS{}
	for name, content := range files {
		root[name] = &fstest.MapFile{Data: []byte(content)}
	}
	return root
}

func TestLowestQuotaOfAllGroupsApplies(t *testing.T) {
	for expected, files := range map[float64]map[string]string{
		math.Inf(1): {"proc/self/cgroup": "0::/\n", "sys/fs/cgroup/cpu.max": "max 100000\n"},
		1.5: {
			"proc/self/cgroup": "0::/pods/forwarder\n", "sys/fs/cgroup/pods/cpu.max": "150000 100000\n",
			"sys/fs/cgroup/pods/forwarder/cpu.max": "400000 100000\n",
		},
		0.5: {
			"proc/self/cgroup":                   "3:cpuset:/other\n2:cpu,cpuacct:/docker/1\n0::/\n",
			"sys/fs/cgroup/cpu/cpu.cfs_quota_us": "50000\n", "sys/fs/cgroup/cpu/cpu.cfs_period_us": "100000\n",
		},
	} {
		require.Equal(t, expected, ReadCPUQuota(newRoot(files)))
	}
}

func TestInterfaceSpeedIsZeroUnlessReported(t *testing.T) {
	first, err := net.InterfaceByIndex(1)
	require.NoError(t, err)
	for speed, expected := range map[string]int64{"25000\n": 25_000_000, "-1\n": 0, "": 0} {
		require.Equal(t, expected, ReadInterfaceKbps(newRoot(map[string]string{"sys/class/net/" + first.Name + "/speed": speed}), loopback))
	}
}

func BenchmarkCostFactor(b *testing.B) {
	var sum float64
	for b.Loop() {
		factor, err := MeasureCostFactor(loopback, false)
		require.NoError(b, err)
		sum += factor
	}
	b.ReportMetric(sum/float64(b.N), "factor")
}
