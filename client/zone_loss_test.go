package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/localcluster"
)

// The zone lease outlasts the test, so only the members' reports of silence can move the class.
func TestClassLeavesLostZoneBeforeItsLeaseExpires(t *testing.T) {
	options := localcluster.Options{
		PlainHTTP: true,
		Configure: func(c *config.Cluster) { c.Lease.NodeDuration, c.Lease.ZoneDuration = 2*time.Second, time.Hour },
	}
	for _, name := range []string{"north", "south", "west"} {
		options.Zones = append(options.Zones, localcluster.Zone{Name: name, ForwarderCount: 1, GatewayCount: 1})
	}
	cluster := startClusterWithOptions(t, options)
	_, student := cluster.startClass(t)

	loseZone := func(stopProcess func(*localcluster.Process)) []*localcluster.Process {
		lost := student.getServers().forwarder
		processes := cluster.SelectZone(cluster.Find(lost).Zone)
		for _, process := range processes {
			stopProcess(process)
		}
		student.waitUntil(t, "another forwarder serves the student, and the assignment still has the lost one", func() bool {
			return student.servers.forwarder != lost &&
				slices.ContainsFunc(student.assigned, func(forwarder signaling.Forwarder) bool { return forwarder.Name == lost })
		})
		student.waitForMedia(t, 1)
		return processes
	}
	paused := loseZone(func(process *localcluster.Process) { require.NoError(t, process.Pause()) })
	for _, process := range paused {
		require.NoError(t, process.Resume())
	}
	student.waitUntil(t, "the resumed forwarder has stopped", func() bool { return len(student.assigned) == 1 })
	loseZone((*localcluster.Process).Kill)
}
