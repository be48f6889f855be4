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
				require.Equal(t, testCase.expectsMove, s.address == testCase.origin)
				require.Equal(t, testCase.expectsAnnouncement, s.connection.addressChangeCount > 0)
			}
		})
	}
}

// If a firewall drops only the responses over UDP, the client selects the candidate with the lower priority.
func TestHandshakeFollowsThePathThatTheClientUses(t *testing.T) {
	f := newConsentFixture(t)
	config := f.listener.getSession().config
	config.Key.TransportID++
	config.Credentials = ice.GenerateCredentials()
	owner := f.loops[0].meetings[wireMeetingKey]
	owner.addSession(config)
	s := owner.sessions[config.Key]
	s.sendCandidateCheck(netip.AddrPortFrom(netip.MustParseAddr("2001:db8::1"), f.newAddress.Port()), "offered", highPriority, true)
	s.sendCandidateCheck(f.newAddress, "offered", lowPriority, true)
	const handshakeContentType = 22
	s.loop.handleDatagram([]byte{handshakeContentType, 0xfe, 0xfd}, f.newAddress, f.now)
	require.Equal(t, f.newAddress, s.address)
}
