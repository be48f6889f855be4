package globalcontroller_test

import (
	"context"
	"fmt"
	"log/slog"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/localcluster/clustertest"
	"github.com/galewood-learning/galemeet/internal/membership"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/pki"
)

const (
	testTimeout  = time.Minute
	pollInterval = 20 * time.Millisecond
)

// testGateway is a registered gateway with no clients. It follows its assignments
// and confirms every planned move at once.
type testGateway struct {
	t      *testing.T
	client clusterpb.GlobalControllerClient
	member *membership.Membership

	mutex       sync.Mutex
	assignments map[string]*clusterpb.Assignment
}

func startProcesses(t *testing.T, zones ...localcluster.Zone) *localcluster.Cluster {
	return clustertest.Start(t, localcluster.Options{Zones: zones, PlainHTTP: true, Configure: configureCluster})
}

func configureCluster(settings *config.Cluster) {
	settings.Lease.NodeDuration, settings.Lease.ZoneDuration = 3*time.Second, 10*time.Second
	settings.Forwarder.EgressLimitMbps = 200
	settings.Placement.OverflowIdleTimeout = time.Second
}

func startCluster(t *testing.T, zones ...localcluster.Zone) (*localcluster.Cluster, *testGateway) {
	cluster := startProcesses(t, zones...)
	return cluster, startTestGateway(t, cluster)
}

func startTestGateway(t *testing.T, cluster *localcluster.Cluster) *testGateway {
	identity := node.Identity{Role: pki.RoleGateway, Name: "test-gateway", Zone: "north", Address: cluster.SelectZone("north")[0].Address}
	environment, err := node.NewEnvironment(identity, cluster.Config, nil, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	member := membership.New(environment, membership.Options{
		Registration: &clusterpb.RegisterNodeRequest{
			Node: &clusterpb.Node{Role: clusterpb.NodeRole_NODE_ROLE_GATEWAY, Name: identity.Name, Zone: identity.Zone},
		},
		// If the report of the first lease times out, only a load report makes the leader use this gateway.
		CollectLoad: func() *clusterpb.LoadReport { return &clusterpb.LoadReport{Gateway: &clusterpb.GatewayLoad{}} },
	})
	var tasks sync.WaitGroup
	t.Cleanup(func() { tasks.Wait(); _ = environment.Close() })
	tasks.Go(func() { _ = member.Run(t.Context()) })
	require.Eventually(t, member.HoldsLease, testTimeout, pollInterval)
	gateway := &testGateway{
		t: t, client: clusterpb.NewGlobalControllerClient(environment.GlobalLeader), member: member,
		assignments: map[string]*clusterpb.Assignment{},
	}
	tasks.Go(func() {
		for t.Context().Err() == nil {
			gateway.followAssignments(t.Context())
			time.Sleep(pollInterval)
		}
	})
	return gateway
}

func (g *testGateway) followAssignments(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := g.client.WatchAssignments(ctx, &clusterpb.WatchAssignmentsRequest{GatewayIncarnation: g.member.GetIncarnation()})
	for err == nil {
		var update *clusterpb.AssignmentUpdate
		update, err = stream.Recv()
		for _, assignment := range update.GetAssignments() {
			g.mutex.Lock()
			g.assignments[assignment.MeetingId] = assignment
			g.mutex.Unlock()
			for _, forwarder := range assignment.Forwarders {
				if forwarder.Leaving && err == nil {
					_, err = g.client.ConfirmStopped(ctx, &clusterpb.ConfirmStoppedRequest{
						MeetingId: assignment.MeetingId, Epoch: assignment.Epoch, OwnerEpoch: assignment.OwnerEpoch, ForwarderIncarnation: forwarder.Node.Incarnation,
					})
				}
			}
		}
	}
}

func (g *testGateway) resolveMeeting(request *clusterpb.ResolveMeetingRequest) (assignment *clusterpb.Assignment) {
	request.SlotLayers = []uint32{2}
	require.Eventually(g.t, func() bool {
		request.GatewayIncarnation = g.member.GetIncarnation()
		response, _ := g.client.ResolveMeeting(g.t.Context(), request)
		assignment = response.GetAssignment()
		return assignment != nil
	}, testTimeout, pollInterval)
	return assignment
}

// waitUntilMoved returns the streamed assignment once it has one forwarder, with another name than previous.
func (g *testGateway) waitUntilMoved(previous *clusterpb.Assignment) (current *clusterpb.Assignment) {
	require.Eventually(g.t, func() bool {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		current = g.assignments[previous.MeetingId]
		return len(current.GetForwarders()) == 1 && getForwarderName(current) != getForwarderName(previous)
	}, testTimeout, pollInterval)
	require.Greater(g.t, current.Epoch, previous.Epoch)
	require.Equal(g.t, previous.OwnerEpoch, current.OwnerEpoch)
	return current
}

func (g *testGateway) waitForZoneState(zoneName, state string) {
	require.Eventually(g.t, func() bool {
		response, _ := g.client.GetStatus(g.t.Context(), &clusterpb.GetStatusRequest{})
		return slices.ContainsFunc(response.GetZones(), func(zone *clusterpb.ZoneStatus) bool { return zone.Name == zoneName && zone.State == state })
	}, testTimeout, pollInterval, "zone %s is not %s", zoneName, state)
}

func getForwarderName(assignment *clusterpb.Assignment) string {
	return assignment.Forwarders[0].Node.Name
}

func killLeader(t *testing.T, cluster *localcluster.Cluster) {
	var leader *localcluster.Process
	require.Eventually(t, func() bool { leader = cluster.FindGlobalLeader(); return leader != nil }, testTimeout, pollInterval)
	leader.Kill()
}

func TestMeetingSurvivesLeaderChangeDrainAndForwarderCrash(t *testing.T) {
	t.Parallel()
	cluster, gateway := startCluster(t, localcluster.Zone{Name: "north", ForwarderCount: 3})
	created := gateway.resolveMeeting(&clusterpb.ResolveMeetingRequest{MeetingId: "math"})

	killLeader(t, cluster)
	restored := gateway.resolveMeeting(&clusterpb.ResolveMeetingRequest{MeetingId: "math"})
	require.Equal(t, []uint64{created.Epoch, created.OwnerEpoch}, []uint64{restored.Epoch, restored.OwnerEpoch})

	binary := clustertest.BuildBinary(t)
	output, err := exec.CommandContext(t.Context(), binary, "drain", "--config", cluster.ConfigPath, "--node", getForwarderName(created)).CombinedOutput()
	require.NoError(t, err, "%s", output)
	drained := gateway.waitUntilMoved(created)
	output, err = exec.CommandContext(t.Context(), binary, "status", "--config", cluster.ConfigPath, "--nodes").CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Regexp(t, getForwarderName(created)+` +north +draining +0`, string(output))

	cluster.Find(getForwarderName(drained)).Kill()
	recovered := gateway.waitUntilMoved(drained)
	require.NotEqual(t, getForwarderName(created), getForwarderName(recovered))

	_, err = gateway.client.RegisterNode(t.Context(), &clusterpb.RegisterNodeRequest{Node: recovered.Forwarders[0].Node, RequestId: "as-another-role"})
	require.Equal(t, codes.PermissionDenied, status.Code(err))
	require.Eventually(t, func() bool {
		_, err := gateway.client.EndMeeting(t.Context(), &clusterpb.EndMeetingRequest{MeetingId: "math", Epoch: recovered.Epoch, OwnerEpoch: recovered.OwnerEpoch})
		return err == nil
	}, testTimeout, pollInterval)
	require.Greater(t, gateway.resolveMeeting(&clusterpb.ResolveMeetingRequest{MeetingId: "math"}).OwnerEpoch, recovered.Epoch)
}

func TestOverflowZoneStartsAcrossLeaderChangeAndStopsWhenIdle(t *testing.T) {
	t.Parallel()
	cluster, gateway := startCluster(t, localcluster.Zone{Name: "north", ForwarderCount: 1}, localcluster.Zone{Name: "spare", Overflow: true, ForwarderCount: 1})
	// Half of a declaration counts as imminent, which here exceeds the home zone.
	assembly := gateway.resolveMeeting(&clusterpb.ResolveMeetingRequest{MeetingId: "assembly", DeclaredSize: 1000})
	gateway.waitForZoneState("spare", "running")
	probe := gateway.resolveMeeting(&clusterpb.ResolveMeetingRequest{MeetingId: "probe", PinnedZone: "spare"})
	require.Equal(t, "spare", probe.Zone)

	killLeader(t, cluster)
	require.Eventually(t, func() bool {
		current := gateway.resolveMeeting(&clusterpb.ResolveMeetingRequest{MeetingId: assembly.MeetingId})
		_, err := gateway.client.EndMeeting(t.Context(), &clusterpb.EndMeetingRequest{MeetingId: current.MeetingId, Epoch: current.Epoch, OwnerEpoch: current.OwnerEpoch})
		return err == nil
	}, testTimeout, pollInterval)
	require.Equal(t, "north", gateway.waitUntilMoved(probe).Zone)
	gateway.waitForZoneState("spare", "stopped")
	for _, process := range cluster.SelectZone("spare") {
		require.Eventually(t, func() bool { return process.GetPID() == 0 }, testTimeout, pollInterval, fmt.Sprint(process.Name, " still runs"))
	}
}
