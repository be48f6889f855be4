// Package clustertest starts local clusters for tests.
package clustertest

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/localcluster/volatiledisk"
)

const startTimeout = 2 * time.Minute

// BuildBinary returns the path of a galemeet executable: GALEMEET_TEST_BINARY if set, else a new build.
func BuildBinary(t testing.TB) string {
	t.Helper()
	if path := os.Getenv("GALEMEET_TEST_BINARY"); path != "" {
		return path
	}
	return BuildVersion(t, "test")
}

// BuildVersion returns the path of a new galemeet executable that reports version.
func BuildVersion(t testing.TB, version string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "galemeet")
	output, err := exec.CommandContext(t.Context(), "go", "build", "-o", path, "-ldflags", "-X main.releaseVersion="+version,
		"github.com/galewood-learning/galemeet/cmd/galemeet").CombinedOutput()
	require.NoError(t, err, "go build: %s", output)
	return path
}

// RequireVolatileDisks skips the test on a machine that cannot mount the file system of localcluster.Options.VolatileDisks.
func RequireVolatileDisks(t testing.TB) {
	t.Helper()
	disk, err := volatiledisk.Mount(t.TempDir(), t.TempDir())
	if err != nil {
		t.Skip(err)
	}
	require.NoError(t, disk.Unmount())
}

// Start runs a cluster until the test ends, and fails the test if a node exits by itself.
// It fills in options.Directory and an empty options.Binary. Without zones, the cluster has one
// with two forwarders and two gateways.
func Start(t testing.TB, options localcluster.Options) *localcluster.Cluster {
	t.Helper()
	if options.Binary == "" {
		options.Binary = BuildBinary(t)
	}
	options.Directory = t.TempDir()
	if options.Zones == nil {
		options.Zones = []localcluster.Zone{{Name: "north", ForwarderCount: 2, GatewayCount: 2}}
	}
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	cluster, err := localcluster.Start(ctx, options)
	require.NoError(t, err)
	t.Cleanup(func() {
		cluster.Stop()
		if err := cluster.GetUnexpectedExits(); err != nil {
			t.Error(err)
		}
		if t.Failed() {
			for _, process := range cluster.Processes {
				t.Logf("end of the log of %s:\n%s", process.Name, process.ReadLogTail())
			}
		}
	})
	return cluster
}
