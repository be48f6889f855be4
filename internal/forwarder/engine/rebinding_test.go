package engine

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/media/rtcppacket"
	"github.com/galewood-learning/galemeet/internal/transport/ice"
	"github.com/galewood-learning/galemeet/internal/transport/srtp"
	"github.com/galewood-learning/galemeet/internal/turn"
)

func TestAuthenticFeedbackFromNewAddressMovesSessionAndRepeatsVideo(t *testing.T) {
	s := newSimulation(1, 1, 2)
	s.warmUp()
	viewer := s.viewers[0]
	oldAddress, newAddress := viewer.session.address, netip.MustParseAddrPort("192.0.2.7:0")
	sendReport := func(sealer *srtp.Context, index uint32) {
		s.loop.handleDatagram(sealer.SealRTCP(rtcppacket.AppendReceiverReport(nil, 7, 0, 0, 0, 0, 0), index), newAddress, s.getTime())
	}
	sendReport(srtp.NewContext(srtp.ParseMasterKey([]byte("the key of some other client"))), viewer.rtcpIndex+1)
	sendReport(s.feedbackSealer, viewer.rtcpIndex)
	require.Equal(t, oldAddress, viewer.session.address, "a forged or replayed packet moves nothing")

	sendReport(s.feedbackSealer, viewer.rtcpIndex+1)
	require.Equal(t, newAddress, viewer.session.address)
	require.EqualValues(t, 1, viewer.session.connection.addressChangeCount)
	for _, slot := range viewer.session.viewing.tileSlots {
		require.Contains(t, viewer.session.retransmissions, retransmission{slot, uint16(slot.cursor.GetSentCount() - 1)})
	}
}

func TestChangeToTURNServerAfterPathFailureRepeatsUnacknowledgedVideo(t *testing.T) {
	for name, hasFailed := range map[string]bool{"working path": false, "failed path": true} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(1, 1, 2)
			s.warmUp()
			session := s.viewers[0].session
			session.config.Credentials = ice.GenerateCredentials()
			s.loop.sessions.byFragment[session.config.Credentials.UsernameFragment] = session
			if hasFailed {
				// The forwarder then rejects the viewer's feedback.
				s.feedbackSealer = srtp.NewContext(srtp.ParseMasterKey([]byte("the key of some other client")))
			}
			s.runTicks(int(time.Second / tickDuration))
			key := turn.DeriveAddressKey([]byte("cluster"))
			s.loop.config.TURNAddressKey = key
			check := new(ice.Codec).AppendRequest(nil, ice.TransactionID{}, "client", session.config.Credentials)
			s.loop.handleDatagram(key.AppendTrailer(check, netip.MustParseAddr("198.51.100.7")), netip.MustParseAddrPort("192.0.2.7:0"), s.getTime())
			require.Equal(t, hasFailed, len(session.retransmissions) > 0)
			require.False(t, session.bandwidth.controller.IsFeedbackOverdue(s.loop.now))
		})
	}
}

func TestAnnouncementOfAddressChangeIsRepeated(t *testing.T) {
	s := newSimulation(1, 1, 0)
	s.warmUp()
	session := s.viewers[0].session
	session.slots[0].source.streams[0].clockMapping.NTPTime = 1
	countReports := func(duration time.Duration) int {
		firstIndex := session.rtcp.nextIndex
		s.runTicks(int(duration / tickDuration))
		return int(session.rtcp.nextIndex - firstIndex)
	}
	session.connection.selectAddress(netip.MustParseAddrPort("192.0.2.7:0"))
	require.InDelta(t, 6, countReports(500*time.Millisecond), 3)
	require.InDelta(t, 5, countReports(2*time.Second), 3)
	require.LessOrEqual(t, countReports(2*senderReportInterval), 2)
}
