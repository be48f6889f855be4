package client

import (
	"fmt"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// Subscription requests a video source up to a layer.
type Subscription struct {
	SourceID signaling.SourceID
	MaxLayer uint8
	// FollowsSpeaker lets the forwarder replace the source with the dominant speaker's camera while it has no gateway.
	// A SpeakerEvent precedes that camera's packets.
	FollowsSpeaker bool
	// Spare says how the other subscriptions change then.
	Spare signaling.SpareTile
}

// slotMap keeps each subscribed source in its slot, because a slot changes its source only at a keyframe.
type slotMap struct {
	// tiles is replaced and never modified, because sent messages share it.
	tiles []signaling.Tile
	// reportedSlots has the forwarder's own assignment while no gateway runs. Adopting it keeps the tiles playing at the resume.
	reportedSlots map[signaling.SourceID]uint8
}

// Subscribe replaces the watched video sources, given with the highest priority first.
// Packets of a removed source are delivered until the forwarder has stopped it.
func (e *Engine) Subscribe(_ time.Duration, subscriptions []Subscription) error {
	if e.environment.isClosed {
		return ErrClosed
	}
	if err := validateSubscriptions(subscriptions, len(e.environment.config.SlotLayers)); err != nil {
		return err
	}
	previous := e.media.slots.tiles
	e.media.slots.assignSlots(subscriptions)
	e.media.resendChangedTiles(previous)
	return nil
}

// GetTiles returns the subscriptions with their slots. The caller must not modify them.
func (e *Engine) GetTiles() []signaling.Tile { return e.media.slots.tiles }

func validateSubscriptions(subscriptions []Subscription, slotCount int) error {
	if len(subscriptions) > slotCount {
		return fmt.Errorf("client: %d subscriptions exceed the %d slots of Config.SlotLayers", len(subscriptions), slotCount)
	}
	for index, subscription := range subscriptions {
		source := subscription.SourceID
		switch kind := source.GetKind(); {
		case kind != signaling.SourceCamera && kind != signaling.SourceScreen:
			return fmt.Errorf("client: source %d is not a camera or a screen", source)
		case subscription.MaxLayer >= signaling.LayerCount:
			return fmt.Errorf("client: MaxLayer of source %d is %d, expected less than %d", source, subscription.MaxLayer, signaling.LayerCount)
		case subscription.Spare.SourceID != 0 && subscription.Spare.SourceID.GetKind() != signaling.SourceCamera:
			return fmt.Errorf("client: Spare.SourceID of source %d is %d, expected a camera", source, subscription.Spare.SourceID)
		case slices.ContainsFunc(subscriptions[:index], func(other Subscription) bool { return other.SourceID == source }):
			return fmt.Errorf("client: source %d is subscribed twice", source)
		}
	}
	return nil
}

// assignSlots gives each new source the lowest slot that no remaining source has.
func (m *slotMap) assignSlots(subscriptions []Subscription) {
	tiles := make([]signaling.Tile, len(subscriptions))
	for index, subscription := range subscriptions {
		tiles[index] = signaling.Tile{SourceID: subscription.SourceID, MaxLayer: subscription.MaxLayer, FollowsSpeaker: subscription.FollowsSpeaker, Spare: subscription.Spare}
	}
	m.replaceTiles(tiles)
}

// replaceTiles sets the slots of tiles, and keeps it.
func (m *slotMap) replaceTiles(tiles []signaling.Tile) {
	var isUsed [signaling.MaxVideoSlotCount]bool
	for _, tile := range tiles {
		if slot, isKept := m.findKeptSlot(tile.SourceID); isKept {
			isUsed[slot] = true
		}
	}
	for index, tile := range tiles {
		slot, isKept := m.findKeptSlot(tile.SourceID)
		if !isKept {
			slot = uint8(slices.Index(isUsed[:], false))
			isUsed[slot] = true
		}
		tiles[index].Slot = slot
	}
	m.tiles = tiles
}

func (m *slotMap) findKeptSlot(source signaling.SourceID) (slot uint8, isKept bool) {
	if slot, isKept = m.reportedSlots[source]; isKept {
		return slot, true
	}
	slot, isKept = m.findSlot(source)
	for _, reportedSlot := range m.reportedSlots {
		isKept = isKept && slot != reportedSlot
	}
	return slot, isKept
}

func (m *slotMap) findSlot(source signaling.SourceID) (slot uint8, isPresent bool) {
	for _, tile := range m.tiles {
		if tile.SourceID == source {
			return tile.Slot, true
		}
	}
	return 0, false
}

// resendChangedTiles subscribes if the tiles differ from those that the gateway was last told.
func (m *mediaConnection) resendChangedTiles(announced []signaling.Tile) {
	if !m.config.DisableMedia && !slices.Equal(announced, m.slots.tiles) {
		m.gateway.sendMessage(&signaling.ClientMessage{Subscribe: &signaling.Subscribe{Tiles: m.slots.tiles}})
	}
}

// observeSelection takes the speaker from a packet of slot, whose camera the forwarder may have selected.
func (m *mediaConnection) observeSelection(now time.Duration, slot *videoSlot, packet *Packet) {
	previousID := slot.selectedID
	if slot.selectedID = 0; !packet.isSelected {
		// The packets of a selection can arrive after a newer message of the gateway, which does not repeat it.
		if previousID != 0 && m.meeting.speaker != m.meeting.announcedSpeaker {
			m.meeting.speaker = m.meeting.announcedSpeaker
			m.emitEvent(now, SpeakerEvent{m.meeting.speaker})
		}
		return
	}
	slot.selectedID = packet.SourceID
	if index, speaker := packet.SourceID.GetMemberIndex(), &m.meeting.speaker; packet.SourceID != previousID && index != speaker.Current {
		*speaker = signaling.Speaker{Current: index, Previous: speaker.Current, PreviousID: speaker.CurrentID}
		if offset, isMember := m.meeting.findMember(signaling.Member{Index: index}); isMember {
			speaker.CurrentID = m.meeting.members[offset].ID
		}
		m.emitEvent(now, SpeakerEvent{*speaker})
	}
}

// findSourceSlot returns the slot of a subscription or, while the forwarder selects a camera, the one in which source arrives.
func (t *transport) findSourceSlot(source signaling.SourceID) (slot uint8, isPresent bool) {
	if t.receiver == nil || !slices.ContainsFunc(t.receiver.videoSlots, func(slot videoSlot) bool { return slot.selectedID != 0 }) {
		return t.media.slots.findSlot(source)
	}
	index := slices.IndexFunc(t.receiver.videoSlots, func(slot videoSlot) bool { return slot.source != nil && slot.source.id == source })
	return uint8(index), index >= 0
}
