package client_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/localcluster/clustertest"
	"github.com/galewood-learning/galemeet/internal/pki"
)

const conditionPollInterval = 50 * time.Millisecond

// startTCPProxy forwards connections to targetAddress until ctx ends, and then to laterAddress unless that is empty. It returns its own address.
func startTCPProxy(ctx context.Context, t *testing.T, targetAddress, laterAddress string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	copyStream := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source)
		_ = destination.Close()
	}
	go func() {
		for downstream, err := listener.Accept(); err == nil; downstream, err = listener.Accept() {
			upstream, err := new(net.Dialer).DialContext(ctx, "tcp", targetAddress)
			if err != nil && laterAddress != "" {
				upstream, err = net.Dial("tcp", laterAddress)
			} else {
				context.AfterFunc(ctx, func() { _ = downstream.Close() })
			}
			if err != nil {
				_ = downstream.Close()
				continue
			}
			go copyStream(upstream, downstream)
			go copyStream(downstream, upstream)
		}
	}()
	return listener.Addr().String()
}

func requireOwnAddresses(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the nodes need loopback addresses of their own")
	}
}

// slowStoreMember answers from memory, but no request that needs a disk.
type slowStoreMember struct {
	etcdserverpb.UnimplementedClusterServer
}

func (*slowStoreMember) MemberList(context.Context, *etcdserverpb.MemberListRequest) (*etcdserverpb.MemberListResponse, error) {
	return &etcdserverpb.MemberListResponse{}, nil
}

func startSlowStoreMember(t *testing.T, cluster *config.Cluster) (address string) {
	secrets, err := pki.Load(cluster.ResolvePath(cluster.SecretsDirectory), pki.RoleGlobalController)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer(grpc.Creds(credentials.NewTLS(secrets.NewTLSConfig())), grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		<-stream.Context().Done()
		return stream.Context().Err()
	}))
	etcdserverpb.RegisterClusterServer(server, &slowStoreMember{})
	t.Cleanup(server.Stop)
	go func() { _ = server.Serve(listener) }()
	return listener.Addr().String()
}

func TestGatewayWithoutStoreLosesItsMeetingsAndRefusesAPITokens(t *testing.T) {
	t.Parallel()
	testFailedStoreReads(t, false)
}

func TestGatewayWithSlowStoreKeepsItsMeetingsAndRefusesAPITokens(t *testing.T) {
	t.Parallel()
	testFailedStoreReads(t, true)
}

// testFailedStoreReads makes the reads of one of two gateways fail.
func testFailedStoreReads(t *testing.T, isStoreReachable bool) {
	var isolatedName, proxiedConfigPath string
	cluster := startClusterWithOptions(t, localcluster.Options{
		Zones:     []localcluster.Zone{{Name: "north", ForwarderCount: 1, GatewayCount: 2}},
		PlainHTTP: true,
		Configure: func(c *config.Cluster) { c.Lease.NodeDuration = 2 * time.Second },
		ExtraArguments: func(process *localcluster.Process) []string {
			if process.Name != isolatedName {
				return nil
			}
			return []string{"--config", proxiedConfigPath}
		},
	})
	proxyContext, stopProxies := context.WithCancel(t.Context())
	defer stopProxies()
	proxied, isolated := *cluster.Config, cluster.SelectRole(pki.RoleGateway)[0]
	proxied.GlobalControllers = slices.Clone(proxied.GlobalControllers)
	var slowMemberAddress string
	if isStoreReachable {
		slowMemberAddress = startSlowStoreMember(t, cluster.Config)
	}
	for index, controller := range proxied.GlobalControllers {
		proxied.GlobalControllers[index].StoreClientAddress = startTCPProxy(proxyContext, t, controller.StoreClientAddress, slowMemberAddress)
	}
	isolatedName, proxiedConfigPath = isolated.Name, cluster.ConfigPath+".proxied"
	require.NoError(t, proxied.Write(proxiedConfigPath))
	isolated.Kill()
	require.NoError(t, isolated.Start())
	require.NoError(t, isolated.WaitUntilReady(createStepContext(t)))
	apiToken, err := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "token", "--api", "portal", "--scope", "meetings", "--config", cluster.ConfigPath).Output()
	require.NoError(t, err)
	waitForAPIStatus := func(expectedStatus int) {
		require.Eventually(t, func() bool {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, isolated.PublicURL+"/v1/schedules", nil)
			request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(apiToken)))
			request.Close = true
			response, err := http.DefaultClient.Do(request)
			return err == nil && response.Body.Close() == nil && response.StatusCode == expectedStatus
		}, stepTimeout, conditionPollInterval, "status %d", expectedStatus)
	}
	teacher := cluster.joinMeeting(t, "class", signaling.RoleTeacher, client.Config{DisableMedia: true})
	teacher.waitUntil(t, "the first gateway owns the class", func() bool { return teacher.servers.ownerGateway == isolated.Name })
	waitForAPIStatus(http.StatusOK)

	stopProxies()
	if isStoreReachable {
		waitForAPIStatus(http.StatusServiceUnavailable)
		// A report leads to a demotion after 2 s, or 7 s after the leader's start.
		require.Never(t, func() bool {
			return slices.ContainsFunc(cluster.Processes, func(process *localcluster.Process) bool {
				return strings.Contains(process.ReadLogTail(), "moving their meetings")
			})
		}, 8*time.Second, 5*conditionPollInterval)
		require.NotContains(t, readMonitoring(t, isolated, "/readyz"), "cannot read the store")
		return
	}
	teacher.waitUntil(t, "the other gateway owns the class", func() bool { return teacher.servers.ownerGateway != isolated.Name })
	cluster.joinMeeting(t, "class", signaling.RoleStudent, client.Config{DisableMedia: true})
	waitForAPIStatus(http.StatusServiceUnavailable)
	require.Eventually(t, func() bool { return strings.Contains(readMonitoring(t, isolated, "/readyz"), "cannot read the store") }, stepTimeout, conditionPollInterval)
}

func TestUnreachableLeaderResigns(t *testing.T) {
	requireOwnAddresses(t)
	t.Parallel()
	cluster := startTestCluster(t, 1)
	gateways := cluster.SelectRole(pki.RoleGateway)
	for _, restartsGateways := range []bool{false, true} {
		var leader *localcluster.Process
		require.Eventually(t, func() bool { leader = cluster.FindGlobalLeader(); return leader != nil }, stepTimeout, conditionPollInterval)
		heal := cluster.Partition(gateways, []*localcluster.Process{leader}, localcluster.DirectionBoth)
		if restartsGateways {
			// They cannot register, and so report without an incarnation.
			localcluster.KillAll(gateways)
			require.NoError(t, gateways[0].Start())
		}
		cluster.joinMeeting(t, fmt.Sprint("class-", restartsGateways), signaling.RoleTeacher, client.Config{DisableMedia: true, JoinTimeout: stepTimeout})
		heal()
	}
}

func TestResumeTakesTheConnectionOfARefusedJoin(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithOptions(t, localcluster.Options{
		Zones:     []localcluster.Zone{{Name: "north", ForwarderCount: 1, GatewayCount: 1}},
		PlainHTTP: true,
		Configure: func(c *config.Cluster) { c.Lease.NodeDuration, c.Gateway.MaxConnectionCount = 2*time.Second, 2 },
	})
	// sendJoin opens a connection, and returns the answer's error code, which is empty for an acknowledgement.
	sendJoin := func(join signaling.Join) signaling.ErrorCode {
		ctx := createStepContext(t)
		socket, _, err := websocket.Dial(ctx, cluster.GetGatewayURLs("")[0]+signaling.Path, &websocket.DialOptions{Subprotocols: []string{signaling.Subprotocol}}) //nolint:bodyclose // Dial closes the body.
		require.NoError(t, err)
		t.Cleanup(func() { _ = socket.CloseNow() })
		for {
			require.NoError(t, wsjson.Write(ctx, socket, signaling.ClientMessage{RequestID: 1, Join: &join}))
			var answer signaling.ServerMessage
			for answer.Joined == nil && answer.Error == nil {
				require.NoError(t, wsjson.Read(ctx, socket, &answer))
			}
			if answer.Error == nil {
				return ""
			} else if code := answer.Error.Code; code != signaling.CodeUnavailable && code != signaling.CodeOutcomeUnknown {
				return code
			}
		}
	}
	member := signaling.Join{Token: cluster.issueToken(t, "class", signaling.RoleTeacher, time.Hour), SessionID: "session-of-the-member", ConnectionSequence: 1}
	newcomer := signaling.Join{Token: cluster.issueToken(t, "other", signaling.RoleTeacher, time.Hour), SessionID: "session-of-the-newcomer", ConnectionSequence: 1}
	resume := func(join signaling.Join) signaling.Join {
		join.Resume, join.ConnectionSequence = true, 2
		return join
	}
	require.Empty(t, sendJoin(member))
	require.Equal(t, signaling.CodeSessionEnded, sendJoin(resume(newcomer)))
	require.Equal(t, signaling.CodeOverloaded, sendJoin(newcomer))
	require.Empty(t, sendJoin(resume(member)))
}
