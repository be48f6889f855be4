package engine

import (
	"encoding/binary"
	"net/netip"
	"testing"

	"github.com/pion/stun/v3"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/transport/ice"
)

const (
	highPriority = 3
	midPriority  = 2
	lowPriority  = 1
)

// sendCandidateCheck is a connectivity check from the candidate with priority.
func (s *session) sendCandidateCheck(origin netip.AddrPort, fragment string, priority uint32, isNominating bool) {
	attributes := []stun.Setter{
		stun.BindingRequest, stun.TransactionID, stun.NewUsername(s.config.Credentials.UsernameFragment + ":" + fragment),
		stun.RawAttribute{Type: stun.AttrPriority, Value: binary.BigEndian.AppendUint32(nil, priority)},
	}
	if isNominating {
		attributes = append(attributes, stun.RawAttribute{Type: stun.AttrUseCandidate})
	}
	s.loop.handleDatagram(stun.MustBuild(append(attributes, stun.NewShortTermIntegrity(s.config.Credentials.Password))...).Raw, origin, s.loop.now)
}

// sendConsentResponse answers the consent request to origin.
func (s *session) sendConsentResponse(origin netip.AddrPort) {
	transactionID := stun.NewTransactionIDSetter(s.connection.findAddress(origin).transactionID)
	s.loop.handleDatagram(stun.MustBuild(append([]stun.Setter{transactionID}, offeredAgent.buildSuccess()...)...).Raw, origin, s.loop.now)
}

func TestNominationMovesSessionOnlyToThePathThatTheClientSelects(t *testing.T) {
	otherIP, bridgeOrigin := netip.MustParseAddrPort("[2001:db8::1]:0"), netip.MustParseAddrPort("127.0.0.9:0")
	for name, testCase := range map[string]struct {
		origin   netip.AddrPort
		fragment string
		priority uint32
		// isRegular means that a check without the nomination comes first.
		isRegular, expectsMove, expectsAnnouncement bool
	}{
		"aggressive nomination of TCP":                {bridgeOrigin, "offered", lowPriority, false, false, false},
		"aggressive nomination of a worse interface":  {otherIP, "offered", lowPriority, false, false, false},
		"aggressive nomination of a better interface": {otherIP, "offered", highPriority, false, true, false},
		"regular nomination of TCP":                   {bridgeOrigin, "offered", lowPriority, true, true, false},
		"regular nomination of a worse interface":     {otherIP, "offered", lowPriority, true, true, true},
		"NAT's change of address":                     {otherIP, "offered", midPriority, false, true, true},
		"ICE restart on another network":              {otherIP, "restarted", lowPriority, false, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newConsentFixture(t).listener.getSession()
			firstAddress := s.address
			s.loop.config.FindBridgedClient = func(origin netip.AddrPort) (netip.Addr, bool) { return firstAddress.Addr(), origin == bridgeOrigin }
			s.sendCandidateCheck(firstAddress, "offered", midPriority, true)
			if testCase.isRegular {
				s.sendCandidateCheck(testCase.origin, testCase.fragment, testCase.priority, false)
			}
			// The client repeats a check until its response arrives.
			for range 2 {
				s.sendCandidateCheck(testCase.origin, testCase.fragment, testCase.priority, true)
				s.sendConsentResponse(testCase.origin)
				require.Equal(t, testCase.expectsMove, s.address == testCase.origin)
				require.Equal(t, testCase.expectsAnnouncement, s.connection.addressChangeCount > 0)
			}
		})
	}
}

// If a firewall drops only the responses over UDP, the client selects the candidate with the lower priority.
// The forwarder starts the handshake, so the client sends DTLS only on a path that has delivered the ClientHello.
func TestHandshakeFollowsThePathThatTheClientUses(t *testing.T) {
	udpOrigin, bridgeOrigin := netip.MustParseAddrPort("[2001:db8::1]:0"), netip.MustParseAddrPort("127.0.0.9:0")
	sendTCPCheck := func(s *session) { s.sendCandidateCheck(bridgeOrigin, "offered", lowPriority, true) }
	secondUDPOrigin := netip.MustParseAddrPort("127.0.0.8:0")
	sendSecondUDPCheck := func(s *session) { s.sendCandidateCheck(secondUDPOrigin, "offered", lowPriority, true) }
	sendDTLS := func(origin netip.AddrPort) func(*session) {
		const handshakeContentType = 22
		return func(s *session) { s.loop.handleDatagram([]byte{handshakeContentType, 0xfe, 0xfd}, origin, s.loop.now) }
	}
	for name, testCase := range map[string]struct {
		steps           []func(*session)
		expectedAddress netip.AddrPort
	}{
		"no DTLS":                       {[]func(*session){sendTCPCheck}, bridgeOrigin},
		"DTLS over TCP":                 {[]func(*session){sendTCPCheck, sendDTLS(bridgeOrigin)}, bridgeOrigin},
		"DTLS over UDP before TCP":      {[]func(*session){sendDTLS(udpOrigin), sendTCPCheck}, udpOrigin},
		"DTLS over UDP after TCP check": {[]func(*session){sendTCPCheck, sendDTLS(udpOrigin)}, udpOrigin},
		"DTLS over a second UDP path":   {[]func(*session){sendSecondUDPCheck, sendDTLS(secondUDPOrigin)}, secondUDPOrigin},
	} {
		t.Run(name, func(t *testing.T) {
			f := newConsentFixture(t)
			f.loops[0].config.FindBridgedClient = func(origin netip.AddrPort) (netip.Addr, bool) { return udpOrigin.Addr(), origin == bridgeOrigin }
			config := f.listener.getSession().config
			config.Key.TransportID++
			config.Credentials = ice.GenerateCredentials()
			owner := f.loops[0].meetings[wireMeetingKey]
			owner.addSession(config)
			s := owner.sessions[config.Key]
			s.sendCandidateCheck(udpOrigin, "offered", highPriority, true)
			for _, runStep := range testCase.steps {
				runStep(s)
			}
			require.Equal(t, testCase.expectedAddress, s.address)
		})
	}
}

// A listening Firefox sends no RTCP until it gets media, so only its checks can correct the selection after an ICE restart.
func TestAggressiveNominationSelectsThePathWithConsent(t *testing.T) {
	udpOrigin, bridgeOrigin := netip.MustParseAddrPort("[2001:db8::1]:0"), netip.MustParseAddrPort("127.0.0.9:0")
	priorities := map[netip.AddrPort]uint32{udpOrigin: highPriority, bridgeOrigin: lowPriority}
	for name, origins := range map[string][]netip.AddrPort{"UDP first": {udpOrigin, bridgeOrigin}, "TCP first": {bridgeOrigin, udpOrigin}} {
		t.Run(name, func(t *testing.T) {
			f := newConsentFixture(t)
			s := f.listener.getSession()
			s.loop.config.FindBridgedClient = func(origin netip.AddrPort) (netip.Addr, bool) { return udpOrigin.Addr(), origin == bridgeOrigin }
			for _, origin := range origins {
				s.sendCandidateCheck(origin, "restarted", priorities[origin], true)
			}
			require.Equal(t, bridgeOrigin, s.address)
			require.True(t, s.canSend())

			f.advanceTime(addressHoldTime)
			s.sendCandidateCheck(udpOrigin, "restarted", highPriority, true)
			require.Equal(t, bridgeOrigin, s.address, "after the repetition of the unanswered check")

			s.sendConsentResponse(udpOrigin)
			require.Equal(t, udpOrigin, s.address)
			require.True(t, s.canSend())
		})
	}
}

// Firefox sends from its earlier port until a check of its ICE restart is answered, and then closes that port.
func TestReportFromEarlierGenerationDoesNotUndoRestart(t *testing.T) {
	for name, testCase := range map[string]struct {
		agent                    testAgent
		isRegular, expectsReturn bool
	}{
		"aggressive nomination after a restart": {restartedAgent, false, false},
		"regular nomination after a restart":    {restartedAgent, true, true},
		"nomination without a restart":          {offeredAgent, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newConsentFixture(t, testCase.agent.buildSuccess()...)
			s := f.listener.getSession()
			firstAddress := s.address
			f.sendCheck(offeredAgent, true, firstAddress)
			if testCase.isRegular {
				f.sendCheck(testCase.agent, false, f.newAddress)
			}
			f.sendCheck(testCase.agent, true, f.newAddress)
			f.sendReport(firstAddress)
			require.Equal(t, testCase.expectsReturn, s.address == firstAddress)

			f.advanceTime(addressHoldTime)
			f.sendReport(firstAddress)
			require.Equal(t, firstAddress, s.address, "the client has stayed on its earlier port")
			f.sendReport(f.newAddress)
			require.Equal(t, f.newAddress, s.address, "the later generation is never ignored")
		})
	}
}
