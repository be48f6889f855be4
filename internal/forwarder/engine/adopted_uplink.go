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
	// earlierTimestamps are those of the packets that the predecessor may have received after its last report.
	earlierTimestamps timestampRange
	// hasRejectedPacket means that the keyframe with which the publisher starts may have been among them.
	hasRejectedPacket bool
	// firstSequence is the lowest extended sequence number of a first transmission of video, if hasPacket.
	firstSequence uint32
	hasPacket     bool
	// These describe the highest audio packet before the log's start, if hasPacket.
	sequence    uint16
	timestamp   uint32
	arrivalTime time.Duration
}

// pathSwitch has the times of an adoption. Each is zero before its event.
type pathSwitch struct {
	// checkTime is that of the first connectivity check, and datagramTime that of the first SRTP or SRTCP datagram.
	checkTime, datagramTime time.Duration
	// confirmationTime is when the session learned that its predecessor has handed over.
	confirmationTime time.Duration
}

// maxSwitchDuration is the time after which a gateway gives up an adoption.
const maxSwitchDuration = 2 * time.Second

// computeRepairEndTime returns the time until which an audio repair for the predecessor can arrive. That one requests
// repairs until its lease ends or it hands over, and at most for RepairTimeout after the client has left it.
func (s *session) computeRepairEndTime() time.Duration {
	if !s.config.Adopted.IsPredecessorAssigned {
		return 0
	}
	times := &s.connection.pathSwitch
	// The client switches when the response to its check arrives, so this is at least a round trip.
	roundTripTime := min(times.datagramTime-times.checkTime, maxSwitchDuration)
	requestEndTime := times.checkTime + roundTripTime + packetlog.RepairTimeout
	if times.confirmationTime != 0 {
		requestEndTime = min(requestEndTime, times.confirmationTime)
	}
	return requestEndTime + roundTripTime
}

// followsAdoption reports whether the packet with the extended sequence was first sent on the uplink's transport.
func (u *uplink) followsAdoption(header *rtpheader.Header, sequence uint32, arrivalTime time.Duration) bool {
	a := &u.adopted
	switch {
	case (u.getLog().IsEmpty() || sequence < a.firstSequence) && a.earlierTimestamps.containsTimestamp(header.Timestamp):
		a.hasRejectedPacket = true
		return false
	case u.stream.source.audio:
		return !u.getLog().IsEmpty() || a.detectLiveAudio(header, arrivalTime) && arrivalTime >= u.session.computeRepairEndTime()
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
