package engine

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/media/packetlog"
	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
)

// adoptedUplink keeps the packets that the previous forwarder may have forwarded out of a successor's log. A publisher
// sends each first transmission to one forwarder only, but answers the previous one's NACKs on its new path.
// So the log starts at a first transmission, and takes no repair of an earlier packet.
type adoptedUplink struct {
	// firstSequence is the lowest extended sequence number of a first transmission of video, if hasPacket.
	firstSequence uint32
	hasPacket     bool
	// These describe the highest audio packet before the log's start, if hasPacket.
	sequence    uint16
	timestamp   uint32
	arrivalTime time.Duration
}

// followsAdoption reports whether the packet with the extended sequence was first sent on the uplink's transport.
func (u *uplink) followsAdoption(header *rtpheader.Header, sequence uint32, arrivalTime time.Duration) bool {
	a := &u.adopted
	switch {
	case u.stream.source.audio:
		return !u.getLog().IsEmpty() || a.detectLiveAudio(header, arrivalTime)
	case header.SSRC != u.ssrc || u.rtxSSRC == 0 && a.hasPacket:
		return a.hasPacket && sequence > a.firstSequence
	case !a.hasPacket || sequence < a.firstSequence:
		a.firstSequence, a.hasPacket = sequence, true
	}
	return true
}

// detectLiveAudio recognizes a first transmission by its timing, because an audio repair is an exact copy.
// Consecutive lost packets are requested and repeated together, while live ones are a frame apart.
func (a *adoptedUplink) detectLiveAudio(header *rtpheader.Header, arrivalTime time.Duration) bool {
	sequenceStep := int16(header.SequenceNumber - a.sequence)
	if a.hasPacket && sequenceStep <= 0 {
		return false
	}
	frameDuration := time.Duration(header.Timestamp-a.timestamp) * time.Second / packetlog.AudioClockRate
	isLive := a.hasPacket && sequenceStep == 1 && arrivalTime-a.arrivalTime >= frameDuration/2
	a.hasPacket, a.sequence, a.timestamp, a.arrivalTime = true, header.SequenceNumber, header.Timestamp, arrivalTime
	return isLive
}

// allowsRepairRequests is false once a repair could reach a successor on the SSRC of the first transmissions.
func (u *uplink) allowsRepairRequests() bool {
	return u.rtxSSRC != 0 || !u.session.viewing.isHandedOver || !u.session.config.IsAdoptable
}
