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
	// activityTimeout is the time without a packet after which an encoding counts as stopped.
	activityTimeout = 300 * time.Millisecond
	// alignmentTimeout is how long one encoding's keyframe waits for those of the others.
	alignmentTimeout = 200 * time.Millisecond
	// encodingStartTimeout, times its index, is how long the first keyframe waits for an encoding that has sent nothing
	// yet. The encodings of one picture follow each other within a picture interval, smallest first.
	encodingStartTimeout = 30 * time.Millisecond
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
	// isStarted means that the latest merged keyframe included the encoding, and that nothing was lost since.
	isStarted bool
	// offset maps the encoding's numbering to the merged one.
	offset numbering
}

// Merger holds the encodings of one source, smallest first. A merged keyframe is the base
// encoding's, at which every layer up to its CarriedLayer continues with a keyframe too.
type Merger struct {
	encodings [packetlog.LayerCount]encoding
	// holdTime is when the first of the held keyframes arrived, or zero.
	holdTime     time.Duration
	nextSequence uint32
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
	e.cursor.SeekKeyframe(now, e.log, math.MaxInt)
	for output := (packetlog.Output{}); e.cursor.ReadPacket(now, &output); {
		if output.Packet.IsKeyframeStart() || len(e.held) > 0 {
			m.holdPacket(now, e, *output.Packet)
		} else if e.isStarted {
			m.emitPacket(layer, *output.Packet)
		}
	}
	e.isStarted = e.isStarted && e.cursor.GetLog() != nil
	if m.holdTime != 0 && (now-m.holdTime >= alignmentTimeout || m.hasAllKeyframes(now)) {
		m.releaseKeyframes()
	}
}

// NeedsKeyframe reports whether the sender sends an encoding that cannot be forwarded before the next merged keyframe.
func (m *Merger) NeedsKeyframe(now time.Duration) bool {
	for index := range m.encodings {
		if e := &m.encodings[index]; !e.isActive(now) {
			break
		} else if !e.isStarted {
			return m.holdTime == 0
		}
	}
	return false
}

func (e *encoding) isActive(now time.Duration) bool {
	return e.lastPacketTime != 0 && now-e.lastPacketTime < activityTimeout
}

func (m *Merger) holdPacket(now time.Duration, e *encoding, packet packetlog.Packet) {
	packet.Payload = bytes.Clone(packet.Payload)
	e.held = append(e.held, packet)
	if m.holdTime == 0 {
		m.holdTime = now
	}
}

func (m *Merger) hasAllKeyframes(now time.Duration) bool {
	for index := range m.encodings {
		if e := &m.encodings[index]; len(e.held) == 0 && (index == 0 || e.isActive(now) || m.mayBeStarting(now, index)) {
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
	for layerCount < len(m.encodings) && len(m.encodings[layerCount].held) > 0 {
		layerCount++
	}
	if layerCount > 0 {
		m.alignEncodings(layerCount)
	}
	for layer := range m.encodings {
		e := &m.encodings[layer]
		for index := 0; e.isStarted && index < len(e.held); index++ {
			m.emitPacket(layer, e.held[index])
		}
		e.held = nil
	}
	m.holdTime = 0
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
	offset := &m.encodings[layer].offset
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
