package engine

import (
	"crypto/rand"
	"net/netip"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/packetlog"
	"github.com/galewood-learning/galemeet/internal/transport/ice"
)

// A stalled uplink delivers media of the previous room after its publisher's move. Timestamps reveal that media. If they
// stand still, later media looks as old, until a sender report or, for audio, the response to a STUN request corrects that.

// roomBacklogTimeout ends the dropping for a client that sends neither. It covers the longest stall through which
// a client keeps its transport, and a drain of that duration.
const roomBacklogTimeout = 2 * signaling.PathFailureTimeout

// roomEntry is a publisher's latest change of room. It is zero before the first one.
type roomEntry struct {
	time time.Duration
	// transactionID is that of all STUN requests since time.
	transactionID   ice.TransactionID
	nextRequestTime time.Duration
	// isAudioDrained means that the response has arrived, behind all audio that was sent before time.
	// Video can still wait in the client's pacer, which STUN bypasses.
	isAudioDrained bool
}

// hasPrecededRoomEntry reports whether media with the estimated sendTime belongs to a previous room.
func (p *publishing) hasPrecededRoomEntry(sendTime time.Duration) bool {
	entryTime := p.roomEntry.time
	return entryTime != 0 && sendTime < entryTime && p.session.loop.now-entryTime < roomBacklogTimeout
}

// dropMediaOfPreviousRoom turns packet into padding if sendTime belongs to a previous room. So nobody requests its repair.
func (u *uplink) dropMediaOfPreviousRoom(packet *packetlog.Packet, sendTime time.Duration) {
	p := u.session.publishing
	if !p.hasPrecededRoomEntry(sendTime) {
		return
	}
	packet.Payload, packet.Layer = nil, packetlog.PaddingLayer
	if u.stream.source.audio && !p.roomEntry.isAudioDrained {
		p.requestDrainConfirmation()
	}
}

func (p *publishing) requestDrainConfirmation() {
	s, entry := p.session, &p.roomEntry
	if s.loop.now < entry.nextRequestTime || !s.canSend() {
		return
	}
	if entry.nextRequestTime == 0 {
		_, _ = rand.Read(entry.transactionID[:]) // It never returns an error.
	}
	entry.nextRequestTime = s.loop.now + consentCheckInterval
	s.connection.sendBindingRequest(s.connection.findAddress(s.address), entry.transactionID, s.loop.sessions.localAddresses[s.address])
}

// handleDrainConfirmation reports whether datagram answers requestDrainConfirmation.
func (s *session) handleDrainConfirmation(datagram []byte, origin netip.AddrPort) bool {
	if s.publishing == nil {
		return false
	}
	entry, client := &s.publishing.roomEntry, s.connection.findAddress(origin)
	if entry.nextRequestTime == 0 || client == nil || !s.connection.isBindingResponse(datagram, client, entry.transactionID) {
		return false
	}
	entry.isAudioDrained = true
	return true
}

// videoClock maps the timestamps of one video encoding to the times at which its packets would arrive without a queue.
type videoClock struct {
	timestamp uint32
	// sendTime is zero before the first packet.
	sendTime time.Duration
}

func (c *videoClock) getTimestampStep(timestamp uint32) time.Duration {
	return time.Duration(int32(timestamp-c.timestamp)) * time.Second / packetlog.VideoClockRate
}

// observePacket returns the send time of a packet with timestamp.
func (c *videoClock) observePacket(now time.Duration, timestamp uint32) time.Duration {
	if timestamp != c.timestamp || c.sendTime == 0 {
		c.timestamp, c.sendTime = timestamp, extrapolateSendTime(c.sendTime, c.getTimestampStep(timestamp), now)
	}
	return c.sendTime
}

// observeSenderReport corrects a pause or a backward step of the timestamps. A report overtakes the
// pictures in the client's pacer, so sendTime applies only to its own timestamp.
func (c *videoClock) observeSenderReport(timestamp uint32, sendTime time.Duration) {
	if c.sendTime != 0 {
		c.sendTime = max(c.sendTime, sendTime-c.getTimestampStep(timestamp))
	}
}
