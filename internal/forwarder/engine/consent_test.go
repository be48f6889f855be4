package engine

import (
	"net/netip"
	"testing"
	"time"

	"github.com/pion/stun/v3"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/knownbug"
	"github.com/galewood-learning/galemeet/internal/media/rtcppacket"
	"github.com/galewood-learning/galemeet/internal/transport/ice"
)

// consentFixture has a listener, and a second address that counts its audio packets.
type consentFixture struct {
	*wireMeeting
	listener    *wireClient
	newAddress  netip.AddrPort
	packetCount int
}

// newConsentFixture answers each request to newAddress with the attributes in response, unless it has none.
func newConsentFixture(t *testing.T, response ...stun.Setter) *consentFixture {
	f := &consentFixture{wireMeeting: newWireMeeting(t, 1)}
	f.addPublisher(signaling.SourceMicrophone, 1)
	f.listener = f.addViewer(0, 0)
	f.listener.parameters.RemoteIceUfrag, f.listener.parameters.RemoteIcePassword = "offered", "password"
	f.listener.onDatagram = func([]byte) {}
	receiver := f.addClient()
	f.newAddress = getWireAddress(receiver.index)
	receiver.onDatagram = func(datagram []byte) {
		if ice.ClassifyDatagram(datagram) == ice.ProtocolRTP {
			f.packetCount++
		} else if request, err := new(ice.Codec).ParseRequest(datagram); err == nil && response != nil {
			message := stun.MustBuild(append([]stun.Setter{stun.NewTransactionIDSetter(request.TransactionID)}, response...)...)
			f.loops[0].handleDatagram(message.Raw, f.newAddress, f.now)
		}
	}
	f.sendReport(getWireAddress(f.listener.index))
	f.advanceTime(time.Second)
	return f
}

func (f *consentFixture) sendReport(origin netip.AddrPort) {
	f.listener.rtcpIndex++
	report := rtcppacket.AppendReceiverReport(nil, wireFeedbackSSRC, 0, 0, 0, 0, 0)
	f.loops[0].handleDatagram(f.listener.cipher.SealRTCP(report, f.listener.rtcpIndex), origin, f.now)
}

func TestNewAddressGetsMediaOnlyWithConsent(t *testing.T) {
	success, refusal := []stun.Setter{stun.BindingSuccess, stun.NewShortTermIntegrity("password")}, []stun.Setter{stun.BindingError, stun.CodeUnauthorized}
	for name, testCase := range map[string]struct {
		// checkFragment is the username fragment of the nominating checks. Without one, RTCP moves the session.
		checkFragment string
		response      []stun.Setter
		expectsMedia  bool
	}{
		"RTCP, no response":         {"", nil, false},
		"RTCP, success":             {"", success, true},
		"check, no response":        {"offered", nil, false},
		"check, success":            {"offered", success, true},
		"unsigned success":          {"restarted", success[:1], false},
		"other transaction":         {"offered", append([]stun.Setter{stun.TransactionID}, success...), false},
		"refusal":                   {"offered", refusal, false},
		"refusal after ICE restart": {"restarted", refusal, true},
		"TURN server's challenge":   {"restarted", []stun.Setter{stun.BindingError, stun.CodeUnauthorized, stun.NewRealm("example.org"), stun.NewNonce("nonce")}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newConsentFixture(t, testCase.response...)
			for round := range 6 {
				if f.packetCount = 0; testCase.checkFragment == "" {
					f.sendReport(f.newAddress)
				} else {
					check := new(ice.Codec).AppendRequest(nil, ice.TransactionID{}, testCase.checkFragment, f.listener.getSession().config.Credentials)
					f.loops[0].handleDatagram(check, f.newAddress, f.now)
				}
				f.advanceTime(600 * time.Millisecond)
				require.Equal(t, testCase.expectsMedia || round < 2, f.packetCount > 0, "round %d", round)
			}
		})
	}
}

func TestAlternatingAddressesShareOneConsentTimeout(t *testing.T) {
	f := newConsentFixture(t)
	for range 20 {
		f.sendReport(f.newAddress)
		f.advanceTime(500 * time.Millisecond)
		f.sendReport(getWireAddress(f.listener.index))
		require.True(t, f.listener.getSession().canSend())
	}
	require.InDelta(t, int(time.Second/audioFrameDuration), f.packetCount, 5)
}

// moveToOtherIP keeps the port, by which the fixture delivers datagrams.
func (f *consentFixture) moveToOtherIP() {
	f.newAddress = netip.AddrPortFrom(netip.MustParseAddr("2001:db8::1"), f.newAddress.Port())
}

func TestOtherIPAddressGetsNoMediaBeforeItsConsent(t *testing.T) {
	for name, response := range map[string][]stun.Setter{"no response": nil, "success": {stun.BindingSuccess, stun.NewShortTermIntegrity("password")}} {
		t.Run(name, func(t *testing.T) {
			f := newConsentFixture(t, response...)
			f.moveToOtherIP()
			f.sendReport(f.newAddress)
			f.advanceTime(600 * time.Millisecond)
			require.Equal(t, response != nil, f.packetCount > 0)
			require.Equal(t, response != nil, f.listener.getSession().connection.consent.getConsentedIP() == f.newAddress.Addr())
		})
	}
}

func TestAdoptionSendsBeforeConsentOnlyToTheConsentedIP(t *testing.T) {
	for name, isOtherIP := range map[string]bool{"consented IP": false, "other IP": true} {
		t.Run(name, func(t *testing.T) {
			f := newConsentFixture(t)
			if isOtherIP {
				f.moveToOtherIP()
			}
			config := f.listener.getSession().config
			config.Key.TransportID++
			config.Credentials, config.Adopted = ice.GenerateCredentials(), f.listener.association
			owner := f.loops[0].meetings[wireMeetingKey]
			owner.addSession(config)
			f.loops[0].handleDatagram(new(ice.Codec).AppendRequest(nil, ice.TransactionID{}, "offered", config.Credentials), f.newAddress, f.now)
			successor := owner.sessions[config.Key]
			require.True(t, successor.isConnected())
			require.Equal(t, !isOtherIP, successor.canSend())
		})
	}
}

// An ICE agent of another application refuses the request as a browser does after an ICE restart.
func TestRefusalOfAnotherICEAgentIsNoConsent(t *testing.T) {
	knownbug.ExpectFailure(t, "rebinding-lacks-consent", "the other agent received media", func(t *testing.T) {
		f := newConsentFixture(t, stun.BindingError, stun.CodeUnauthorized)
		f.moveToOtherIP()
		check := new(ice.Codec).AppendRequest(nil, ice.TransactionID{}, "restarted", f.listener.getSession().config.Credentials)
		f.loops[0].handleDatagram(check, f.newAddress, f.now)
		f.advanceTime(600 * time.Millisecond)
		require.Zero(t, f.packetCount, "the other agent received media")
	})
}
