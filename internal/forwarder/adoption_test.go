package forwarder

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/transport/ice"
)

func (c *testClient) waitForAssociation() (association *clusterpb.Association) {
	waitUntil(c.t, "the forwarder reports the association", func() bool {
		association = c.forwarder.findLastEvent(func(event *clusterpb.Event) bool {
			return event.GetTransportState().GetTransport().GetMemberIndex() == c.key.MemberIndex
		}).GetTransportState().GetAssociation()
		return association != nil
	})
	return association
}

func makeAdoptedPayloadTypes(transportID uint32) map[uint32]uint32 {
	return map[uint32]uint32{vp9Type: 3 * transportID, rtxType: 3*transportID + 1, opusType: 3*transportID + 2}
}

// admitAdoption makes f a committed successor of c's transport. The client does not know it yet.
func (c *testClient) admitAdoption(f *testForwarder, tiles ...*clusterpb.Tile) (*clusterpb.TransportKey, *clusterpb.Admitted) {
	association := proto.CloneOf(c.waitForAssociation())
	key := &clusterpb.TransportKey{MemberIndex: c.key.MemberIndex, TransportId: c.key.TransportId + 1}
	association.UplinkPayloadTypes = makeAdoptedPayloadTypes(key.TransportId)
	admitted := f.executeAdmit(&clusterpb.Admit{Transport: key, Tiles: tiles, Parameters: association.Parameters, IsAdoptable: true, Adopted: association}).GetAdmitted()
	require.NotNil(c.t, admitted)
	require.Nil(c.t, f.executeCommit(key).GetRefusal())
	return key, admitted
}

func (c *testClient) moveByAdoption(f *testForwarder, tiles ...*clusterpb.Tile) {
	key, admitted := c.admitAdoption(f, tiles...)
	c.update(func() {
		c.forwarder, c.key, c.remote = f, key, netip.MustParseAddrPort(admitted.Candidates[0].Address)
		c.payloadTypes = makeAdoptedPayloadTypes(key.TransportId)
		c.remoteICE = ice.Credentials{UsernameFragment: admitted.IceUfrag, Password: admitted.IcePassword}
		c.sendDatagram(new(ice.Codec).AppendRequest(nil, ice.TransactionID{2}, "client", c.remoteICE))
	})
}

// countSealedPackets returns the received SRTP and SRTCP packets whose SSRCs count from ssrcBase.
func (c *testClient) countSealedPackets(ssrcBase uint32) (rtpCount, rtcpCount int) {
	c.update(func() {
		for _, packet := range c.received {
			if packet.SSRC>>16 == ssrcBase>>16 {
				rtpCount++
			}
		}
		for _, nonce := range c.rtcpNonces {
			if nonce[0]>>16 == ssrcBase>>16 {
				rtcpCount++
			}
		}
	})
	return rtpCount, rtcpCount
}

// startIsolatedForwarder returns a forwarder that considers itself the meeting's only one, and has a speaking publisher with index 1.
func startIsolatedForwarder(t *testing.T, incarnation uint64) *testForwarder {
	f := startTestForwarder(t, incarnation, 1, 0)
	syncAll([]*testForwarder{f})
	speaker := joinPublisher(f, 1, 1)
	speaker.update(func() { speaker.isSpeaking = true })
	syncAll([]*testForwarder{f}, speaker)
	return f
}

// The client fails the test at any SRTP or SRTCP packet whose SSRC and index it has seen before.
func TestNoNonceRepeatsWhenReplacedForwardersResume(t *testing.T) {
	tile := makeTile(0, 1, 2)
	forwarders := []*testForwarder{startIsolatedForwarder(t, 1), startIsolatedForwarder(t, 2), startIsolatedForwarder(t, 3)}
	ssrcBases := []uint32{0, signaling.GetAdoptedSSRCBase(2), signaling.GetAdoptedSSRCBase(3)}
	viewer := joinPublisher(forwarders[0], 2, 1)
	viewer.subscribe(tile)
	waitForMorePackets := func(ssrcBase uint32) {
		initialRTPCount, initialRTCPCount := viewer.countSealedPackets(ssrcBase)
		waitUntil(t, "more SRTP and SRTCP packets arrive", func() bool {
			rtpCount, rtcpCount := viewer.countSealedPackets(ssrcBase)
			return rtpCount > initialRTPCount+20 && rtcpCount > initialRTCPCount
		})
	}
	waitForMorePackets(0)

	// A deposed owner gives the same key and transport ID to a forwarder that the client never checks.
	rival := startIsolatedForwarder(t, 4)
	_, rivalAdmission := viewer.admitAdoption(rival, tile)
	addresses := []netip.AddrPort{viewer.remote}
	for index, successor := range forwarders[1:] {
		forwarders[index].isUnleased.Store(true)
		viewer.moveByAdoption(successor, tile)
		addresses = append(addresses, viewer.remote)
		waitForMorePackets(ssrcBases[index+1])
	}
	viewer.update(func() {
		current := viewer.remote
		viewer.remote = netip.MustParseAddrPort(rivalAdmission.Candidates[0].Address)
		viewer.sendDatagram(new(ice.Codec).AppendRequest(nil, ice.TransactionID{3}, "client", ice.Credentials{UsernameFragment: rivalAdmission.IceUfrag, Password: viewer.remoteICE.Password}))
		viewer.sendMedia()
		viewer.remote = current
	})

	// The replaced forwarders resume as if their clocks had stood still, so that no lease stops them.
	for _, f := range forwarders {
		f.isUnleased.Store(false)
	}
	payloadTypes := []map[uint32]uint32{nil, makeAdoptedPayloadTypes(2), makeAdoptedPayloadTypes(3)}
	for index, ssrcBase := range ssrcBases {
		// Uplink packets make a forwarder send RTCP.
		viewer.update(func() { viewer.remote, viewer.payloadTypes = addresses[index], payloadTypes[index] })
		waitForMorePackets(ssrcBase)
	}
	require.Nil(t, rival.findLastEvent(func(event *clusterpb.Event) bool {
		return event.GetTransportState().GetTransport().GetMemberIndex() == viewer.key.MemberIndex
	}), "the rival installs no key")
}

func TestAdoptedPublisherContinuesAfterManyRollovers(t *testing.T) {
	first, second := startTestForwarder(t, 1, 1, 0), startTestForwarder(t, 2, 1, 0)
	syncAll([]*testForwarder{first})
	syncAll([]*testForwarder{second})
	publisher := joinClient(first, 1, 1)
	publisher.update(func() { publisher.indexes[videoSSRC], publisher.isPublishing = 100<<16|65000, true })
	viewer := joinClient(second, 2, 1, makeTile(0, 1, 2))
	time.Sleep(2 * pictureInterval)

	publisher.moveByAdoption(second)
	syncAll([]*testForwarder{second}, publisher)
	waitUntil(t, "the adopted publisher's video arrives", func() bool { return len(viewer.getPackets(mainSSRC)) > 20 })
	require.EqualValues(t, 2, signaling.Position(viewer.getPackets(mainSSRC)[0].Position).GetTransportID())
}

func TestRefuseAdoptionWithTruncatedKeys(t *testing.T) {
	f := startTestForwarder(t, 1, 1, 0)
	syncAll([]*testForwarder{f})
	association := joinClient(f, 1, 1).waitForAssociation()
	key := &clusterpb.TransportKey{MemberIndex: 1, TransportId: 2}
	refusal := f.executeAdmit(&clusterpb.Admit{Transport: key, Parameters: association.Parameters, Adopted: &clusterpb.Association{Keys: association.Keys[1:]}}).GetRefusal()
	require.Equal(t, "adopted.keys has 55 bytes and transport_id is 2; expected 56 and at least 1", refusal.GetMessage())
}

func TestOfferReplacesAdoptionThatItsClientNeverHeardOf(t *testing.T) {
	first, second := startTestForwarder(t, 1, 1, 0), startTestForwarder(t, 2, 1, 0)
	syncAll([]*testForwarder{first, second})
	key, _ := joinClient(first, 1, 1).admitAdoption(second)
	joinClient(second, key.MemberIndex, key.TransportId)
}
