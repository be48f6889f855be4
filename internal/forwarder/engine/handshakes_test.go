package engine

import (
	"net/netip"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/transport/dtls"
	"github.com/galewood-learning/galemeet/internal/transport/ice"
	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

// handshakePeers is a loop's socket. The port of a destination is the index of its server.
type handshakePeers struct {
	udp.Socket
	servers []*dtls.Handshake
	replies chan udp.Message
}

func (p *handshakePeers) Wake() {}

func (p *handshakePeers) Send(messages []udp.Message) int {
	for _, message := range messages {
		p.servers[message.Remote.Port()].DeliverDatagram(message.Payload)
	}
	return len(messages)
}

func (p *handshakePeers) addPeer(t *testing.T, loop *Loop) {
	index, certificate := len(p.servers), loop.config.Certificate
	key, address := SessionKey{MemberIndex: uint32(100 + index)}, netip.AddrPortFrom(netip.IPv6Loopback(), uint16(index))
	loop.meetings[0].addSession(SessionConfig{
		Key:         key,
		Credentials: ice.Credentials{UsernameFragment: strconv.Itoa(index)},
		Parameters:  &clusterpb.TransportParameters{RemoteFingerprint: certificate.Fingerprint[:]},
	})
	session := loop.meetings[0].sessions[key]
	session.connection.selectAddress(address)
	loop.handshakes.unstarted = append(loop.handshakes.unstarted, session)
	server := dtls.NewHandshake(dtls.Config{
		Role: dtls.RoleServer, Certificate: certificate, RemoteFingerprint: certificate.Fingerprint,
		SendDatagram: func(datagram []byte) { p.replies <- udp.Message{Payload: datagram, Remote: address} },
	})
	p.servers = append(p.servers, server)
	go func() { _, _ = server.Run(t.Context()) }()
}

func TestSimultaneousFlightsAreAnsweredAFewPerRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const peerCount = 30
		s := newSimulation(1, 0, 0)
		loop, peers := s.loop, &handshakePeers{Socket: s, replies: make(chan udp.Message, 2*peerCount)}
		var err error
		loop.socket = peers
		loop.config.Certificate, err = dtls.GenerateCertificate()
		require.NoError(t, err)
		for range peerCount {
			peers.addPeer(t, loop)
		}
		runRound := func() {
			sentCount := loop.counters.SentDatagrams
			loop.drainInbox()
			s.runTicks(1)
			synctest.Wait()
			require.LessOrEqual(t, loop.counters.SentDatagrams-sentCount, uint64(2*maxStepLimit*peerCount/minStormSessionCount))
		}
		for range peerCount {
			runRound()
		}
		require.Len(t, peers.replies, peerCount)
		for range peerCount {
			for len(peers.replies) > 0 {
				reply := <-peers.replies
				loop.handleDatagram(reply.Payload, reply.Remote, loop.now)
			}
			runRound()
		}
		require.Equal(t, uint64(peerCount), loop.counters.CompletedHandshakes)
	})
}

func TestHandshakesThatStopReadingDelayOthersOnlyUntilTheStepTimeout(t *testing.T) {
	s := newSimulation(1, minStepLimit+1, 0)
	for _, viewer := range s.viewers {
		// A handshake that does not run never reads its input.
		viewer.session.association.handshake = idleExchange{}
		viewer.session.association.queueHandshakeInput([]byte{22})
	}
	s.loop.advanceHandshakes()
	require.Len(t, s.loop.handshakes.withInput, 1)
	require.Equal(t, s.getTime()+stepTimeout, s.loop.handshakes.findNextTime(s.getTime()+time.Second))
	s.runTicks(int(stepTimeout / tickDuration))
	require.Empty(t, s.loop.handshakes.withInput)
}

func TestStepLimitFollowsTheShareOfWaitingSessions(t *testing.T) {
	const sessionCount = 400
	for waitingCount, expectedStepCount := range map[int]int{20: minStepLimit, 100: 8, 300: maxStepLimit} {
		s := newSimulation(1, sessionCount, 0)
		for _, viewer := range s.viewers[:waitingCount+1] {
			viewer.session.association.handshake = idleExchange{}
			viewer.session.association.queueHandshakeInput([]byte{22})
		}
		s.loop.advanceHandshakes()
		require.Len(t, s.loop.handshakes.withInput, waitingCount+1-expectedStepCount)
	}
}

func TestPublishersStartTheirHandshakesBeforeViewers(t *testing.T) {
	var queue handshakeQueue
	var sessions []*session
	for _, streamCount := range []int{0, 1, 0, 2} {
		added := &session{config: SessionConfig{Parameters: &clusterpb.TransportParameters{UplinkStreams: make([]*clusterpb.UplinkStream, streamCount)}}}
		sessions = append(sessions, added)
		queue.queueStart(added)
	}
	for index, expectedIndex := range []int{1, 3, 0, 2} {
		require.Same(t, sessions[expectedIndex], queue.unstarted[index])
	}
}

type idleExchange struct{}

func (idleExchange) DeliverDatagram([]byte) {}
func (idleExchange) Cancel()                {}

// waitRecorder is a socket that records the timeout of the last wait.
type waitRecorder struct {
	udp.Socket
	timeout time.Duration
}

func (r *waitRecorder) Wait(timeout time.Duration) { r.timeout = timeout }

func TestLateLoopThatWaitsForEgressDefersHandshakesAndKeepsItsLease(t *testing.T) {
	s := newSimulation(1, 1, 0)
	loop, socket := s.loop, &waitRecorder{Socket: s}
	loop.sendOutput()
	loop.socket, loop.egressResumeTime = socket, loop.now+10*time.Millisecond
	loop.handshakes.withInput = []*session{s.viewers[0].session}
	loop.observeLateness(time.Second)
	loop.advanceHandshakes()
	require.Len(t, loop.handshakes.withInput, 1)
	loop.poller.streams = nil
	loop.waitForWork(false, 0)
	require.GreaterOrEqual(t, socket.timeout, 10*time.Millisecond)
	require.True(t, loop.HasProgress())
}
