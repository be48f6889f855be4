package membership

import (
	"context"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/clusternet"
	"github.com/galewood-learning/galemeet/internal/lease"
	"github.com/galewood-learning/galemeet/internal/lease/leasewire"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/node/nodetest"
	"github.com/galewood-learning/galemeet/internal/pki"
)

func openSocket(t *testing.T, environment *node.Environment) *clusternet.DatagramSocket {
	socket, err := environment.Network.ListenDatagrams(0)
	require.NoError(t, err)
	return socket
}

func serveSocket(t *testing.T, socket *clusternet.DatagramSocket, handleDatagram func([]byte, netip.AddrPort)) {
	nodetest.StartTask(t, func(ctx context.Context) error {
		context.AfterFunc(ctx, func() { _ = socket.Close() })
		buffer := make([]byte, lease.MaxDatagramBytes)
		for length, source, err := socket.Receive(buffer); err == nil; length, source, err = socket.Receive(buffer) {
			handleDatagram(buffer[:length], source)
		}
		return nil
	})
}

func TestForwarderWithBlockedRelayPortReportsItsWitnesses(t *testing.T) {
	verifyBlockedRelayPortIsReported(t, true)
}

func TestBlockedRelayPortIsReportedWithoutWitnesses(t *testing.T) {
	verifyBlockedRelayPortIsReported(t, false)
}

func verifyBlockedRelayPortIsReported(t *testing.T, hasWitness bool) {
	const incarnation, peerIncarnation = 1, 2
	environment := nodetest.NewEnvironment(t, nodetest.NewCluster(t, 3, "north"), pki.RoleForwarder, "forwarder")
	witnessEnvironment := nodetest.NewEnvironment(t, environment.Config, pki.RoleForwarder, "witness")
	witnessSocket, relaySocket, voterSocket := openSocket(t, witnessEnvironment), openSocket(t, environment), openSocket(t, environment)
	witnessMembership := New(witnessEnvironment, Options{RelaySocket: witnessSocket})
	witnessMembership.witness.voter.ApplyView(lease.View{Version: peerIncarnation})
	serveSocket(t, witnessSocket, witnessMembership.HandleWitnessDatagram)

	var isRelayPortOpen, isIsolationReported atomic.Bool
	m := New(environment, Options{RelaySocket: relaySocket})
	serveSocket(t, relaySocket, func(datagram []byte, source netip.AddrPort) {
		if isRelayPortOpen.Load() {
			m.HandleWitnessDatagram(datagram, source)
		}
	})
	codec := lease.NewCodec(environment.Secrets.ClusterKey)
	controller := lease.NewController(clock.ReadBootTime(), environment.Config.GetLeaseConfig(), lease.ControllerID{Zone: "north"}, 1)
	controllerSender := leasewire.NewSender(environment, voterSocket)
	serveSocket(t, voterSocket, func(datagram []byte, source netip.AddrPort) {
		if request, _ := codec.Decode(datagram); request.Type == lease.NodeRequest {
			isIsolationReported.Store(slices.Contains(request.Suspects, lease.WitnessesSuspect))
		} else if response, hasResponse := controller.HandleMessage(clock.ReadBootTime(), request); hasResponse {
			controllerSender.SendMessage(response, source)
		}
	})
	leaseSocket, err := environment.Network.ListenPolled(0)
	require.NoError(t, err)
	defer leaseSocket.Close()
	m.receiver, m.requestSender = leasewire.NewReceiver(environment, leaseSocket), leasewire.NewSender(environment, leaseSocket)
	m.settings.Load().voterAddresses = []netip.AddrPort{voterSocket.GetAddress()}
	s := &session{membership: m, holder: &lease.WitnessedHolder{Holder: lease.NewNodeHolder("north", incarnation, m.settings.Load().leaseDuration)}}
	if hasWitness {
		s.permit.Store(&receivedPermit{lease.Permit{Witnesses: []lease.Peer{{Name: "witness", Address: witnessSocket.GetAddress().String()}}}, clock.ReadBootTime()})
	}
	waitForReport := func(isExpected bool) {
		require.Eventually(t, func() bool {
			m.receiver.HandleQueuedMessages(s.handleResponse)
			m.ReportSuspicion(peerIncarnation)
			return s.sendRequest() && isIsolationReported.Load() == isExpected
		}, 20*time.Second, m.settings.Load().renewalInterval)
	}
	waitForReport(true)
	isRelayPortOpen.Store(true)
	waitForReport(false)
}

func TestProbesOmitControllersOnTheLocalHost(t *testing.T) {
	local, remote := netip.MustParseAddrPort("192.0.2.1:7100"), netip.MustParseAddrPort("192.0.2.2:7101")
	require.Equal(t, []netip.AddrPort{remote}, listRemoteAddresses([]netip.AddrPort{local, remote}, local.Addr()))
	require.Equal(t, []netip.AddrPort{local}, listRemoteAddresses([]netip.AddrPort{local}, local.Addr()))
}
