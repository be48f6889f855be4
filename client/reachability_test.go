package client_test

import (
	"io"
	"net/http"
	"os"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/pki"
)

func readMonitoring(t *testing.T, process *localcluster.Process, path string) string {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+process.MetricsAddress+path, nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(content)
}

func TestMoveClassOffForwarderWithWrongPublicAddress(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the nodes need loopback addresses of their own")
	}
	t.Parallel()
	const wrongName = "north-forwarder-1"
	cluster := startClusterWithOptions(t, localcluster.Options{
		Zones:     []localcluster.Zone{{Name: "north", ForwarderCount: 3, DeferredForwarderCount: 2, GatewayCount: 1}},
		PlainHTTP: true,
		Configure: func(c *config.Cluster) { c.Lease.NodeDuration = 1500 * time.Millisecond },
		ExtraArguments: func(process *localcluster.Process) []string {
			if process.Name != wrongName {
				return nil
			}
			// The next address is that of another process of this cluster.
			return []string{"--public-address", process.Address.Next().String()}
		},
	})
	startForwarder := func(name string) *localcluster.Process {
		require.NoError(t, cluster.Find(name).Start())
		require.NoError(t, cluster.Find(name).WaitUntilReady(createStepContext(t)))
		return cluster.Find(name)
	}

	sources := signaling.MemberState{Camera: true, Microphone: true}
	teacher := cluster.joinMeeting(t, "class", signaling.RoleTeacher, client.Config{Senders: sources, State: sources})
	teacher.startPublishing(t)
	healthy := startForwarder("north-forwarder-2")
	require.Never(t, func() bool { return readMonitoring(t, cluster.Find(wrongName), "/readyz") != "ready\n" }, 3*time.Second, 100*time.Millisecond,
		"one client that does not connect proves nothing")

	joinTime := time.Now()
	student := cluster.joinMeeting(t, "class", signaling.RoleStudent, client.Config{SlotLayers: []uint32{0}, AudioSlotCount: 1})
	require.NoError(t, student.Subscribe([]client.Subscription{{SourceID: signaling.MakeSourceID(teacher.GetMemberIndex(), signaling.SourceCamera)}}))
	student.waitUntil(t, "the first picture arrives", func() bool { return student.pictureCount > 0 })
	t.Logf("first picture %v after the second member's join", time.Since(joinTime))
	require.Contains(t, readMonitoring(t, cluster.Find(wrongName), "/readyz"), "check --public-address")
	require.Contains(t, readMonitoring(t, cluster.FindGlobalLeader(), "/metrics"), `galemeet_global_forwarder_unreachable{forwarder="`+wrongName+`",forwarder_zone="north"} 1`)
	later := cluster.joinMeeting(t, "later", signaling.RoleStudent, client.Config{SlotLayers: []uint32{0}})
	later.waitUntil(t, "a new meeting avoids the forwarder", func() bool { return later.servers.forwarder == healthy.Name })

	t.Run("DrainOnSIGHUP", func(t *testing.T) {
		startForwarder("north-forwarder-3")
		require.True(t, healthy.StopWithSignal(syscall.SIGHUP, stepTimeout))
		log, err := os.ReadFile(cluster.FindGlobalLeader().LogPath)
		require.NoError(t, err)
		require.Contains(t, string(log), `"meeting":"class","reason":"drain","leaving":["`+healthy.Name+`"]`)
		student.waitForMedia(t, 1)
	})
	t.Run("ControllerWithoutQuorumIsNotReady", func(t *testing.T) {
		controllers := cluster.SelectRole(pki.RoleGlobalController)
		localcluster.KillAll(controllers[1:])
		require.Eventually(t, func() bool { return readMonitoring(t, controllers[0], "/readyz") == "the store has no leader\n" }, stepTimeout, 50*time.Millisecond)
	})
}
