package client

import (
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestFenceOmittedForwarderAndDeliverNothingTwice(t *testing.T) {
	h, stale := startConnected(t)
	stale.sendPicture(1, 1, true)
	stale.sendPicture(2, 1, false)
	h.receive(&signaling.ServerMessage{Assignment: buildAssignment(2, 2)})
	h.receive(&signaling.ServerMessage{Assignment: buildAssignment(1, 1)})
	stale.sendPicture(3, 1, true)
	require.Equal(t, []uint32{10, 20}, h.takeSequences())
	require.True(t, h.arrivals[2].Fenced)

	replacement, offer := h.rehome(1, buildAssignment(2, 2), false)
	require.EqualValues(t, 2, offer.TransportID)
	replacement.sendPicture(1, 2, true)
	replacement.sendPicture(2, 2, false)
	replacement.sendPicture(3, 2, false)
	stale.sendPicture(4, 1, false)
	replacement.sendPicture(4, 2, true)
	require.Equal(t, []uint32{40, 41}, h.takeSequences())
}

func TestRejectAnswerFromUnassignedForwarder(t *testing.T) {
	h, _ := startConnected(t)
	h.receive(&signaling.ServerMessage{Assignment: buildAssignment(2, 2), Rehome: &signaling.Rehome{TransportID: 1}})
	request, stale := h.takeMessage(), h.addForwarder(3)
	h.receive(&signaling.ServerMessage{RequestID: request.RequestID, Answer: stale.admit(request.Offer)})
	h.advanceTime(signaling.RehomeTimeout)
	require.Zero(t, stale.checkCount)
	require.EqualValues(t, 3, h.takeMessage().Offer.TransportID)
}

func TestIgnoreRepeatedRehome(t *testing.T) {
	h, _ := startConnected(t)
	h.rehome(1, buildAssignment(2, 2), false)
	h.receive(&signaling.ServerMessage{Rehome: &signaling.Rehome{TransportID: 1}})
	require.Empty(t, h.messages)
}

func TestSwitchAtKeyframeOfFasterSuccessor(t *testing.T) {
	h, old := startConnected(t)
	old.sendPicture(1, 2, true)
	successor, _ := h.rehome(1, buildAssignment(2, 1, 2), true)
	old.sendPicture(2, 2, false)
	h.advanceTime(handoverPollInterval)
	require.Empty(t, h.messages, "the old transport stays until the keyframe")

	successor.sendPicture(3, 1, true)
	old.sendPicture(3, 2, true)
	old.sendPicture(4, 2, false)
	successor.sendPicture(4, 1, false)
	require.Equal(t, []uint32{10, 11, 20, 21, 30, 40}, h.takeSequences())
	h.advanceTime(handoverPollInterval)
	require.Equal(t, &signaling.TransportReference{TransportID: 1, Forwarder: 1}, h.takeMessage().CloseTransport)
}

func TestCloseOldTransportWithoutWaitingForSuspendedTile(t *testing.T) {
	h, old := startConnected(t)
	old.sendPicture(1, 1, true)
	h.rehome(1, buildAssignment(2, 1, 2), true)
	for _, transportID := range []uint16{1, 2} {
		require.Empty(t, h.messages)
		status := signaling.ViewerStatus{TransportID: transportID, Suspended: []signaling.SourceID{teacherCamera}}
		h.receive(&signaling.ServerMessage{ViewerStatus: &status})
		h.advanceTime(handoverPollInterval)
	}
	require.EqualValues(t, 1, h.takeMessage().CloseTransport.TransportID)
}

func TestSwitchToSlowerSuccessorAfterEqualPicture(t *testing.T) {
	h, old := startConnected(t)
	successor, _ := h.rehome(1, buildAssignment(2, 1, 2), true)
	old.sendPicture(1, 2, true)
	successor.sendPicture(1, 2, true)
	old.sendPicture(2, 2, false)
	require.Equal(t, []uint32{10, 11}, h.takeSequences())
	successor.sendPicture(2, 2, false)
	require.Equal(t, []uint32{20, 21}, h.takeSequences())
	require.Empty(t, takeRTCP[*rtcp.PictureLossIndication](successor))
}

func TestWaitForKeyframeIfSlowerSuccessorHasAnotherLayer(t *testing.T) {
	h, old := startConnected(t)
	successor, _ := h.rehome(1, buildAssignment(2, 1, 2), true)
	for number := uint32(1); number <= 4; number++ {
		old.sendPicture(number, 1, number%2 == 1)
		successor.sendPicture(number, 2, number%2 == 1)
	}
	require.Equal(t, []uint32{10, 20, 30, 31, 40, 41}, h.takeSequences())
	require.Len(t, takeRTCP[*rtcp.PictureLossIndication](successor), 1)
}

func TestReportSilenceUntilTransportIsReplaced(t *testing.T) {
	h, forwarder := startConnected(t)
	forwarder.sendPicture(1, 1, true)
	forwarder.isSilent = true
	h.advanceTime(signaling.MediaSilenceTimeout + signaling.SilenceReportTimeout + testRoundTripTime)
	require.Equal(t, &signaling.TransportReference{TransportID: 1, Forwarder: 1}, h.takeMessage().ReportSilence)
	for range 2 {
		h.advanceTime(signaling.SilenceReportInterval)
		require.NotNil(t, h.takeMessage().ReportSilence)
	}
	h.advanceTime(signaling.PathFailureTimeout - 2*signaling.SilenceReportInterval)
	require.Len(t, h.messages, 2)
	require.EqualValues(t, 2, h.messages[0].Offer.TransportID)
	require.NotNil(t, h.messages[1].CloseTransport)
}

func TestAnswerUplinkTimeoutAndReplaceFailedTransport(t *testing.T) {
	h, _ := startConnected(t)
	h.receive(&signaling.ServerMessage{UplinkTimeout: &signaling.UplinkTimeout{TransportID: 2, HasFailed: true}})
	require.Empty(t, h.messages, "the timeout names another transport")
	h.receive(&signaling.ServerMessage{UplinkTimeout: &signaling.UplinkTimeout{TransportID: 1}})
	require.Equal(t, &signaling.TransportReference{TransportID: 1, Forwarder: 1}, h.takeMessage().ReportSilence)
	h.receive(&signaling.ServerMessage{UplinkTimeout: &signaling.UplinkTimeout{TransportID: 1, HasFailed: true}})
	require.Len(t, h.messages, 3)
	require.EqualValues(t, 2, h.messages[1].Offer.TransportID)
	require.NotNil(t, h.messages[2].CloseTransport)
}

func TestCheckPathAfterSilenceIfLastDatagramWasNotMedia(t *testing.T) {
	h, forwarder := startConnected(t)
	forwarder.sendPicture(1, 1, true)
	h.advanceTime(10 * time.Millisecond)
	forwarder.sendRTCP(&rtcp.ReceiverReport{})
	forwarder.isSilent = true
	h.advanceTime(signaling.MediaSilenceTimeout + signaling.SilenceReportTimeout + testRoundTripTime)
	require.NotNil(t, h.takeMessage().ReportSilence)
}

func TestSendOnlyKeepalivesWhileIdle(t *testing.T) {
	h, forwarder := startConnected(t)
	forwarder.sendPicture(1, 1, true)
	h.advanceTime(time.Second)
	forwarder.checkCount = 0
	h.advanceTime(10 * keepaliveInterval)
	require.Equal(t, 10, forwarder.checkCount)
	require.NotNil(t, h.takeMessage().Quality)
	require.Empty(t, h.messages)
	h.engine.HandleAddressChange(h.now)
	require.Equal(t, 11, forwarder.checkCount)
	require.Equal(t, []DisconnectedEvent{{Cause: errAddressChanged}}, filterEvents[DisconnectedEvent](h.events))
}

func TestRepeatFinalFlightWhenForwarderRepeatsItsFlight(t *testing.T) {
	_, forwarder := startConnected(t)
	const handshakeContentType = 22
	forwarder.dtlsCount = 0
	forwarder.sendDatagram([]byte{handshakeContentType, 0xfe, 0xfd})
	forwarder.sendDatagram([]byte{dtlsAlertContentType, 0xfe, 0xfd})
	require.Equal(t, 1, forwarder.dtlsCount)
}

func TestReportSilenceToEachGatewayThatHoldsTheResume(t *testing.T) {
	h, forwarder := startConnected(t)
	forwarder.isSilent = true
	h.engine.HandleConnectionClosed(h.now, h.connection, ErrNoAnswer)
	h.advanceTime(time.Millisecond)
	require.True(t, h.takeMessage().Join.Resume)
	h.advanceTime(signaling.SilenceReportTimeout + testRoundTripTime)
	require.Equal(t, &signaling.TransportReference{TransportID: 1, Forwarder: 1}, h.takeMessage().ReportSilence)

	h.engine.HandleConnectionClosed(h.now, h.connection, ErrNoAnswer)
	h.advanceTime(2 * signaling.MinReconnectionDelay)
	resume := h.takeMessage()
	require.EqualValues(t, 1, resume.Join.SilentForwarder)
	h.receive(buildJoined(resume))
	h.advanceTime(time.Millisecond)
	require.NotNil(t, h.takeMessage().ReportSilence, "an owner ignores a report before its answer")
}

func TestResumeNamesHighestAssignmentEpoch(t *testing.T) {
	h, _ := startConnected(t)
	const highestEpoch = 1000
	for _, epoch := range []uint64{highestEpoch, highestEpoch - 1} {
		h.receive(&signaling.ServerMessage{Assignment: &signaling.Assignment{Epoch: epoch, Forwarders: []signaling.Forwarder{{Incarnation: 1}}}})
	}
	h.engine.HandleConnectionClosed(h.now, h.connection, ErrNoAnswer)
	h.advanceTime(time.Millisecond)
	require.EqualValues(t, highestEpoch, h.takeMessage().Join.AssignmentEpoch)
}

func TestLeaveAZoneAfterTwoOfItsNodesAreSilent(t *testing.T) {
	for _, isForwarderSilent := range []bool{true, false} {
		h, forwarder := startConnected(t)
		h.engine.HandleAddressChange(h.now)
		h.advanceTime(time.Millisecond)
		joined := buildJoined(h.takeMessage())
		joined.Assignment.Forwarders[0].Zone = "north"
		joined.Assignment.Epoch++
		announced := joined.Joined
		for _, name := range []string{"a", "b", "c", "d", "e", "f", "g"} {
			announced.GatewayURLs, announced.GatewayZones = append(announced.GatewayURLs, "https://"+name), append(announced.GatewayZones, "north")
		}
		announced.GatewayURLs, announced.GatewayZones = append(announced.GatewayURLs, "https://south"), append(announced.GatewayZones, "south")
		h.receive(joined)
		forwarder.sendPicture(1, 1, true)
		forwarder.isSilent, h.isGatewaySilent, h.openedURLs = isForwarderSilent, true, nil
		h.advanceTime(signaling.HeartbeatTimeout)
		if !isForwarderSilent {
			h.advanceTime(signaling.FirstMessageTimeout + 2*signaling.MinReconnectionDelay)
		}
		require.Contains(t, h.openedURLs, "https://south")
	}
}

func TestReportNoSilenceIfOnlyTheGatewayIsLost(t *testing.T) {
	h, _ := startConnected(t)
	h.engine.HandleConnectionClosed(h.now, h.connection, ErrNoAnswer)
	h.advanceTime(2 * signaling.SilenceReportTimeout)
	require.Len(t, h.messages, 1)
}
