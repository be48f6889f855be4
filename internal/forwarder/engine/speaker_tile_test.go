package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/rtcppacket"
	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
)

func TestTileFollowsTheSpeakerOnlyWithoutAnOwner(t *testing.T) {
	m := newWireMeeting(t, 1)
	var cameras, microphones []*wireSource
	for range 3 {
		client := m.addClient()
		cameras, microphones = append(cameras, client.addSource(signaling.SourceCamera, 1)), append(microphones, client.addSource(signaling.SourceMicrophone, 1))
		client.connectTo(0)
	}
	viewer := m.addViewer(1, 0)
	session := viewer.getSession()
	tiles := []*clusterpb.Tile{{Slot: 1, SourceId: cameras[0].id, FollowsSpeaker: true}, {Slot: 0, SourceId: cameras[1].id}}
	session.viewing.setTiles(tiles)
	var sourceIDs [2]uint32
	viewer.dropsPacket = func(header rtpheader.Header) bool {
		for index := range sourceIDs {
			if header.SSRC == signaling.GetVideoSlotSSRC(index) && header.SourceID != 0 {
				sourceIDs[1-index] = header.SourceID
			}
		}
		return false
	}
	letSpeak := func(speakerIndex int, hasOwner bool) [2]uint32 {
		for index, microphone := range microphones {
			microphone.isPaused = index != speakerIndex
		}
		session.meeting.state.HasOwner = func() bool { return hasOwner }
		m.advanceTime(5 * time.Second)
		return sourceIDs
	}
	getSelectedID := func(index int) uint32 { return cameras[index].id | uint32(signaling.SourceSelectedCamera) }
	require.Equal(t, [2]uint32{cameras[0].id, cameras[1].id}, letSpeak(2, true))
	require.Equal(t, [2]uint32{getSelectedID(2), cameras[1].id}, letSpeak(2, false))
	require.Equal(t, [2]uint32{getSelectedID(1), cameras[0].id}, letSpeak(1, false))
	require.Equal(t, [2]uint32{getSelectedID(0), cameras[1].id}, letSpeak(0, false))
	require.Equal(t, [2]uint32{getSelectedID(0), cameras[1].id}, letSpeak(2, true), "the client has not resumed yet")
	session.viewing.setTiles(tiles)
	require.Equal(t, [2]uint32{cameras[0].id, cameras[1].id}, letSpeak(2, true))
}

func TestOtherTilesAreTheCandidatesWithoutTheSpeaker(t *testing.T) {
	requested := []*clusterpb.Tile{{SourceId: 5}, {SourceId: 13}}
	for _, c := range []struct {
		speakerTile *clusterpb.Tile
		selectedID  uint32
		expectedIDs []uint32
	}{
		{&clusterpb.Tile{SourceId: 9, SpareIndex: 1, SurplusSourceId: 13}, 9, []uint32{5, 13}},
		{&clusterpb.Tile{SourceId: 9, SpareIndex: 1, SurplusSourceId: 13}, 5, []uint32{9, 13}},
		{&clusterpb.Tile{SourceId: 9, SpareIndex: 1, SurplusSourceId: 13}, 21, []uint32{5, 9}},
		{&clusterpb.Tile{SourceId: 21, SpareSourceId: 17, SpareIndex: 2}, 5, []uint32{13, 17}},
		{&clusterpb.Tile{SourceId: 21, SpareSourceId: 17, SpareIndex: 2}, 17, []uint32{5, 13}},
		// A client may name a source twice, and an index or a surplus that does not exist.
		{&clusterpb.Tile{SourceId: 21, SpareSourceId: 13, SpareIndex: 200, SurplusSourceId: 1}, 5, []uint32{13, 21}},
		{&clusterpb.Tile{SourceId: 21, SpareSourceId: 13, SpareIndex: 200, SurplusSourceId: 1}, 25, []uint32{5, 13}},
	} {
		var sourceIDs []uint32
		for _, tile := range selectOtherTiles(c.speakerTile, requested, c.selectedID) {
			sourceIDs = append(sourceIDs, tile.SourceId)
		}
		require.Equal(t, c.expectedIDs, sourceIDs, "%v with selectedID %d", c.speakerTile, c.selectedID)
	}
}

// A client takes a selected packet after an unselected one for a new selection.
func TestRetransmissionKeepsTheSourceIDOfItsFirstTransmission(t *testing.T) {
	m := newWireMeeting(t, 1)
	previous, speaker := m.addPublisher(signaling.SourceCamera, 1), m.addClient()
	camera := speaker.addSource(signaling.SourceCamera, 1)
	speaker.addSource(signaling.SourceMicrophone, 1)
	speaker.connectTo(0)
	viewer := m.addViewer(0, 0)
	session := viewer.getSession()
	session.viewing.setTiles([]*clusterpb.Tile{{SourceId: previous.id, FollowsSpeaker: true}})
	session.meeting.state.HasOwner = func() bool { return false }
	var newest, repair rtpheader.Header
	viewer.dropsPacket = func(header rtpheader.Header) bool {
		if header.PayloadType == wireVP9Type {
			newest = header
		} else if header.PayloadType == wireRTXType && header.SourceID != 0 {
			repair = header
		}
		return false
	}
	m.advanceTime(3 * time.Second)
	lost := newest
	require.Equal(t, camera.id|uint32(signaling.SourceSelectedCamera), lost.SourceID)

	session.meeting.state.HasOwner = nil
	session.viewing.setTiles([]*clusterpb.Tile{{SourceId: camera.id, FollowsSpeaker: true}})
	viewer.sendRTCP(rtcppacket.AppendNACK(nil, 1, lost.SSRC, []uint32{uint32(lost.SequenceNumber)}))
	m.advanceTime(100 * time.Millisecond)
	require.Equal(t, camera.id, newest.SourceID)
	require.Equal(t, lost.Position, repair.Position)
	require.Equal(t, lost.SourceID, repair.SourceID)
}
