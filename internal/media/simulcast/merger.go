// Package simulcast merges the encodings of a camera into one packet sequence, which
// logs, relays and cursors then treat as a source with independent layers. It has no I/O.
package simulcast

import (
	"bytes"
	"math"
	"time"

	"github.com/galewood-learning/galemeet/internal/media/packetlog"
	"github.com/galewood-learning/galemeet/internal/media/vp9"
)

const (
	// activityTimeout is how long the base encoding must have continued without an encoding before that counts as stopped.
	activityTimeout = 300 * time.Millisecond
	// alignmentTimeout is how long one encoding's keyframe waits for those of the others.
	alignmentTimeout = 200 * time.Millisecond
	// encodingStartTimeout, times its index, is how long the first keyframe waits for an encoding that has sent nothing
	// yet. The encodings of one picture follow each other within a picture interval, smallest first.
	encodingStartTimeout = 30 * time.Millisecond
	// samePictureTolerance is the largest difference between the send times of one picture's encodings: half a picture interval.
	samePictureTolerance = 16 * time.Millisecond
)

// numbering holds the fields that must continue when a viewer changes from one encoding to another.
type numbering struct {
	timestamp    uint32
	pictureID    uint16
	temporalBase uint8
}

type encoding struct {
	// log repairs the encoding, and cursor reads it in order.
	log            *packetlog.Log
	cursor         packetlog.Cursor
	lastPacketTime time.Duration
	// held has the packets from a keyframe on, while that waits for the other encodings.
	held []packetlog.Packet
	// heldSendTime is the estimateSendTime of that keyframe, and emittedSendTime that of the newest emitted picture.
	heldSendTime, emittedSendTime time.Duration
	// isStarted means that the latest merged keyframe included the encoding, and that nothing was lost since.
	isStarted bool
	// pictureID is that of the packet that cursor has read last.
	pictureID uint16
	// offset maps the encoding's numbering to the merged one.
	offset numbering
}

// Merger holds the encodings of one source, smallest first. A merged keyframe is the base
// encoding's, at which every layer up to its CarriedLayer continues with a keyframe too.
type Merger struct {
	encodings [packetlog.LayerCount]encoding
	// holdTime is when the base encoding's keyframe was held, else when the first of the others was, else zero.
	holdTime time.Duration
	// pictureTime and previousPictureTime are when the base encoding's last two pictures began to arrive.
	pictureTime, previousPictureTime time.Duration
	// unmergedEndTime is the send time until which a base keyframe belongs to keyframes that were emitted without it.
	unmergedEndTime time.Duration
	nextSequence    uint32
	// highest is the highest merged numbering so far.
	highest numbering
	emit    func(*packetlog.Packet)
	payload []byte
}

// NewMerger returns a merger that passes each merged packet to emit, which must copy what it keeps.
func NewMerger(emit func(*packetlog.Packet)) *Merger {
	m := &Merger{emit: emit}
	for index := range m.encodings {
		// Generation 1 puts sequence number 0 after a new cursor's position.
		m.encodings[index].log = packetlog.NewLog(0, 1, false)
	}
	return m
}

// GetLog returns the log of the encoding that is layer, for its sequence numbers and repair requests.
func (m *Merger) GetLog(layer int) *packetlog.Log { return m.encodings[layer].log }

// GetTimestampOffset returns the difference between the merged timestamps and the base encoding's.
func (m *Merger) GetTimestampOffset() uint32 { return m.encodings[0].offset.timestamp }

// AddPacket takes a packet of the encoding that is layer, after ParseVideoPayload if it has a payload.
func (m *Merger) AddPacket(now time.Duration, layer int, packet *packetlog.Packet) {
	e := &m.encodings[layer]
	if e.log.InsertPacket(now, packet) == nil {
		return
	}
	if len(packet.Payload) > 0 {
		e.lastPacketTime = now
	}
	if layer == 0 && packet.StartOfFrame && packet.Sequence+1 == e.log.GetNextSequence() {
		m.pictureTime, m.previousPictureTime = now, m.pictureTime
	}
	e.cursor.SeekKeyframe(now, e.log, math.MaxInt)
	for output := (packetlog.Output{}); e.cursor.ReadPacket(now, &output); {
		m.mergePacket(now, layer, *output.Packet)
	}
	e.isStarted = e.isStarted && e.cursor.GetLog() != nil
	if m.holdTime != 0 && (now-m.holdTime >= alignmentTimeout && !m.isBaseAwaitingRepair(now) || m.hasAllKeyframes(now)) {
		m.releaseKeyframes()
	}
}

// DiscardPackets removes all packets that were not emitted. The merger continues at the next keyframe.
func (m *Merger) DiscardPackets() {
	for index := range m.encodings {
		e := &m.encodings[index]
		e.log.DiscardPackets()
		e.cursor.Pause()
		e.held, e.isStarted = nil, false
	}
	m.holdTime = 0
}

// NeedsKeyframe reports whether the sender sends an encoding that cannot be forwarded before the next merged keyframe.
func (m *Merger) NeedsKeyframe(now time.Duration) bool {
	for index := 0; index < len(m.encodings) && m.isActive(now, index); index++ {
		if !m.encodings[index].isStarted {
			return m.holdTime == 0
		}
	}
	return false
}

// isActive reports whether the encoding at index is being sent, at whatever rate of pictures.
func (m *Merger) isActive(now time.Duration, index int) bool {
	lastPacketTime := m.encodings[index].lastPacketTime
	if index > 0 {
		now = m.previousPictureTime
	}
	return lastPacketTime != 0 && now-lastPacketTime < activityTimeout
}

// estimateSendTime returns when the picture of packet would have arrived without a repair. The encodings' timestamps are not comparable.
func (e *encoding) estimateSendTime(packet *packetlog.Packet) time.Duration {
	newest := e.log.FindPacket(e.log.GetNextSequence() - 1)
	age := time.Duration(int32(newest.Timestamp-packet.Timestamp)) * time.Second / packetlog.VideoClockRate
	if len(newest.Payload) == 0 {
		age = 0
	}
	return min(packet.ArrivalTime, newest.ArrivalTime-age)
}

// mergePacket takes the next packet of an encoding. A viewer may change between any two
// encodings at a merged keyframe, so none of its keyframes may be older than a picture before it.
func (m *Merger) mergePacket(now time.Duration, layer int, packet packetlog.Packet) {
	e, base := &m.encodings[layer], &m.encodings[0]
	if packet.IsKeyframeStart() {
		m.startHolding(now, layer, e.estimateSendTime(&packet))
		// The encoding's cursor skips to a keyframe instead of waiting for a late repair.
		e.isStarted = e.isStarted && packet.PictureID == (e.pictureID+1)&vp9.PictureIDMask
	}
	e.pictureID = packet.PictureID
	switch {
	case layer == 0 && packet.IsKeyframeStart() && (m.isKeyframeOutdated(0) || e.heldSendTime < m.unmergedEndTime):
		e.isStarted = false
	case packet.IsKeyframeStart() || len(e.held) > 0:
		packet.Payload = bytes.Clone(packet.Payload)
		e.held = append(e.held, packet)
	case packet.StartOfFrame && len(base.held) > 0 && e.estimateSendTime(&packet) > base.heldSendTime+samePictureTolerance:
		e.isStarted = false
	case e.isStarted:
		m.emitPacket(layer, packet)
	}
}

// startHolding prepares for a keyframe of the encoding that is layer, which replaces an earlier held one.
func (m *Merger) startHolding(now time.Duration, layer int, sendTime time.Duration) {
	e := &m.encodings[layer]
	if m.holdTime == 0 || layer == 0 && len(e.held) == 0 {
		m.holdTime = now
	}
	if layer > 0 && len(m.encodings[0].held) == 0 {
		m.emitHeldPackets(layer)
	}
	e.held, e.heldSendTime = nil, sendTime
}

// isKeyframeOutdated reports whether another encoding has emitted a newer picture than the held keyframe of layer.
func (m *Merger) isKeyframeOutdated(layer int) bool {
	for index := range m.encodings {
		if index != layer && m.encodings[index].emittedSendTime > m.encodings[layer].heldSendTime+samePictureTolerance {
			return true
		}
	}
	return false
}

// hasKeyframe reports whether the encoding that is layer holds a keyframe that can be part of the next merged one.
func (m *Merger) hasKeyframe(layer int) bool {
	e := &m.encodings[layer]
	return len(e.held) > 0 && (layer == 0 || !m.isKeyframeOutdated(layer) && e.heldSendTime > m.encodings[0].heldSendTime-alignmentTimeout)
}

// isBaseAwaitingRepair reports whether the base encoding's keyframe may be behind a missing packet.
func (m *Merger) isBaseAwaitingRepair(now time.Duration) bool {
	base := &m.encodings[0]
	return len(base.held) == 0 && base.cursor.HasBacklog() && base.cursor.MeasureBacklog(now) < packetlog.RepairTimeout
}

func (m *Merger) hasAllKeyframes(now time.Duration) bool {
	for index := range m.encodings {
		if !m.hasKeyframe(index) && (index == 0 || m.isActive(now, index) || m.mayBeStarting(now, index)) {
			return false
		}
	}
	return true
}

// mayBeStarting reports whether the keyframe of the encoding at index may follow the first one of the encoding below.
// An adopted sender continues all its encodings, and a keyframe can be the first packet that its new forwarder gets.
func (m *Merger) mayBeStarting(now time.Duration, index int) bool {
	return m.nextSequence == 0 && len(m.encodings[index-1].held) > 0 && now-m.holdTime < time.Duration(index)*encodingStartTimeout
}

// releaseKeyframes emits the held packets. Without the base encoding's keyframe, the others are ordinary pictures.
func (m *Merger) releaseKeyframes() {
	layerCount := 0
	for layerCount < len(m.encodings) && m.hasKeyframe(layerCount) {
		layerCount++
	}
	if layerCount > 0 {
		m.alignEncodings(layerCount)
	}
	for layer := range m.encodings {
		m.emitHeldPackets(layer)
	}
	m.holdTime = 0
}

func (m *Merger) emitHeldPackets(layer int) {
	e := &m.encodings[layer]
	if layer > 0 && e.isStarted && len(e.held) > 0 {
		// The keyframe belongs to the nearest one of the base encoding, which may still be missing.
		m.unmergedEndTime = max(m.unmergedEndTime, e.heldSendTime+min(e.heldSendTime-m.encodings[0].heldSendTime, alignmentTimeout))
	}
	for index := 0; e.isStarted && index < len(e.held); index++ {
		m.emitPacket(layer, e.held[index])
	}
	e.held = nil
}

// alignEncodings gives the first layerCount held keyframes one numbering, after that of every earlier picture.
func (m *Merger) alignEncodings(layerCount int) {
	base := &m.encodings[0]
	next := numbering{base.held[0].Timestamp + base.offset.timestamp, m.highest.pictureID + 1, m.highest.temporalBase + 1}
	if m.nextSequence > 0 && int32(next.timestamp-m.highest.timestamp) <= 0 {
		next.timestamp = m.highest.timestamp + 1
	}
	m.highest = next
	for layer := range m.encodings {
		e := &m.encodings[layer]
		if e.isStarted = layer < layerCount; e.isStarted {
			start := &e.held[0]
			e.offset = numbering{next.timestamp - start.Timestamp, next.pictureID - start.PictureID, next.temporalBase - start.TemporalBaseIndex}
		}
	}
}

func (m *Merger) emitPacket(layer int, packet packetlog.Packet) {
	e := &m.encodings[layer]
	if packet.StartOfFrame {
		e.emittedSendTime = e.estimateSendTime(&packet)
	}
	offset := &e.offset
	m.payload = append(m.payload[:0], packet.Payload...)
	vp9.OffsetIndexes(m.payload, offset.pictureID, offset.temporalBase)
	packet.Payload, packet.Sequence, packet.Timestamp = m.payload, m.nextSequence, packet.Timestamp+offset.timestamp
	packet.Layer, packet.CarriedLayer, packet.IsIndependent = uint8(layer), 0, true
	for int(packet.CarriedLayer) < packetlog.TopLayer && m.encodings[packet.CarriedLayer+1].isStarted {
		packet.CarriedLayer++
	}
	m.nextSequence++
	if int32(packet.Timestamp-m.highest.timestamp) > 0 {
		m.highest.timestamp = packet.Timestamp
	}
	// The shift compares 15-bit picture IDs.
	if pictureID := packet.PictureID + offset.pictureID; int16((pictureID-m.highest.pictureID)<<1) > 0 {
		m.highest.pictureID, m.highest.temporalBase = pictureID, packet.TemporalBaseIndex+offset.temporalBase
	}
	m.emit(&packet)
}
