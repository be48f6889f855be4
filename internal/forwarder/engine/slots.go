package engine

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/congestion"
	"github.com/galewood-learning/galemeet/internal/media/keyframe"
	"github.com/galewood-learning/galemeet/internal/media/packetlog"
	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
)

// positionLifetime is how long a viewer's position in a source that it no longer
// receives is kept. After it, no keyframe before the position is recent enough for a replay.
const positionLifetime = 5 * time.Second

// slot is one downlink RTP stream of a session.
type slot struct {
	session *session
	// source is nil in an unused slot. Otherwise the slot is source.subscribers[subscriberIndex].
	source   *source
	index    uint8
	maxLayer int8
	ssrc     uint32
	// rtxIndex is the next SRTP index of the slot's RTX stream.
	rtxIndex        uint64
	octetCount      uint32
	subscriberIndex int32
	cursor          packetlog.Cursor
}

// viewing holds what a session asks for.
type viewing struct {
	session *session
	// requestedTiles is the client's last list. It takes effect while the session isWatching.
	requestedTiles []*clusterpb.Tile
	// selectedCameraID is set by followSpeaker, and otherwise zero.
	selectedCameraID uint32
	// tileSlots holds the subscribed video slots, highest priority first.
	tileSlots    []*slot
	hasScreen    bool
	screenWindow congestion.TransferWindow
	positions    []sourcePosition
	// admissionTime is when the member's first transport was committed, or when it entered its room. Nothing earlier is
	// replayed, except a screen's current picture. It starts as zero on later transports, whose successionTime or whose publishers' transports are newer.
	admissionTime time.Duration
	room          *room
	newcomer      newcomerWait
}

type sourcePosition struct {
	sourceID   uint32
	position   rtpheader.Position
	expiryTime time.Duration
}

func (v *viewing) createSlots(videoCount, audioCount int) {
	s := v.session
	s.slots, s.videoSlotCount = make([]slot, videoCount+audioCount), videoCount
	for index := range s.slots {
		s.slots[index] = slot{session: s, index: uint8(index), ssrc: s.getSSRCBase() + signaling.GetVideoSlotSSRC(index)}
		if index >= videoCount {
			s.slots[index].ssrc = s.getSSRCBase() + signaling.GetAudioSlotSSRC(index-videoCount)
		} else {
			s.slots[index].cursor.SetTargetLayer(packetlog.NoLayer)
		}
	}
}

func (v *viewing) findVideoSlot(ssrc uint32) *slot {
	s := v.session
	for index := range s.videoSlotCount {
		if s.slots[index].ssrc == ssrc {
			return &s.slots[index]
		}
	}
	return nil
}

func (v *viewing) setTiles(tiles []*clusterpb.Tile) {
	v.requestedTiles, v.selectedCameraID = tiles, 0
	v.applySubscriptions()
}

// applySubscriptions binds the slots to the requested tiles and the loudest sources, or releases them all.
func (v *viewing) applySubscriptions() {
	s := v.session
	var tiles []*clusterpb.Tile
	if s.isWatching() {
		tiles = v.listTiles()
	} else {
		s.loop.governor.RemoveClaim(&s.bandwidth.claim)
	}
	if len(s.meeting.state.Rooms) > 0 {
		tiles = slices.DeleteFunc(slices.Clone(tiles), func(tile *clusterpb.Tile) bool {
			return s.meeting.ensureRoom(signaling.SourceID(tile.SourceId).GetMemberIndex()) != v.room
		})
	}
	// Sources are released first, so that one that changes its slot resumes after its last position.
	for index := range s.videoSlotCount {
		slot := &s.slots[index]
		isKept := func(tile *clusterpb.Tile) bool { return int(tile.Slot) == index && tile.SourceId == slot.source.id }
		if slot.source != nil && !slices.ContainsFunc(tiles, isKept) {
			slot.releaseSource()
		}
	}
	v.tileSlots, v.hasScreen, s.mainSlot = v.tileSlots[:0], false, nil
	for _, tile := range tiles {
		slot := &s.slots[tile.Slot]
		if slot.source == nil {
			slot.bindSource(s.meeting.ensureSource(tile.SourceId))
		}
		slot.maxLayer = int8(tile.MaxLayer)
		slot.cursor.SetSelected(tile.SourceId == v.selectedCameraID)
		slot.cursor.SkipThrough(v.findPosition(tile.SourceId))
		slot.source.raiseDemand(int(tile.MaxLayer) + 1)
		v.tileSlots, v.hasScreen = append(v.tileSlots, slot), v.hasScreen || slot.source.isScreen
	}
	v.assignAudioSlots()
	s.nextAllocationTime = 0
	s.scheduleService(s.loop.now)
}

// assignAudioSlots fills the audio slots with the loudest other members of the room. A source keeps its slot while it stays among them.
func (v *viewing) assignAudioSlots() {
	s := v.session
	audioSlots := s.slots[s.videoSlotCount:]
	selected := make([]uint32, 0, signaling.MaxAudioSlotCount)
	isListening := s.isWatching() && !s.succession.isHeld
	for _, sourceID := range v.listAudibleSources() {
		if isListening && len(selected) < len(audioSlots) && signaling.SourceID(sourceID).GetMemberIndex() != s.config.Key.MemberIndex {
			selected = append(selected, sourceID)
		}
	}
	for index := range audioSlots {
		if slot := &audioSlots[index]; slot.source != nil {
			if kept := slices.Index(selected, slot.source.id); kept >= 0 {
				selected = slices.Delete(selected, kept, kept+1)
			} else {
				slot.releaseSource()
			}
		}
	}
	for index := range audioSlots {
		if slot := &audioSlots[index]; slot.source == nil && len(selected) > 0 {
			slot.bindSource(s.meeting.ensureSource(selected[0]))
			selected = selected[1:]
		}
	}
}

func (s *slot) bindSource(source *source) {
	s.source = source
	s.session.boundSlots |= 1 << s.index
	s.cursor.Detach(s.session.viewing.findPosition(source.id))
	source.addSubscriber(s)
	if source.audio && s.session.isConnected() {
		// The newest packet is the onset of the speech. By the next service there may be several more.
		s.seekNewestStream(s.session.loop.now)
	}
}

func (s *slot) releaseSource() {
	s.session.viewing.storePosition(s.source.id, s.cursor.GetPosition())
	s.cursor.Detach(0)
	s.source.removeSubscriber(s)
	s.source = nil
	s.session.boundSlots &^= 1 << s.index
}

func (v *viewing) findPosition(sourceID uint32) rtpheader.Position {
	for _, remembered := range v.positions {
		if remembered.sourceID == sourceID {
			return remembered.position
		}
	}
	return 0
}

func (v *viewing) storePosition(sourceID uint32, position rtpheader.Position) {
	const maxPositionCount = 8 * signaling.MaxVideoSlotCount
	now := v.session.loop.now
	latest := sourcePosition{sourceID, max(position, v.findPosition(sourceID)), now + positionLifetime}
	positions := slices.DeleteFunc(v.positions, func(p sourcePosition) bool { return p.sourceID == sourceID || p.expiryTime <= now })
	if len(positions) == maxPositionCount {
		positions = slices.Delete(positions, 0, 1)
	}
	v.positions = append(positions, latest)
}

// isOnOnlyLog is true in the steady state, in which a service need not load the source's streams from memory.
func (s *slot) isOnOnlyLog() bool {
	return s.source.onlyLog != nil && s.cursor.GetLog() == s.source.onlyLog
}

// seekNewestStream starts a waiting cursor, and moves one to the publisher's newer transport.
func (s *slot) seekNewestStream(now time.Duration) {
	if s.isOnOnlyLog() && !s.cursor.CanSeekKeyframe(s.source.onlyLog) {
		return
	}
	for _, stream := range s.source.streams {
		s.cursor.ResumeAfterRepair(stream.log)
		if s.source.audio {
			s.seekAudio(now, stream.log)
		} else if s.cursor.CanSeekKeyframe(stream.log) && !s.isStartDeferred() {
			s.seekKeyframe(now, stream)
		}
		if s.cursor.GetLog() == stream.log {
			return
		}
	}
}

// requestKeyframes repeats the keyframe request of every tile that needs one.
func (v *viewing) requestKeyframes() {
	s := v.session
	if s.succession.isHeld || s.bandwidth.controller.IsDraining(s.loop.now) {
		return
	}
	for _, slot := range v.tileSlots {
		layerCount := int(slot.source.rates.TopLayer) + 1
		if slot.isOnOnlyLog() && !slot.source.isScreen && slot.cursor.GetKeyframePriority(slot.source.onlyLog, layerCount) == keyframe.PriorityNone {
			continue
		}
		if stream := slot.source.findActiveStream(); stream != nil && !slot.isStartDeferred() {
			stream.requestKeyframe(slot.limitKeyframePriority(stream, slot.cursor.GetKeyframePriority(stream.log, layerCount)))
			if slot.source.isScreen {
				stream.keyframeRecoveryTime = max(stream.keyframeRecoveryTime, slot.cursor.GetKeyframeRecoveryTime())
			}
		}
	}
}
