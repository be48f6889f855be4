package client

import (
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/opus"
)

// keyframeRequestInterval spaces the PLIs of a slot without a picture. After its first one, browsers repeat them every repairTimeout.
const keyframeRequestInterval = 200 * time.Millisecond

// sourceState is the delivery state of one remote source. It outlives transports and subscriptions.
type sourceState struct {
	// position is the last delivered one. It only increases.
	position signaling.Position
	id       signaling.SourceID
	// transportID and slot name the one stream from which video is delivered. transportID is zero if there is none.
	transportID uint16
	// successorID is a newer transport that already carries the source, or zero.
	successorID uint16
	slot        uint8
	// isAtPictureEnd means that the packet at position completed a picture.
	isAtPictureEnd bool
	// needsKeyframe is set by a gap and cleared by a keyframe.
	needsKeyframe bool
}

// findSource returns the state of a source through a slot's cache.
func (m *mediaConnection) findSource(cache **sourceState, id signaling.SourceID) *sourceState {
	if source := *cache; source != nil && source.id == id {
		return source
	}
	source := m.sources[id]
	if source == nil {
		if m.sources == nil {
			m.sources = make(map[signaling.SourceID]*sourceState)
		}
		source = &sourceState{id: id}
		m.sources[id] = source
	}
	*cache = source
	return source
}

// deliverAudio takes the packets of a slot in their order.
func (m *mediaConnection) deliverAudio(now time.Duration, slot *audioSlot, packet *Packet) {
	source := m.findSource(&slot.source, packet.SourceID)
	if packet.Position <= source.position {
		return
	}
	packet.AfterGap = source.position != 0 && packet.Position > source.position+signaling.Position(opus.CountFrames(packet.Data))
	source.position = packet.Position
	m.observer.DeliverPacket(now, packet)
}

// deliverVideo takes the packets of a slot in their order.
func (t *transport) deliverVideo(now time.Duration, slot *videoSlot, packet *Packet) {
	m := t.media
	if packet.SourceID == 0 {
		return
	}
	source := m.findSource(&slot.source, packet.SourceID)
	if !t.selectStream(now, source, packet) || packet.Position <= source.position {
		return
	}
	m.observeSelection(now, slot, packet)
	source.position, source.isAtPictureEnd = packet.Position, packet.EndOfPicture
	source.needsKeyframe = (source.needsKeyframe || packet.AfterGap) && !packet.KeyframeStart
	if source.needsKeyframe {
		m.requestKeyframe(now, source.id)
	}
	m.observer.DeliverPacket(now, packet)
}

// selectStream reports whether packet belongs to the stream from which its source is delivered. Two
// transports can carry different layers of a source, so the stream changes only where the layer may:
// at a keyframe, or after a picture that both streams end with the same packet.
func (t *transport) selectStream(now time.Duration, source *sourceState, packet *Packet) bool {
	if source.transportID == t.id && source.slot == packet.Slot {
		if packet.KeyframeStart && source.successorID > t.id && t.media.findTransport(source.successorID) != nil {
			// The successor is behind, so it can take over only if this keyframe is left to it.
			source.transportID = 0
			return false
		}
		return true
	}
	if t.id < source.transportID && t.media.findTransport(source.transportID) != nil {
		return false
	}
	isNewKeyframe := packet.KeyframeStart && packet.Position > source.position
	isSamePictureEnd := packet.EndOfPicture && source.isAtPictureEnd && packet.Position == source.position
	if isNewKeyframe || isSamePictureEnd {
		source.transportID, source.slot = t.id, packet.Slot
		return true
	}
	source.successorID = max(source.successorID, t.id)
	if slot, isSubscribed := t.media.slots.findSlot(source.id); isSubscribed && slot == packet.Slot && packet.EndOfPicture && t.id == source.successorID {
		t.requestKeyframe(now, slot)
	}
	return false
}

// RequestKeyframe asks for a keyframe of a subscribed source, for a decoder that cannot
// continue. The engine limits the rate, and asks on its own after a loss that was not repaired.
func (e *Engine) RequestKeyframe(now time.Duration, source signaling.SourceID) {
	e.media.requestKeyframe(now, source)
}

func (m *mediaConnection) requestKeyframe(now time.Duration, source signaling.SourceID) {
	transport := m.getConnectedTransport()
	if transport == nil {
		return
	}
	if slot, isPresent := transport.findSourceSlot(source); isPresent {
		transport.requestKeyframe(now, slot)
	}
}

// ForceKeyframeRequest is RequestKeyframe without the rate limit, to test a forwarder's own limit.
func (e *Engine) ForceKeyframeRequest(source signaling.SourceID) {
	slot, isSubscribed := e.media.slots.findSlot(source)
	if transport := e.media.getConnectedTransport(); isSubscribed && transport != nil {
		transport.sendPLI(signaling.GetVideoSlotSSRC(int(slot)))
	}
}

// getConnectedTransport returns the newest connected transport, or nil.
func (m *mediaConnection) getConnectedTransport() *transport {
	for index := len(m.transports) - 1; index >= 0; index-- {
		if m.transports[index].state == TransportConnected {
			return m.transports[index]
		}
	}
	return nil
}

func (t *transport) requestKeyframe(now time.Duration, slotIndex uint8) {
	if slot := &t.receiver.videoSlots[slotIndex]; now >= slot.nextKeyframeRequestTime && !slot.buffer.hasKeyframe() {
		slot.nextKeyframeRequestTime = now + repairTimeout
		if slot.source == nil || slot.source.transportID != t.id {
			slot.nextKeyframeRequestTime = now + keyframeRequestInterval + t.checker.roundTripTime
		}
		t.sendPLI(signaling.GetVideoSlotSSRC(int(slotIndex)))
	}
}
