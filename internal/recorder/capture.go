package recorder

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/captions"
	"github.com/galewood-learning/galemeet/internal/media/opus"
	"github.com/galewood-learning/galemeet/internal/recording"
)

const (
	// A crash loses up to segmentDuration and segmentDelay, and then signaling.RecorderTimeout and a join. Shorter segments cost more requests.
	segmentDuration = 3 * time.Second
	// segmentDelay lets all frames of a segment arrive.
	segmentDelay = maxJitter + maxCorrection
	// minFreezeMs is the least interval before a camera's keyframe that is marked as a gap.
	minFreezeMs = 500
)

// capture turns the media of one session into segments. It does no I/O, and its times count from the join.
type capture struct {
	scope signaling.RecordingScope
	selection
	outageTracker
	// header describes the next segment, without its end and content.
	header recording.SegmentHeader
	// participantIDs has everybody of whom media was captured.
	participantIDs []string
	clocks         sourceClocks
	// videoTracks has the screen and then the cameras.
	videoTracks []*videoTrack
	audioTracks []*audioTrack
	freezes     []recording.Span
	// recentSilences has those that have ended after the last confirmed check.
	recentSilences []memberSilence
	captions       []captions.Cue
	lastMediaMs    int64
	// isFailingOver lasts from the loss of a transport until the next one is connected.
	isFailingOver bool
}

func newCapture(scope signaling.RecordingScope, session uint64, startTime time.Time) *capture {
	c := &capture{scope: scope, header: recording.SegmentHeader{Session: session, SessionStartUnixMs: startTime.UnixMilli()}, clocks: sourceClocks{bySource: map[signaling.SourceID]*sourceClock{}}}
	c.permittedIDs, c.speechEndTimes, c.outageTracker = map[uint32]string{}, map[uint32]time.Duration{}, newOutageTracker()
	c.consentTimes, c.rejectionStartTimes = map[uint32]time.Duration{}, map[uint32]time.Duration{}
	for _, name := range []recording.TrackName{recording.TrackScreen, recording.TrackFirstCamera, recording.TrackSecondCamera} {
		c.videoTracks = append(c.videoTracks, &videoTrack{Track: recording.Track{Name: name}})
	}
	c.audioTracks = []*audioTrack{{name: recording.TrackFirstAudio}, {name: recording.TrackSecondAudio}, {name: recording.TrackThirdAudio}}
	return c
}

// isPermitted reports whether the member is within the scope, and has confirmed the notice.
func (c *capture) isPermitted(memberIndex uint32) bool {
	_, isWithinScope := c.permittedIDs[memberIndex]
	return isWithinScope && !c.uninformedIndexes[memberIndex]
}

// acceptFrame returns the time of a frame whose publisher isPermitted.
func (c *capture) acceptFrame(now time.Duration, source signaling.SourceID, timestamp uint32) (timeMs int64, isPermitted bool) {
	if !c.isPermitted(source.GetMemberIndex()) {
		return 0, false
	}
	c.addParticipant(c.permittedIDs[source.GetMemberIndex()])
	c.lastMediaMs = now.Milliseconds()
	c.endSilence(now, source.GetMemberIndex())
	c.endOutage(now, source.GetMemberIndex())
	return c.clocks.computeTimeMs(now, source, timestamp), true
}

func (c *capture) addParticipant(participantID string) {
	if participantID != "" && !slices.Contains(c.participantIDs, participantID) {
		c.participantIDs = append(c.participantIDs, participantID)
	}
}

// addCaption needs no check of the scope, because the gateway sends a recorder only the captions that it may store.
func (c *capture) addCaption(now time.Duration, event *client.CaptionEvent) {
	c.addParticipant(event.SpeakerID)
	c.captions = append(c.captions, recording.MakeCue(&event.CaptionMessage, (now-event.Age).Milliseconds()))
}

// addPicture reports whether the source should send a keyframe.
func (c *capture) addPicture(now time.Duration, event *client.PictureEvent) (needsKeyframe bool) {
	c.expireSpeech(now, event.SourceID.GetMemberIndex())
	track := findVideoTrack(c.videoTracks, event.SourceID)
	if track == nil {
		return false
	}
	timeMs, isPermitted := c.acceptFrame(now, event.SourceID, event.Timestamp)
	if intervalMs := timeMs - track.lastPictureMs; track.isCameraRunning() && (event.Keyframe && intervalMs >= minFreezeMs || intervalMs >= cameraTimeout.Milliseconds()) {
		c.freezes = append(c.freezes, recording.Span{StartMs: track.lastPictureMs, EndMs: timeMs})
	}
	return isPermitted && track.addPicture(now, timeMs, &event.Picture)
}

func (c *capture) addAudio(now time.Duration, event *client.AudioEvent) {
	if c.rejectEarlierSpeech(now, event) {
		c.audioArrivalTimes[event.SourceID.GetMemberIndex()] = now
		return
	}
	timeMs, isPermitted := c.acceptFrame(now, event.SourceID, event.Timestamp)
	if isPermitted {
		c.markLostAudio(timeMs, event)
	}
	if c.audioArrivalTimes[event.SourceID.GetMemberIndex()] = now; !isPermitted {
		return
	}
	c.observeSpeech(now, event.SourceID.GetMemberIndex(), event.Level)
	track := selectAudioTrack(c.audioTracks, event.SourceID, timeMs)
	track.observeBurst(now, event)
	if consentTime, isKnown := c.consentTimes[event.SourceID.GetMemberIndex()]; isKnown {
		track.discardEarlierSpeech(consentTime)
	}
	if hasLostSpeech := track.addPacket(now, event.SourceID, timeMs, &event.AudioFrame); hasLostSpeech {
		c.extendFreeze(recording.Span{StartMs: timeMs, EndMs: timeMs + opus.FrameMs})
	}
}

// extendFreeze adds span, as a part of the last freeze unless it starts minFreezeMs or more after that.
func (c *capture) extendFreeze(span recording.Span) {
	if last := len(c.freezes) - 1; last >= 0 && span.StartMs < c.freezes[last].EndMs+minFreezeMs {
		c.freezes[last] = recording.Span{StartMs: min(c.freezes[last].StartMs, span.StartMs), EndMs: max(c.freezes[last].EndMs, span.EndMs)}
	} else {
		c.freezes = append(c.freezes, span)
	}
}

// observeConnection handles a new transport, whose timestamps are unrelated to those of the previous one.
func (c *capture) observeConnection(now time.Duration) {
	for _, clock := range c.clocks.bySource {
		clock.isDiscontinuous = true
	}
	if c.isFailingOver && c.lastMediaMs > 0 {
		c.freezes = append(c.freezes, recording.Span{StartMs: max(c.lastMediaMs, (now - transportTimeout).Milliseconds()), EndMs: now.Milliseconds()})
	}
	c.isFailingOver = false
}

// getMediaTime returns how far the media has advanced. After a stall, frames still wait in the socket, and their segment must wait too.
func (c *capture) getMediaTime(now time.Duration) time.Duration {
	return max(c.clocks.latestTime, now-maxDelay)
}

// takeDueSegment returns the next segment once no further frame can belong to it, and otherwise nil.
func (c *capture) takeDueSegment(mediaTime time.Duration) *recording.SegmentHeader {
	if endMs := c.header.StartMs + segmentDuration.Milliseconds(); endMs <= (mediaTime - segmentDelay).Milliseconds() {
		return c.takeSegment(endMs)
	}
	return nil
}

// takeLastSegment returns the remaining frames that have arrived by endTime, including audio that lags beyond it.
func (c *capture) takeLastSegment(endTime time.Duration, isFinal bool) *recording.SegmentHeader {
	endMs := endTime.Milliseconds()
	c.markInterruptedVoices(endTime)
	for _, track := range c.videoTracks {
		c.markFrozenCamera(endTime, track)
		if last := track.frames.discardLaterArrivals(endTime); last != nil {
			endMs = max(endMs, last.TimeMs+1)
		}
	}
	for _, track := range c.audioTracks {
		if last := track.frames.discardLaterArrivals(endTime); last != nil {
			endMs = max(endMs, last.TimeMs+opus.GetDurationMs(last.Data))
		}
	}
	c.header.IsFinal = isFinal
	return c.takeSegment((endMs/opus.FrameMs + 1) * opus.FrameMs)
}

func (c *capture) takeSegment(endMs int64) *recording.SegmentHeader {
	segment := c.header
	segment.EndMs, segment.Freezes, segment.Captions, c.captions = endMs, c.freezes, c.captions, nil
	c.header.StartMs, c.freezes, c.clocks.closedTime = endMs, nil, time.Duration(endMs)*time.Millisecond
	for _, track := range c.videoTracks {
		if part := track.takePart(segment.Span); len(part.Spans) > 0 {
			segment.Tracks = append(segment.Tracks, part)
		}
	}
	for _, track := range c.audioTracks {
		segment.Tracks = append(segment.Tracks, track.takePart(segment.Span))
	}
	return &segment
}
