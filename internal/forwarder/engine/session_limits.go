package engine

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/media/packetlog"
	"github.com/galewood-learning/galemeet/internal/media/rtcppacket"
	"github.com/galewood-learning/galemeet/internal/media/twcc"
)

// These limits bound the work that one client's authenticated packets cause. A cost is in the unit of overload.Bucket.
const (
	bucketCapacity = time.Second
	// A session's feedback may name 100,000 sequence numbers per second. A gallery of 25 tiles receives about 1,000 packets.
	feedbackSequenceCost = time.Second / 100_000
	rtcpPacketCost       = 16 * feedbackSequenceCost
	// An uplink may send 10,000 packets per second. A skipped sequence number counts too, because it takes a log entry.
	uplinkPacketCost, skippedSequenceCost = time.Second / 10_000, uplinkPacketCost / 10
	// maxMicrophoneKbps is an IP rate that fits Opus at 160 kbps. Audio is neither paced nor shed, and each
	// listener has reserved only audioSlotKbps, so a microphone at overload.MaxSourceKbps would displace other meetings.
	maxMicrophoneKbps = 200
	// microphoneBucketCapacity admits the backlog of a stall of 10 s at an IP rate of 80 kbps. A new uplink has only bucketCapacity of it.
	microphoneBucketCapacity = 4 * time.Second
)

// allowRTCPPacket charges packet by the sequence numbers that it names, of which a few bytes can name thousands.
func (r *rtcpChannel) allowRTCPPacket(packet rtcppacket.Packet) bool {
	sequenceCount := 0
	switch packet.Kind {
	case rtcppacket.KindTransportFeedback:
		_, statusCount := twcc.ReadRange(packet.Bytes)
		sequenceCount = int(statusCount)
	case rtcppacket.KindNACK:
		for range packet.IterateLostSequences {
			sequenceCount++
		}
	}
	return r.workBucket.ChargeCost(r.session.loop.now, rtcpPacketCost+time.Duration(sequenceCount)*feedbackSequenceCost, bucketCapacity)
}

// allowPacket charges the log entries that the packet with sequence adds.
func (u *uplink) allowPacket(sequence uint32) bool {
	cost := uplinkPacketCost + time.Duration(u.getLog().CountGapEntries(sequence))*skippedSequenceCost
	return u.workBucket.ChargeCost(u.session.loop.now, cost, bucketCapacity)
}

// limitAudioRate removes the payload of a packet above maxMicrophoneKbps. Its log entry then needs no repair.
func (u *uplink) limitAudioRate(packet *packetlog.Packet) {
	ipBytes := len(packet.Payload) + rtpOverheadBytes + ipOverheadBytes
	bucket, now := &u.audio.rateBucket, u.session.loop.now
	if u.stream.log.IsEmpty() {
		bucket.ChargeCost(now, microphoneBucketCapacity-bucketCapacity, microphoneBucketCapacity)
	}
	if !bucket.ChargeCost(now, time.Duration(ipBytes)*8*time.Millisecond/maxMicrophoneKbps, microphoneBucketCapacity) {
		packet.Payload = nil
		u.session.loop.counters.RejectedDatagrams++
	}
}
