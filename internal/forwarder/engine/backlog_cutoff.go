package engine

import (
	"crypto/rand"
	"net/netip"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/packetlog"
	"github.com/galewood-learning/galemeet/internal/transport/ice"
)

// A stalled uplink delivers media of the previous room after its publisher's move, and media from a mute after its end.
// Timestamps reveal that media. If they stand still, later media looks as old, until a sender report or, for audio, the
// response to a STUN request corrects that.

const (
	// backlogCutoffTimeout ends the dropping for a client that sends neither. It covers the longest stall through which
	// a client keeps its transport, and a drain of that duration.
	backlogCutoffTimeout = 2 * signaling.PathFailureTimeout
	// minMutedFrameCount frames, a second of audio, show that a publisher keeps sending a source that is off.
	// A browser sends only between its request to turn the source on and the commit.
	minMutedFrameCount = 50
)

// backlogCutoff excludes the media that a source has sent before time. It is zero before the first use.
type backlogCutoff struct {
	time time.Duration
	// transactionID is that of all STUN requests since time.
	transactionID   ice.TransactionID
	nextRequestTime time.Duration
	// isAudioDrained means that the response has arrived, behind all audio that was sent before time.
	// Video can still wait in the client's pacer, which STUN bypasses.
	isAudioDrained bool
}

func (c *backlogCutoff) excludesSendTime(now, sendTime time.Duration) bool {
	return c.time != 0 && sendTime < c.time && now-c.time < backlogCutoffTimeout
}

func (u *uplink) startBacklogCutoff() { u.cutoff = backlogCutoff{time: u.session.loop.now} }

// cutOffMutedBacklog runs when the source is turned on. A cutoff at every unmute would cost Chromium a round trip of speech.
func (u *uplink) cutOffMutedBacklog() {
	if u.mutedFrameCount >= minMutedFrameCount {
		u.startBacklogCutoff()
	}
	u.mutedFrameCount = 0
}

// applyBacklogCutoff turns packet into padding if the source's cutoff excludes sendTime. So nobody requests its repair.
func (u *uplink) applyBacklogCutoff(packet *packetlog.Packet, sendTime time.Duration) {
	stream := u.stream
	if !stream.isRouted && u.session.isCommitted && (packet.Marker || stream.source.audio) {
		u.mutedFrameCount++
	}
	if !stream.uplink.cutoff.excludesSendTime(u.session.loop.now, sendTime) {
		return
	}
	packet.Payload, packet.Layer = nil, packetlog.PaddingLayer
	if stream.source.audio && !u.cutoff.isAudioDrained {
		u.requestDrainConfirmation()
	}
}

func (u *uplink) requestDrainConfirmation() {
	s, cutoff := u.session, &u.cutoff
	if s.loop.now < cutoff.nextRequestTime || !s.canSend() {
		return
	}
	if cutoff.nextRequestTime == 0 {
		_, _ = rand.Read(cutoff.transactionID[:]) // It never returns an error.
	}
	cutoff.nextRequestTime = s.loop.now + consentCheckInterval
	s.connection.sendBindingRequest(s.connection.findAddress(s.address), cutoff.transactionID, s.loop.sessions.localAddresses[s.address])
}

// handleDrainConfirmation reports whether datagram answers requestDrainConfirmation.
func (s *session) handleDrainConfirmation(datagram []byte, origin netip.AddrPort) bool {
	client := s.connection.findAddress(origin)
	for _, u := range s.getUplinks() {
		if u.cutoff.nextRequestTime != 0 && client != nil && s.connection.isBindingResponse(datagram, client, u.cutoff.transactionID) {
			u.cutoff.isAudioDrained = true
			return true
		}
	}
	return false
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
