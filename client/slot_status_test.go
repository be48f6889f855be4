package client

import (
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestSlotStatusAppliesInFullOnlyWithoutAGateway(t *testing.T) {
	h, forwarder := startConnected(t)
	require.Equal(t, signaling.LayerCount, h.engine.GetEncoderTarget(h.now, signaling.SourceCamera).DemandedLayerCount)
	sendStatus := func() {
		status := signaling.SlotStatus{SourceID: teacherCamera, IsSuspended: true, CameraLayerCount: 2}
		forwarder.sendRTCP(&rtcp.SenderReport{SSRC: signaling.GetVideoSlotSSRC(1), OctetCount: status.Encode()})
		h.advanceTime(statisticsDelay)
	}
	h.receive(&signaling.ServerMessage{ViewerStatus: &signaling.ViewerStatus{TransportID: 1}})
	h.events = nil
	sendStatus()
	require.Empty(t, h.events)

	h.isGatewaySilent = true
	h.engine.HandleConnectionClosed(h.now, h.connection, ErrNoAnswer)
	h.advanceTime(time.Millisecond)
	resume := h.takeMessage()
	sendStatus()
	require.Equal(t, []ViewerStatusEvent{{&signaling.ViewerStatus{TransportID: 1, Suspended: []signaling.SourceID{teacherCamera}}}}, filterEvents[ViewerStatusEvent](h.events))
	require.Equal(t, 2, h.engine.GetEncoderTarget(h.now, signaling.SourceCamera).DemandedLayerCount)
	h.messages = nil
	h.receive(buildJoined(resume))
	require.Equal(t, []signaling.Tile{{Slot: 1, SourceID: teacherCamera, MaxLayer: 2}}, h.messages[0].Subscribe.Tiles, "the source keeps the forwarder's slot")
}

func TestUnreportedSourceKeepsItsSlotUnlessAnotherIsReportedThere(t *testing.T) {
	slots := slotMap{tiles: []signaling.Tile{{Slot: 3, SourceID: 5}, {Slot: 2, SourceID: 9}, {Slot: 1, SourceID: 13}}, reportedSlots: map[signaling.SourceID]uint8{5: 2}}
	slots.assignSlots([]Subscription{{SourceID: 5}, {SourceID: 9}, {SourceID: 13}})
	require.Equal(t, []signaling.Tile{{Slot: 2, SourceID: 5}, {Slot: 0, SourceID: 9}, {Slot: 1, SourceID: 13}}, slots.tiles)
}

func TestJoinedClientLearnsOfASuspensionThatItsGatewayDoesNotReport(t *testing.T) {
	h, forwarder := startConnected(t)
	for range 2 {
		status := signaling.SlotStatus{SourceID: teacherCamera, IsSuspended: true, CameraLayerCount: 2}
		forwarder.sendRTCP(&rtcp.SenderReport{SSRC: signaling.GetVideoSlotSSRC(1), OctetCount: status.Encode()})
		h.advanceTime(statisticsDelay)
	}
	require.Equal(t, []ViewerStatusEvent{{&signaling.ViewerStatus{TransportID: 1, Suspended: []signaling.SourceID{teacherCamera}}}}, filterEvents[ViewerStatusEvent](h.events))
	require.Equal(t, signaling.LayerCount, h.engine.GetEncoderTarget(h.now, signaling.SourceCamera).DemandedLayerCount)
	require.Zero(t, h.engine.GetTiles()[0].Slot)
}
