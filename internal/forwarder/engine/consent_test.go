package engine

import (
	"net/netip"
	"testing"
	"time"

	"github.com/pion/stun/v3"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/rtcppacket"
	"github.com/galewood-learning/galemeet/internal/transport/ice"
	"github.com/galewood-learning/galemeet/internal/turn"
)

// testAgent is one generation of a client's ICE credentials.
type testAgent struct{ fragment, password, restartSuffix string }

var (
	offeredAgent = testAgent{"offered", "password", ""}
	// The browser client has computed this suffix, in web/test/ice_restart.test.js.
	restartedAgent = testAgent{"restarted", "password/after+restart", "+rk+4J8S9YNaRaxJTXqBZr9+1CC909w"}
)

func (a testAgent) buildSuccess() []stun.Setter {
	return []stun.Setter{stun.BindingSuccess, stun.NewShortTermIntegrity(a.password)}
}

// consentFixture has a listener, and a second address that counts its audio packets, consent requests and responses to checks.
type consentFixture struct {
	*wireMeeting
	listener                                 *wireClient
	newAddress                               netip.AddrPort
	packetCount, requestCount, responseCount int
	// lastRequest is the last consent request to newAddress.
	lastRequest []byte
}

// newConsentFixture answers each request to newAddress with the attributes in response, unless it has none.
func newConsentFixture(t *testing.T, response ...stun.Setter) *consentFixture {
	f := &consentFixture{wireMeeting: newWireMeeting(t, 1)}
	f.addPublisher(signaling.SourceMicrophone, 1)
	f.listener = f.addViewer(0, 0)
	f.listener.parameters.RemoteIceUfrag, f.listener.parameters.RemoteIcePassword = offeredAgent.fragment, offeredAgent.password
	f.listener.onDatagram = func([]byte) {}
	receiver := f.addClient()
	f.newAddress = getWireAddress(receiver.index)
	receiver.onDatagram = func(datagram []byte) {
		if ice.ClassifyDatagram(datagram) == ice.ProtocolRTP {
			f.packetCount++
		} else if request, err := new(ice.Codec).ParseRequest(datagram); err == nil {
			f.requestCount, f.lastRequest = f.requestCount+1, append([]byte(nil), datagram...)
			if response != nil {
				message := stun.MustBuild(append([]stun.Setter{stun.NewTransactionIDSetter(request.TransactionID)}, response...)...)
				f.loops[0].handleDatagram(message.Raw, f.newAddress, f.now)
			}
		} else if ice.ClassifyDatagram(datagram) == ice.ProtocolSTUN {
			f.responseCount++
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

func (f *consentFixture) buildCheck(agent testAgent, isNominating bool) []byte {
	forwarder := f.listener.getSession().config.Credentials
	forwarder.UsernameFragment, forwarder.Password = forwarder.UsernameFragment+agent.restartSuffix, forwarder.Password+agent.restartSuffix
	if isNominating {
		return new(ice.Codec).AppendRequest(nil, ice.TransactionID{}, agent.fragment, forwarder)
	}
	return new(ice.Codec).AppendProbe(nil, ice.TransactionID{}, agent.fragment, forwarder)
}

func (f *consentFixture) sendCheck(agent testAgent, isNominating bool, origin netip.AddrPort) {
	f.loops[0].handleDatagram(f.buildCheck(agent, isNominating), origin, f.now)
}

// moveToOtherIP keeps the port, by which the fixture delivers datagrams.
func (f *consentFixture) moveToOtherIP() {
	f.newAddress = netip.AddrPortFrom(netip.MustParseAddr("2001:db8::1"), f.newAddress.Port())
}

func TestNewAddressGetsMediaOnlyWithConsent(t *testing.T) {
	success, refusal := offeredAgent.buildSuccess(), []stun.Setter{stun.BindingError, stun.CodeUnauthorized}
	for name, testCase := range map[string]struct {
		// agent sends nominating checks. Without one, RTCP moves the session.
		agent        *testAgent
		response     []stun.Setter
		expectsMedia bool
	}{
		"RTCP, no response":            {nil, nil, false},
		"RTCP, success":                {nil, success, true},
		"check, no response":           {&offeredAgent, nil, false},
		"check, success":               {&offeredAgent, success, true},
		"success after ICE restart":    {&restartedAgent, restartedAgent.buildSuccess(), true},
		"unsigned success":             {&restartedAgent, success[:1], false},
		"other transaction":            {&offeredAgent, append([]stun.Setter{stun.TransactionID}, success...), false},
		"refusal":                      {&offeredAgent, refusal, false},
		"refusal of another ICE agent": {&testAgent{fragment: "restarted"}, refusal, false},
		"refusal after ICE restart":    {&restartedAgent, refusal, false},
		"malformed suffix":             {&testAgent{fragment: "restarted", restartSuffix: "+?"}, refusal, false},
		"TURN server's challenge":      {&restartedAgent, []stun.Setter{stun.BindingError, stun.CodeUnauthorized, stun.NewRealm("example.org"), stun.NewNonce("nonce")}, false},
	} {
		for change, isOtherIP := range map[string]bool{"other port": false, "other IP": true} {
			t.Run(name+", "+change, func(t *testing.T) {
				f := newConsentFixture(t, testCase.response...)
				if isOtherIP {
					f.moveToOtherIP()
				}
				for round := range 6 {
					if f.packetCount = 0; testCase.agent == nil {
						f.sendReport(f.newAddress)
					} else {
						f.sendCheck(*testCase.agent, true, f.newAddress)
					}
					f.advanceTime(600 * time.Millisecond)
					require.Equal(t, testCase.expectsMedia, f.packetCount > 0, "round %d", round)
				}
				require.Positive(t, f.requestCount)
			})
		}
	}
}

func TestAlternatingAddressesGiveNoMediaToTheOneWithoutConsent(t *testing.T) {
	f := newConsentFixture(t)
	for range 20 {
		f.sendReport(f.newAddress)
		f.advanceTime(500 * time.Millisecond)
		f.sendReport(getWireAddress(f.listener.index))
		require.True(t, f.listener.getSession().canSend())
	}
	require.Zero(t, f.packetCount)
}

func TestConsentPrecedesNomination(t *testing.T) {
	f := newConsentFixture(t, offeredAgent.buildSuccess()...)
	f.sendCheck(offeredAgent, false, f.newAddress)
	f.advanceTime(100 * time.Millisecond)
	require.Zero(t, f.packetCount)
	f.sendCheck(offeredAgent, true, f.newAddress)
	require.True(t, f.listener.getSession().canSend())
}

// After its only check, a listening Firefox sends nothing for about 5 s.
func TestConsentRequestIsRepeatedUntilTheTimeout(t *testing.T) {
	f := newConsentFixture(t)
	f.sendCheck(offeredAgent, true, f.newAddress)
	f.advanceTime(consentCheckInterval * 3 / 2)
	require.Equal(t, 2, f.requestCount)
	f.advanceTime(5 * consentTimeout)
	require.Equal(t, int(consentTimeout/consentCheckInterval), f.requestCount)
	require.Zero(t, f.packetCount)
}

// The client then opens a new connection.
func TestCheckGetsNoResponseAfterConsentTimeout(t *testing.T) {
	f := newConsentFixture(t)
	for _, expectedCount := range []int{1, 0} {
		f.responseCount = 0
		f.sendCheck(offeredAgent, true, f.newAddress)
		f.advanceTime(consentTimeout)
		require.Equal(t, expectedCount, f.responseCount)
	}
}

// The ports of the earlier generation continue their checks after an ICE restart.
func TestConsentRequestHasTheCredentialsOfTheSelectedPath(t *testing.T) {
	f := newConsentFixture(t)
	selectedAddress := getWireAddress(f.listener.index)
	f.sendCheck(restartedAgent, true, selectedAddress)
	f.sendCheck(offeredAgent, false, netip.AddrPortFrom(netip.MustParseAddr("2001:db8::1"), selectedAddress.Port()))
	f.sendReport(f.newAddress)
	f.advanceTime(100 * time.Millisecond)
	var request stun.Message
	require.NoError(t, stun.Decode(f.lastRequest, &request))
	require.NoError(t, stun.NewShortTermIntegrity(restartedAgent.password).Check(&request))
	username, _ := request.Get(stun.AttrUsername)
	require.Equal(t, "restarted:"+f.listener.getSession().config.Credentials.UsernameFragment+restartedAgent.restartSuffix, string(username))
}

func TestTURNServerConfirmsOnlyTheAllocationThatSentTheCheck(t *testing.T) {
	f, key := newConsentFixture(t), turn.DeriveAddressKey([]byte("cluster"))
	f.loops[0].config.TURNAddressKey = key
	allocation := netip.AddrPortFrom(f.newAddress.Addr(), getWireAddress(f.addClient().index).Port())
	f.loops[0].handleDatagram(key.AppendTrailer(f.buildCheck(offeredAgent, true), netip.MustParseAddr("198.51.100.7")), allocation, f.now)
	require.Equal(t, allocation, f.listener.getSession().address)
	require.True(t, f.listener.getSession().canSend())
	f.sendReport(f.newAddress)
	require.False(t, f.listener.getSession().canSend())
}

func TestAdoptionSendsWithoutConsentCheckOnlyToTheConsentedAddress(t *testing.T) {
	for _, change := range []string{"none", "other port", "other IP"} {
		t.Run(change, func(t *testing.T) {
			f := newConsentFixture(t)
			switch change {
			case "none":
				f.newAddress = getWireAddress(f.listener.index)
			case "other IP":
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
			require.Equal(t, change == "none", successor.canSend())
			require.Equal(t, config.Adopted.ConsentedAddress, successor.connection.encodeConsentedAddress(), "the next successor")
		})
	}
}

// The outage begins after the client's first check from a new port, and Firefox repeats that check after 1.5 s.
func TestMediaResumesAfterOutageDuringConsentCheck(t *testing.T) {
	f := newConsentFixture(t)
	s := f.listener.getSession()
	f.sendCheck(offeredAgent, true, f.newAddress)
	f.advanceTime(1500 * time.Millisecond)
	f.requestCount, f.responseCount = 0, 0
	f.advanceTime(2 * consentCheckInterval)
	require.Positive(t, f.requestCount, "consent requests after the outage")
	f.sendCheck(offeredAgent, true, f.newAddress)
	f.advanceTime(consentCheckInterval)
	require.Equal(t, 1, f.responseCount, "responses to the repeated check")
	require.Zero(t, f.packetCount)
	s.sendConsentResponse(f.newAddress)
	f.advanceTime(consentCheckInterval)
	require.Positive(t, f.packetCount)
}

func TestRestartWithoutPasswordIsReportedOnce(t *testing.T) {
	for name, testCase := range map[string]struct {
		agent         testAgent
		isNominating  bool
		expectedCount int
	}{
		"no restart":                   {offeredAgent, true, 0},
		"restart with the password":    {restartedAgent, true, 0},
		"restart without it":           {testAgent{fragment: "restarted"}, true, 1},
		"address that is not selected": {testAgent{fragment: "restarted"}, false, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f, failureCount := newConsentFixture(t), 0
			f.listener.getSession().meeting.state.EmitEvent = func(event *clusterpb.Event) {
				if f.handleEvent(event); event.GetConsentFailure() != nil {
					failureCount++
				}
			}
			for range 3 {
				f.sendCheck(testCase.agent, testCase.isNominating, f.newAddress)
				require.Equal(t, testCase.expectedCount, failureCount)
				f.advanceTime(time.Second)
			}
			require.Zero(t, f.packetCount)
		})
	}
}
