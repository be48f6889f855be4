package client

import (
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/vp9"
)

const (
	// deltaDescriptorBytes and keyframeDescriptorBytes are the longest payload descriptors of a picture.
	deltaDescriptorBytes    = 5
	keyframeDescriptorBytes = 5 + 4*signaling.LayerCount
	// historyDuration is how long a sent packet can be retransmitted. It exceeds the forwarder's
	// repair timeout plus a full uplink queue.
	historyDuration = 800 * time.Millisecond
)

// FrameSplit divides a frame evenly into the fewest packets, as libwebrtc does.
type FrameSplit struct {
	FrameBytes, PacketCount int
}

// SplitFrame returns how Engine.PublishPicture divides a frame, given Config.MaxPayloadBytes.
func SplitFrame(frameBytes, maxPayloadBytes int, isKeyframe bool) FrameSplit {
	capacity := maxPayloadBytes - deltaDescriptorBytes
	if isKeyframe {
		capacity = maxPayloadBytes - keyframeDescriptorBytes
	}
	return FrameSplit{FrameBytes: frameBytes, PacketCount: (frameBytes + capacity - 1) / capacity}
}

// GetRange returns the bytes of the frame that the packet at index carries.
func (s FrameSplit) GetRange(index int) (start, end int) {
	return s.FrameBytes * index / s.PacketCount, s.FrameBytes * (index + 1) / s.PacketCount
}

// outgoingPacket is a video packet in the pacer's queue or in the retransmission history.
type outgoingPacket struct {
	payload []byte
	// queueTime is when the picture was published, sendTime when the packet was first sent,
	// and nextRetransmissionTime the earliest time of its next retransmission.
	queueTime, sendTime, nextRetransmissionTime time.Duration
	timestamp                                   uint32
	marker                                      bool
	buffer                                      [maxPayloadBytes]byte
}

var outgoingPackets = sync.Pool{New: func() any { return new(outgoingPacket) }}

// videoStream is one published video source on one transport.
type videoStream struct {
	rtpStream
	// packets[i] has the RTP index firstIndex+i. The first sentCount are the history and the rest the queue.
	packets    []*outgoingPacket
	firstIndex uint64
	sentCount  int
	// nextCopyIndexes are the RTP indexes at which sendCopies continues with each copy.
	nextCopyIndexes [maxCopyCount]uint64
	rtx             rtpStream
	pictureID       uint16
	// layerCount is the number of layers of the previous picture. It is zero before the first keyframe.
	layerCount          int
	isKeyframeRequested bool
	// rateLimitKbps is that of the forwarder's last REMB message for this stream, or zero.
	rateLimitKbps int
}

// enqueuePicture packetizes a picture and returns the IP size of its packets.
func (v *videoStream) enqueuePicture(now time.Duration, picture *Picture, maxPayloadBytes int) (ipBytes int) {
	v.pictureID = (v.pictureID + 1) & vp9.PictureIDMask
	for layer, frame := range picture.Frames {
		isTopLayer, isIndependent := layer == len(picture.Frames)-1, picture.KSVC && !picture.Keyframe
		descriptor := vp9.Descriptor{
			PictureID:         v.pictureID,
			SpatialLayer:      uint8(layer),
			TemporalLayer:     picture.TemporalLayer,
			ReferenceDistance: picture.ReferenceDistance,
			// A layer that the previous picture lacked refers only to the layer below it.
			InterPicturePredicted:     !picture.Keyframe && layer < v.layerCount,
			InterLayerPredicted:       layer > 0 && !isIndependent,
			NotReferencedByUpperLayer: isTopLayer || isIndependent,
		}
		split := SplitFrame(len(frame), maxPayloadBytes, picture.Keyframe)
		for index := range split.PacketCount {
			descriptor.StartOfFrame, descriptor.EndOfFrame, descriptor.SpatialLayerCount = index == 0, index == split.PacketCount-1, 0
			if picture.Keyframe && layer == 0 && index == 0 {
				describeLayers(&descriptor, picture)
			}
			start, end := split.GetRange(index)
			packet := outgoingPackets.Get().(*outgoingPacket)
			packet.payload = append(descriptor.Append(packet.buffer[:0]), frame[start:end]...)
			packet.queueTime, packet.nextRetransmissionTime = now, 0
			packet.timestamp, packet.marker = picture.Timestamp, isTopLayer && descriptor.EndOfFrame
			v.packets = append(v.packets, packet)
			ipBytes += len(packet.payload) + uplinkOverheadBytes
		}
	}
	v.layerCount = len(picture.Frames)
	v.isKeyframeRequested = v.isKeyframeRequested && !picture.Keyframe
	return ipBytes
}

// describeLayers adds the scalability structure.
func describeLayers(descriptor *vp9.Descriptor, picture *Picture) {
	descriptor.SpatialLayerCount = uint8(len(picture.Frames))
	for layer := range picture.Frames {
		shift := signaling.LayerCount - 1 - layer
		descriptor.Resolutions[layer] = vp9.Resolution{Width: picture.Width >> shift, Height: picture.Height >> shift}
	}
}

// peekQueue returns the next packet to send, or nil.
func (v *videoStream) peekQueue() *outgoingPacket {
	if v.sentCount == len(v.packets) {
		return nil
	}
	return v.packets[v.sentCount]
}

func (v *videoStream) measureQueueAge(now time.Duration) time.Duration {
	if packet := v.peekQueue(); packet != nil {
		return now - packet.queueTime
	}
	return 0
}

// discardPicturesBefore removes all unstarted pictures if the first was queued before limit,
// and returns their IP size. The stream then needs a keyframe.
func (v *videoStream) discardPicturesBefore(limit time.Duration) (ipBytes int) {
	start := v.sentCount
	for start > 0 && start < len(v.packets) && !v.packets[start-1].marker {
		start++
	}
	if start == len(v.packets) || v.packets[start].queueTime >= limit {
		return 0
	}
	for _, packet := range v.packets[start:] {
		ipBytes += len(packet.payload) + uplinkOverheadBytes
		outgoingPackets.Put(packet)
	}
	clear(v.packets[start:])
	v.packets, v.layerCount = v.packets[:start], 0
	return ipBytes
}

// findSentPacket returns the packet with an RTP sequence number, or nil if the history lacks it.
func (v *videoStream) findSentPacket(sequence uint16) *outgoingPacket {
	if offset := int(sequence - uint16(v.firstIndex)); offset < v.sentCount {
		return v.packets[offset]
	}
	return nil
}

// expireHistory keeps the last sent packet of an unfinished picture, by which discardPicturesBefore recognizes it.
func (v *videoStream) expireHistory(now time.Duration) {
	expiredCount, limit := 0, v.sentCount
	if limit > 0 && !v.packets[limit-1].marker {
		limit--
	}
	for ; expiredCount < limit && now-v.packets[expiredCount].sendTime > historyDuration; expiredCount++ {
		outgoingPackets.Put(v.packets[expiredCount])
	}
	remainingCount := copy(v.packets, v.packets[expiredCount:])
	clear(v.packets[remainingCount:])
	v.packets, v.firstIndex, v.sentCount = v.packets[:remainingCount], v.firstIndex+uint64(expiredCount), v.sentCount-expiredCount
}
