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
	}
}

// listTiles returns the requested tiles with the selected camera. If that has a tile of its own, the two exchange their sources.
func (v *viewing) listTiles() []*clusterpb.Tile {
	if v.selectedCameraID == 0 {
		return v.requestedTiles
	}
	speakerTile := v.requestedTiles[slices.IndexFunc(v.requestedTiles, (*clusterpb.Tile).GetFollowsSpeaker)]
	tiles := make([]*clusterpb.Tile, len(v.requestedTiles))
	for index, tile := range v.requestedTiles {
		if tiles[index] = (&clusterpb.Tile{Slot: tile.Slot, SourceId: tile.SourceId, MaxLayer: tile.MaxLayer}); tile == speakerTile {
			tiles[index].SourceId = v.selectedCameraID
		} else if tile.SourceId == v.selectedCameraID {
			tiles[index].SourceId = speakerTile.SourceId
		}
	}
	return tiles
}
