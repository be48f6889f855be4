package engine

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/media/packetlog"
	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
	"github.com/galewood-learning/galemeet/internal/media/speaker"
)

// A recorder can join during an uplink's stall, and gets no packets during a silence. So only the publisher's
// forwarder can tell how old a packet is, and how much sound has preceded it.

// clockDriftDivisor assumes that a publisher's clocks are up to 0.5% slow, so that no drift accumulates as a delay.
const clockDriftDivisor = 200

// publisherClock maps the NTP times of a session's sender reports to the times at which they would arrive without a queue.
type publisherClock struct {
	// ntpTime is that of the latest report, or zero.
	ntpTime  uint64
	sendTime time.Duration
}

func compensateDrift(step time.Duration) time.Duration { return step + step/clockDriftDivisor }

// extrapolateSendTime returns the send time that follows previous by step on the publisher's clock, or now if previous is zero.
func extrapolateSendTime(previous, step, now time.Duration) time.Duration {
	if previous == 0 {
		return now
	}
	return min(previous+compensateDrift(step), now)
}

func (c *publisherClock) observeSenderReport(now time.Duration, ntpTime uint64) {
	step := time.Duration(float64(int64(ntpTime-c.ntpTime)) / (1 << 32) * float64(time.Second))
	// The sources of a custom client may have unrelated clocks, and each can be set.
	if c.ntpTime == 0 || step < -time.Second || step > now-c.sendTime {
		c.sendTime = now
	} else {
		c.sendTime = min(c.sendTime+compensateDrift(step), now)
	}
	c.ntpTime = ntpTime
}

// uplinkMeter computes the rtpheader.UplinkState of a microphone's packets.
type uplinkMeter struct {
	// sendTime is the earliest time at which the newest packet can have been sent, plus the uplink's least latency. It is zero before the first packet.
	sendTime time.Duration
	// enableTime is when the microphone was last turned on.
	enableTime time.Duration
	// soundPacketCount includes those that louder speakers have displaced.
	soundPacketCount uint32
}

// measureUplink sets the uplink state of packet, and returns its send time. It precedes observeAudio.
// Timestamps can stand still, as during a mute, so the latest sender report and enableTime bound the delay too.
func (u *uplink) measureUplink(packet *packetlog.Packet) time.Duration {
	m, now := &u.audio.meter, u.session.loop.now
	sendTime := extrapolateSendTime(m.sendTime, u.audio.getTimestampStep(packet), now)
	if u.isNewestAudio(packet) {
		if sendTime = max(sendTime, u.session.publishing.clock.sendTime); u.cutoff.isAudioDrained {
			sendTime = max(sendTime, u.cutoff.time)
		}
		// enableTime would hide the age of a backlog from before the cutoff.
		if !u.cutoff.excludesSendTime(now, sendTime) {
			sendTime = max(sendTime, m.enableTime)
		}
		if m.sendTime = sendTime; u.stream.isForwarded && speaker.IsSound(packet.AudioLevel) {
			m.soundPacketCount++
		}
	}
	soundStep := m.soundPacketCount/rtpheader.SoundStepPacketCount%rtpheader.MaxSoundStep + 1
	packet.SetUplinkState(rtpheader.MakeUplinkState(now-sendTime, uint8(soundStep)))
	return sendTime
}
