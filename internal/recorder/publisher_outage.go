package recorder

import (
	"maps"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/media/opus"
	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
	"github.com/galewood-learning/galemeet/internal/recording"
)

const (
	// cameraTimeout is the least time without a camera's picture that is a gap although no keyframe ends it.
	// It exceeds the interval of a reduced frame rate, and the delay of the roster after a camera is turned off.
	cameraTimeout = time.Second
	// A forwarder passes on 1 s of a speaker's silence, with a DTX packet every 400 ms. Audio that ends within minSilentTailMs of its last sound was interrupted.
	minSilentTailMs = 300
	// voiceTimeout exceeds the interval of DTX packets, and the delay of the roster after a mute.
	voiceTimeout = time.Second
)

// outageTracker has the state from which a capture infers the outages of publishers. Its maps are by member index, unless they say otherwise.
type outageTracker struct {
	// audioProgress has the members whose microphone has been on since their last audio frame.
	audioProgress map[uint32]audioProgress
	// hasMicrophone is the roster's state of each member within the scope. A frame can arrive after the mute that follows it.
	hasMicrophone map[uint32]bool
	// audioArrivalTimes has the last audio frame of each member, also of one who is not stored or has muted since.
	audioArrivalTimes map[uint32]time.Duration
	// outageEndsMs has the end of a member's marked outage, until the member's next frame.
	outageEndsMs map[uint32]int64
	// removalTimesMs has, by participant ID, when the roster has removed a member during an outage.
	removalTimesMs map[string]int64
}

type audioProgress struct {
	endMs, soundEndMs int64
	// uplinkState is that of the last frame, and transportID names the publisher's transport that has sent it.
	uplinkState rtpheader.UplinkState
	transportID uint16
}

func newOutageTracker() outageTracker {
	return outageTracker{map[uint32]audioProgress{}, map[uint32]bool{}, map[uint32]time.Duration{}, map[uint32]int64{}, map[string]int64{}}
}

// markOutage takes a span that no frame of the member has ended yet.
func (c *capture) markOutage(memberIndex uint32, span recording.Span) {
	c.freezes, c.outageEndsMs[memberIndex] = append(c.freezes, span), span.EndMs
}

// markFrozenCamera precedes the end of the track's open span at endTime.
func (c *capture) markFrozenCamera(endTime time.Duration, track *videoTrack) {
	if track.isCameraRunning() && endTime-track.lastArrivalTime >= cameraTimeout {
		c.markOutage(track.source.GetMemberIndex(), recording.Span{StartMs: track.lastPictureMs, EndMs: endTime.Milliseconds()})
	}
}

// endOutage extends the member's marked outage up to now, unless a silence of over transportTimeout may have followed it.
func (c *capture) endOutage(now time.Duration, memberIndex uint32) (isExtended bool) {
	endMs, hasOutage := c.outageEndsMs[memberIndex]
	delete(c.outageEndsMs, memberIndex)
	if isExtended = hasOutage && now.Milliseconds()-endMs <= transportTimeout.Milliseconds(); isExtended {
		c.freezes = append(c.freezes, recording.Span{StartMs: endMs, EndMs: now.Milliseconds()})
	}
	return isExtended
}

// observeMembers takes the previous permittedIDs and the current members within the scope. A teacher
// who has expired during an outage, and who joins again, was missing for all that time.
func (c *capture) observeMembers(now time.Duration, previousIDs map[uint32]string, members []signaling.Member) {
	for index, participantID := range previousIDs {
		if _, isPermitted := c.permittedIDs[index]; isPermitted {
			continue
		}
		// A departure can be committed late, so only a loss as long as that before an expiry counts.
		if span, isInterrupted := c.findInterruptedVoice(now, index, transportTimeout); isInterrupted {
			c.markOutage(index, span)
		}
		silence := c.getCurrentSilence(now, index)
		hasExpired := silence.EndMs-silence.StartMs >= transportTimeout.Milliseconds()
		hasRejoined := slices.ContainsFunc(members, func(member signaling.Member) bool { return member.ID == participantID })
		if c.endOutage(now, index) && (hasExpired || hasRejoined) {
			c.removalTimesMs[participantID] = now.Milliseconds()
		}
	}
	clear(c.hasMicrophone)
	for _, member := range members {
		c.hasMicrophone[member.Index] = member.Microphone
		if removalMs, wasRemoved := c.removalTimesMs[member.ID]; wasRemoved && member.Role == signaling.RoleTeacher {
			c.markOutage(member.Index, recording.Span{StartMs: removalMs, EndMs: now.Milliseconds()})
		}
		delete(c.removalTimesMs, member.ID)
	}
	maps.DeleteFunc(c.audioProgress, func(index uint32, _ audioProgress) bool { return !c.hasMicrophone[index] })
}

// isSoundInterrupted reports whether the member's last audio frame lacks a successor that the forwarder should have sent.
// A forwarder also omits packets on purpose: after a silent tail, or if the member mayBeDisplaced.
func (c *capture) isSoundInterrupted(memberIndex uint32) bool {
	progress, hasProgress := c.audioProgress[memberIndex]
	return hasProgress && progress.endMs-progress.soundEndMs < minSilentTailMs && !c.mayBeDisplaced(memberIndex)
}

// mayBeDisplaced reports whether other speakers can have had all audio slots since the member's last frame.
func (c *capture) mayBeDisplaced(memberIndex uint32) bool {
	return c.countSpeakersSince(c.audioArrivalTimes[memberIndex]) >= len(c.audioTracks)
}

// markLostAudio marks the packets that were lost on any part of their path, if the loss has interrupted sound,
// or if the publisher's forwarder has counted sound in it. That count does not tell the sound's time within the silence.
func (c *capture) markLostAudio(timeMs int64, event *client.AudioEvent) {
	index := event.SourceID.GetMemberIndex()
	if !c.hasMicrophone[index] {
		return
	}
	progress := c.audioProgress[index]
	transportID := event.Position.GetTransportID()
	hasMissedSound := transportID == progress.transportID && event.UplinkState.CountSoundStepsSince(progress.uplinkState) >= rtpheader.MinLostSoundSteps
	if event.AfterGap && timeMs-progress.endMs >= minFreezeMs && (c.isSoundInterrupted(index) || hasMissedSound && !c.mayBeDisplaced(index)) {
		c.freezes = append(c.freezes, recording.Span{StartMs: progress.endMs, EndMs: timeMs})
	}
	progress.endMs, progress.uplinkState, progress.transportID = timeMs+opus.GetDurationMs(event.Data), event.UplinkState, transportID
	if event.Level < silenceLevel {
		progress.soundEndMs = progress.endMs
	}
	c.audioProgress[index] = progress
}

// markInterruptedVoices marks the losses that last until the session's endTime, so that no packet reveals them.
func (c *capture) markInterruptedVoices(endTime time.Duration) {
	for index := range c.audioProgress {
		if span, isInterrupted := c.findInterruptedVoice(endTime, index, voiceTimeout); isInterrupted {
			c.freezes = append(c.freezes, span)
		}
	}
}

// findInterruptedVoice returns the span up to endTime, if the member's sound has been interrupted for at least timeout.
func (c *capture) findInterruptedVoice(endTime time.Duration, memberIndex uint32, timeout time.Duration) (span recording.Span, isInterrupted bool) {
	progress := c.audioProgress[memberIndex]
	// A delayed frame ends before its arrival.
	missingMs := endTime.Milliseconds() - max(progress.endMs, c.audioArrivalTimes[memberIndex].Milliseconds())
	isInterrupted = progress.soundEndMs > 0 && missingMs >= timeout.Milliseconds() && c.isSoundInterrupted(memberIndex)
	return recording.Span{StartMs: progress.endMs, EndMs: endTime.Milliseconds()}, isInterrupted
}

// countSpeakersSince counts the microphones with a frame that has arrived after startTime.
func (c *capture) countSpeakersSince(startTime time.Duration) (speakerCount int) {
	for _, arrivalTime := range c.audioArrivalTimes {
		if arrivalTime > startTime {
			speakerCount++
		}
	}
	return speakerCount
}
