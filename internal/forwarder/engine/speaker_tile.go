package engine

import (
	"cmp"
	"slices"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
)

// Clients learn of the speaker, and subscribe to it, through a gateway. While a meeting has
// no owner, the forwarder selects the speaker's camera for each tile with FollowsSpeaker.

// followSpeaker keeps the last selection if the speaker is the viewer or has no camera. The next subscription ends it.
func (v *viewing) followSpeaker() {
	memberIndex := signaling.SourceID(v.room.speakers.Dominant).GetMemberIndex()
	camera := v.session.meeting.sources[uint32(signaling.MakeSourceID(memberIndex, signaling.SourceCamera))]
	tileIndex := slices.IndexFunc(v.requestedTiles, (*clusterpb.Tile).GetFollowsSpeaker)
	if tileIndex < 0 || memberIndex == v.session.config.Key.MemberIndex || camera == nil || len(camera.streams) == 0 {
		return
	}
	if shownID := cmp.Or(v.selectedCameraID, v.requestedTiles[tileIndex].SourceId); shownID != camera.id {
		v.selectedCameraID = camera.id
		v.applySubscriptions()
		v.session.slotStatus.announceChange()
	}
}

// listTiles returns the requested tiles with the selected camera. It uses only the requested slots, and adds only a base layer, so the admitted cost holds.
func (v *viewing) listTiles() []*clusterpb.Tile {
	if v.selectedCameraID == 0 {
		return v.requestedTiles
	}
	speakerIndex := slices.IndexFunc(v.requestedTiles, (*clusterpb.Tile).GetFollowsSpeaker)
	speakerTile, requested := v.requestedTiles[speakerIndex], slices.Delete(slices.Clone(v.requestedTiles), speakerIndex, speakerIndex+1)
	tiles := selectOtherTiles(speakerTile, requested, v.selectedCameraID)
	v.assignSlots(tiles, requested)
	return slices.Insert(tiles, speakerIndex, &clusterpb.Tile{Slot: speakerTile.Slot, SourceId: v.selectedCameraID, MaxLayer: speakerTile.MaxLayer})
}

// selectOtherTiles applies signaling.SpareTile. It returns as many tiles as requested has, without their slots.
func selectOtherTiles(speakerTile *clusterpb.Tile, requested []*clusterpb.Tile, selectedID uint32) (tiles []*clusterpb.Tile) {
	for _, tile := range requested {
		tiles = append(tiles, &clusterpb.Tile{SourceId: tile.SourceId, MaxLayer: tile.MaxLayer})
	}
	findTile := func(sourceID uint32) int {
		return slices.IndexFunc(tiles, func(tile *clusterpb.Tile) bool { return tile.SourceId == sourceID })
	}
	spareID := speakerTile.SpareSourceId
	if spareID == 0 || findTile(spareID) >= 0 {
		spareID = speakerTile.SourceId
	}
	tiles = slices.Insert(tiles, int(min(speakerTile.SpareIndex, uint32(len(tiles)))), &clusterpb.Tile{SourceId: spareID})
	omittedIDs := []uint32{selectedID, speakerTile.SurplusSourceId, spareID}
	omittedIndex := findTile(omittedIDs[slices.IndexFunc(omittedIDs, func(sourceID uint32) bool { return findTile(sourceID) >= 0 })])
	return slices.Delete(tiles, omittedIndex, omittedIndex+1)
}

// assignSlots distributes the slots of requested. A source keeps its current one, because a change costs a keyframe.
func (v *viewing) assignSlots(tiles, requested []*clusterpb.Tile) {
	var freeSlots []uint32
	unassigned := slices.Clone(tiles)
	for _, tile := range requested {
		source := v.session.slots[tile.Slot].source
		if index := slices.IndexFunc(unassigned, func(other *clusterpb.Tile) bool { return source != nil && other.SourceId == source.id }); index >= 0 {
			unassigned[index].Slot = tile.Slot
			unassigned = slices.Delete(unassigned, index, index+1)
		} else {
			freeSlots = append(freeSlots, tile.Slot)
		}
	}
	for index, tile := range unassigned {
		tile.Slot = freeSlots[index]
	}
}
