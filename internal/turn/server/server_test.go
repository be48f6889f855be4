package server

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/stun/v4"
	pionturn "github.com/pion/turn/v5"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/transport/ice"
	"github.com/galewood-learning/galemeet/internal/turn"
)

const stepTimeout = 30 * time.Second

var loopback = netip.MustParseAddr("127.0.0.1")

type testServer struct {
	*server
	address string
	// forwarder is the only permitted peer.
	forwarder *net.UDPConn
	drain     func()
}

func listenUDP(t testing.TB) *net.UDPConn {
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: loopback.AsSlice()})
	require.NoError(t, err)
	require.NoError(t, socket.SetDeadline(time.Now().Add(stepTimeout)))
	t.Cleanup(func() { _ = socket.Close() })
	return socket
}

func newTestServer(capacity int) *server {
	return newServer(Options{Capacity: capacity}, loopback, turn.Secret("secret"), turn.DeriveAddressKey(nil), prometheus.NewRegistry())
}

func startServer(t *testing.T, capacity int) testServer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	s := testServer{server: newTestServer(capacity), address: listener.Addr().String(), forwarder: listenUDP(t)}
	s.peers.setForwarders([]*clusterpb.MediaEndpoint{{Addresses: []string{loopback.String()}, UdpPorts: []uint32{uint32(s.forwarder.LocalAddr().(*net.UDPAddr).Port)}}})
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() { s.serveConnections(ctx, listener); close(stopped) }()
	s.drain = func() { cancel(); <-stopped }
	t.Cleanup(s.drain)
	return s
}

type testClient struct {
	*pionturn.Client
	stream net.Conn
}

func (s testServer) connectClient(t *testing.T, userID string, lifetime time.Duration, secret turn.Secret) testClient {
	stream, err := net.Dial("tcp", s.address)
	require.NoError(t, err)
	username := fmt.Sprintf("%d:%s", time.Now().Add(lifetime).Unix(), userID)
	client, err := pionturn.NewClient(&pionturn.ClientConfig{
		Conn: pionturn.NewSTUNConn(stream), TURNServerAddr: s.address, Username: username, Password: secret.ComputePassword(username),
		RTO: stepTimeout, LoggerFactory: disabledLoggers,
	})
	require.NoError(t, err)
	require.NoError(t, client.Listen())
	t.Cleanup(func() { _ = stream.Close(); client.Close() })
	return testClient{client, stream}
}

func (c testClient) requireAllocation(t *testing.T) net.PacketConn {
	relay, err := c.Allocate()
	require.NoError(t, err)
	require.NoError(t, relay.SetReadDeadline(time.Now().Add(stepTimeout)))
	t.Cleanup(func() { _ = relay.Close() })
	return relay
}

func TestRelayOnlyToForwardersMediaPorts(t *testing.T) {
	s, otherService, buffer := startServer(t, 1), listenUDP(t), make([]byte, 2000)
	client := s.connectClient(t, "emma", time.Hour, s.secret)
	relay := client.requireAllocation(t)
	require.ErrorContains(t, client.CreatePermission(&net.UDPAddr{IP: net.IPv4(127, 0, 0, 2), Port: 9}), "403")

	check := new(ice.Codec).AppendRequest(nil, ice.TransactionID{1}, "local", ice.GenerateCredentials())
	for _, peer := range []*net.UDPConn{otherService, s.forwarder} {
		_, err := relay.WriteTo(check, peer.LocalAddr())
		require.NoError(t, err)
	}
	length, relayAddress, err := s.forwarder.ReadFrom(buffer)
	require.NoError(t, err)
	request, clientAddress := s.addressKey.SplitTrailer(buffer[:length])
	require.Equal(t, check, request)
	require.Equal(t, loopback, clientAddress)
	require.EqualValues(t, 2, testutil.ToFloat64(s.metrics.refusedPeers))
	// Loopback keeps the order, so the first datagram would be the relayed one.
	_, err = s.forwarder.WriteTo([]byte("marker"), otherService.LocalAddr())
	require.NoError(t, err)
	length, _, err = otherService.ReadFrom(buffer)
	require.NoError(t, err)
	require.Equal(t, "marker", string(buffer[:length]))

	for burstLength := 1; burstLength <= 3*maxBatchLength; burstLength++ {
		for index := range burstLength {
			_, err = s.forwarder.WriteTo(fmt.Appendf(nil, "%*d", 1000+index, index), relayAddress)
			require.NoError(t, err)
		}
		for index := range burstLength {
			length, _, err = relay.ReadFrom(buffer)
			require.NoError(t, err)
			require.Equal(t, fmt.Sprintf("%*d", 1000+index, index), string(buffer[:length]))
		}
	}
}

func TestRefuseInvalidCredentialsAndTCPRelays(t *testing.T) {
	s := startServer(t, 10)
	_, err := s.connectClient(t, "emma", -time.Minute, s.secret).Allocate()
	require.Error(t, err)
	_, err = s.connectClient(t, "emma", time.Hour, turn.Secret("other")).Allocate()
	require.Error(t, err)
	require.EqualValues(t, 2, testutil.ToFloat64(s.metrics.refusedCredentials))
	require.Zero(t, s.getAllocationCount())
	_, err = s.connectClient(t, "emma", time.Hour, s.secret).AllocateTCP()
	require.Error(t, err)
}

func TestRefuseEvenPort(t *testing.T) {
	s := startServer(t, 1)
	stream, err := net.Dial("tcp", s.address)
	require.NoError(t, err)
	defer stream.Close()
	require.NoError(t, stream.SetDeadline(time.Now().Add(stepTimeout)))
	messages, buffer := pionturn.NewSTUNConn(stream), make([]byte, maxDatagramBytes)
	allocate := func(credentials ...stun.Setter) *stun.Message {
		request := stun.MustBuild(append([]stun.Setter{
			stun.TransactionID, stun.NewType(stun.MethodAllocate, stun.ClassRequest),
			stun.RawAttribute{Type: stun.AttrRequestedTransport, Value: []byte{17, 0, 0, 0}}, stun.RawAttribute{Type: stun.AttrEvenPort, Value: []byte{0}},
		}, credentials...)...)
		_, err := request.WriteTo(stream)
		require.NoError(t, err)
		length, _, err := messages.ReadFrom(buffer)
		require.NoError(t, err)
		response := &stun.Message{}
		require.NoError(t, stun.Decode(buffer[:length], response))
		return response
	}
	var nonce stun.Nonce
	require.NoError(t, nonce.GetFrom(allocate()))
	username := fmt.Sprintf("%d:emma", time.Now().Add(time.Hour).Unix())
	var refusal stun.ErrorCodeAttribute
	require.NoError(t, refusal.GetFrom(allocate(stun.NewUsername(username), stun.NewRealm(realm), nonce, stun.NewLongTermIntegrity(username, realm, s.secret.ComputePassword(username)))))
	require.Equal(t, stun.CodeInsufficientCapacity, refusal.Code)
}

func TestExpiredCredentialsOnlyContinueTheirAllocation(t *testing.T) {
	c := &connection{server: newTestServer(1), allocatedUsername: "1000:emma"}
	for username, isExpected := range map[string]bool{"1000:emma": true, "1001:emma": false, "": false, "emma": false, "-1:emma": false} {
		_, _, isValid := c.findKey(&pionturn.RequestAttributes{Username: username})
		require.Equal(t, isExpected, isValid, username)
	}
	_, _, isValid := c.findKey(&pionturn.RequestAttributes{Username: "1000:emma", Method: stun.MethodAllocate})
	require.False(t, isValid, "a further allocation on the same connection")
}

func TestLimitAllocationsAndReleaseThemWithTheirConnections(t *testing.T) {
	s := startServer(t, maxParticipantAllocationCount+1)
	for range maxParticipantAllocationCount {
		s.connectClient(t, "emma", time.Hour, s.secret).requireAllocation(t)
	}
	_, err := s.connectClient(t, "emma", time.Hour, s.secret).Allocate()
	require.ErrorContains(t, err, "486")
	last := s.connectClient(t, "noah", time.Hour, s.secret)
	last.requireAllocation(t)
	_, err = s.connectClient(t, "liam", time.Hour, s.secret).Allocate()
	require.ErrorContains(t, err, "486")

	require.NoError(t, last.stream.Close())
	require.Eventually(t, func() bool { return s.getAllocationCount() == maxParticipantAllocationCount }, stepTimeout, time.Millisecond)
	s.connectClient(t, "liam", time.Hour, s.secret).requireAllocation(t)
	s.drain()
	require.Empty(t, s.allocationCountsByUserID)
}

func TestCloseConnectionWithoutAllocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stream, _ := net.Pipe()
		startTime := time.Now()
		serveConnection(newTestServer(1), stream)
		require.Equal(t, allocationTimeout, time.Since(startTime))
	})
}

func TestKeepUnlistedForwarderForTheRetention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var peers peerSet
		listed, unlisted := &clusterpb.MediaEndpoint{Addresses: []string{"192.0.2.1"}}, &clusterpb.MediaEndpoint{Addresses: []string{"192.0.2.2"}}
		peers.setForwarders([]*clusterpb.MediaEndpoint{listed, unlisted})
		for _, isPermitted := range []bool{true, false} {
			peers.setForwarders([]*clusterpb.MediaEndpoint{listed})
			time.Sleep(peerRetention * 2 / 3)
			require.True(t, peers.containsHost(netip.MustParseAddr("::ffff:192.0.2.1")))
			require.Equal(t, isPermitted, peers.containsHost(netip.MustParseAddr("192.0.2.2")))
		}
	})
}
