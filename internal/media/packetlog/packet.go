// Package packetlog stores each source's packets once, in sequence order, and
// lets any number of cursors read them. A log is at once the reorder buffer,
// the retransmission history and the keyframe cache. The package does no I/O
// and is not safe for concurrent use.
package packetlog

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
	"github.com/galewood-learning/galemeet/internal/media/vp9"
)

const (
	// LayerCount is the number of spatial layers that can be forwarded.
	LayerCount = 3
	// TopLayer is the highest spatial layer.
	TopLayer = LayerCount - 1
	// PaddingLayer is the Layer of a packet without media, which no cursor forwards.
	PaddingLayer = 127
)

// Packet is one entry of a Log. An entry with no Payload is a gap: either the
// packet is missing, or it is known to hold nothing that this log should receive.
type Packet struct {
	// Payload is the RTP payload without padding.
	Payload []byte
	// ArrivalTime is when the packet reached the first forwarder, or when its loss was detected.
	ArrivalTime time.Duration
	// Sequence is the sender's extended sequence number.
	Sequence  uint32
	Timestamp uint32
	PictureID uint16
	// Layer is the spatial layer. In a missing packet it is the lowest layer that the packet can have.
	Layer uint8
	// CarriedLayer is the highest layer that every relay on the packet's path was forwarding.
	CarriedLayer      uint8
	AudioLevel        uint8
	TemporalBaseIndex uint8
	// ActiveLayerCount is nonzero if the packet announces the sender's number of spatial layers.
	ActiveLayerCount uint8
	Marker           bool
	StartOfFrame     bool
	EndOfFrame       bool
	// Intra reports that the packet's frame refers to no earlier picture.
	Intra bool
	// IsIndependent marks a layer of simulcast, which needs no lower one. Its payload does not name the layer.
	IsIndependent bool
	// IsUpperTemporal marks a picture above the lowest temporal layer. No picture of the lowest one refers to it.
	IsUpperTemporal bool

	// isUnreferenced means that the packet's frame is predicted, and that no higher layer refers to it.
	isUnreferenced bool
	missing        bool
	requestCount   uint8
}

// ParseVideoPayload sets the fields that follow from the VP9 descriptor of Payload.
func (p *Packet) ParseVideoPayload() error {
	var descriptor vp9.Descriptor
	if _, err := descriptor.Parse(p.Payload); err != nil {
		return err
	}
	p.PictureID, p.TemporalBaseIndex = descriptor.PictureID, descriptor.TemporalBaseIndex
	p.IsUpperTemporal = descriptor.TemporalLayer > 0
	p.StartOfFrame, p.EndOfFrame, p.Intra = descriptor.StartOfFrame, descriptor.EndOfFrame, !descriptor.InterPicturePredicted
	if !p.IsIndependent {
		p.Layer, p.ActiveLayerCount = descriptor.SpatialLayer, min(descriptor.SpatialLayerCount, LayerCount)
		p.isUnreferenced = descriptor.NotReferencedByUpperLayer && !p.Intra
	} else if p.ActiveLayerCount = 0; p.IsKeyframeStart() {
		p.ActiveLayerCount = p.CarriedLayer + 1
	}
	return nil
}

// SetUplinkState stores the state of an audio packet. It uses PictureID, so that the entries of video logs do not grow.
func (p *Packet) SetUplinkState(state rtpheader.UplinkState) { p.PictureID = uint16(state) }

// GetUplinkState returns the argument of SetUplinkState. It is meaningless for video.
func (p *Packet) GetUplinkState() rtpheader.UplinkState { return rtpheader.UplinkState(p.PictureID) }

// IsKeyframeStart reports whether the packet is the first one of a keyframe picture.
func (p *Packet) IsKeyframeStart() bool { return p.Intra && p.StartOfFrame && p.Layer == 0 }

// IsMissing reports whether nothing has been received for the packet's sequence number.
func (p *Packet) IsMissing() bool { return p.missing }
