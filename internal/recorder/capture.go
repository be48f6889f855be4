package recorder

import (
	"cmp"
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
	cameraCount = 2
)

// capture turns the media of one session into segments. It does no I/O, and its times count from the join.
type capture struct {
	scope signaling.RecordingScope
	// header describes the next segment, without its end and content.
	header recording.SegmentHeader
	// permittedIDs has the participant IDs of the members within scope, by member index.
	permittedIDs map[uint32]string
	// participantIDs has everybody of whom media was captured.
	participantIDs []string
	clocks         sourceClocks
	// videoTracks has the screen and then the cameras.
	videoTracks []*videoTrack
	audioTracks []*audioTrack
	freezes     []recording.Span
	captions    []captions.Cue
	lastMediaMs int64
	// isFailingOver lasts from the loss of a transport until the next one is connected.
	isFailingOver bool
}

func newCapture(scope signaling.RecordingScope, session uint64, startTime time.Time) *capture {
	c := &capture{scope: scope, header: recording.SegmentHeader{Session: session, SessionStartUnixMs: startTime.UnixMilli()}, permittedIDs: map[uint32]string{}, clocks: sourceClocks{bySource: map[signaling.SourceID]*sourceClock{}}}
	for _, name := range []recording.TrackName{recording.TrackScreen, recording.TrackFirstCamera, recording.TrackSecondCamera} {
		c.videoTracks = append(c.videoTracks, &videoTrack{Track: recording.Track{Name: name}})
	}
	c.audioTracks = []*audioTrack{{name: recording.TrackFirstAudio}, {name: recording.TrackSecondAudio}, {name: recording.TrackThirdAudio}}
	return c
}

// selectSources assigns the video tracks, and returns their subscriptions. It reorders members.
func (c *capture) selectSources(now time.Duration, members []signaling.Member, speaker signaling.Speaker) (subscriptions []client.Subscription) {
	members = slices.DeleteFunc(members, func(member signaling.Member) bool {
		return member.Room != 0 || member.Role != signaling.RoleTeacher && c.scope != signaling.ScopeEveryone
	})
	clear(c.permittedIDs)
	for _, member := range members {
		c.permittedIDs[member.Index] = member.ID
	}
	members = slices.DeleteFunc(members, func(member signaling.Member) bool { return !member.Camera && !member.Screen })
	getRank := func(member signaling.Member) int {
		return slices.Index([]bool{member.Spotlighted, member.Index == speaker.Current, member.Role == signaling.RoleTeacher, member.Index == speaker.Previous, true}, true)
	}
	slices.SortStableFunc(members, func(a, b signaling.Member) int { return cmp.Compare(getRank(a), getRank(b)) })
	var screens, cameras []signaling.SourceID
	for _, member := range members {
		if member.Screen && len(screens) == 0 {
			screens = append(screens, signaling.MakeSourceID(member.Index, signaling.SourceScreen))
		}
		isListener := member.Role != signaling.RoleTeacher && !member.Spotlighted && member.Index != speaker.Current && member.Index != speaker.Previous
		if member.Camera && len(cameras) < cameraCount && !isListener {
			cameras = append(cameras, signaling.MakeSourceID(member.Index, signaling.SourceCamera))
		}
	}
	assignSources(now, c.videoTracks[:1], screens)
	assignSources(now, c.videoTracks[1:], cameras)
	for _, track := range c.videoTracks {
		if track.source != 0 {
			subscriptions = append(subscriptions, client.Subscription{SourceID: track.source, MaxLayer: signaling.LayerCount - 1})
		}
	}
	return subscriptions
}

// assignSources keeps each source on its track. sources is no longer than tracks.
func assignSources(now time.Duration, tracks []*videoTrack, sources []signaling.SourceID) {
	for _, track := range tracks {
		if !slices.Contains(sources, track.source) {
			track.setSource(now.Milliseconds(), 0)
		}
	}
	for _, source := range sources {
		if findVideoTrack(tracks, source) == nil {
			findVideoTrack(tracks, 0).setSource(now.Milliseconds(), source)
		}
	}
}

func findVideoTrack(tracks []*videoTrack, source signaling.SourceID) *videoTrack {
	if index := slices.IndexFunc(tracks, func(track *videoTrack) bool { return track.source == source }); index >= 0 {
		return tracks[index]
	}
	return nil
}

// acceptFrame returns the time of a frame whose publisher is within the scope.
func (c *capture) acceptFrame(now time.Duration, source signaling.SourceID, timestamp uint32) (timeMs int64, isPermitted bool) {
	participantID, isPermitted := c.permittedIDs[source.GetMemberIndex()]
	if !isPermitted {
		return 0, false
	}
	c.addParticipant(participantID)
	c.lastMediaMs = now.Milliseconds()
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
	c.captions = append(c.captions, captions.Cue{StartMs: (now - event.Age).Milliseconds(), DurationMs: event.DurationMs, Speaker: cmp.Or(event.Name, event.SpeakerID), Text: event.Text})
}

// addPicture reports whether the source should send a keyframe.
func (c *capture) addPicture(now time.Duration, event *client.PictureEvent) (needsKeyframe bool) {
	track := findVideoTrack(c.videoTracks, event.SourceID)
	if track == nil {
		return false
	}
	timeMs, isPermitted := c.acceptFrame(now, event.SourceID, event.Timestamp)
	// A screen has no pictures while its content stays the same.
	if event.Keyframe && track.Name != recording.TrackScreen && track.hasOpenSpan() && timeMs-track.lastPictureMs >= minFreezeMs {
		c.freezes = append(c.freezes, recording.Span{StartMs: track.lastPictureMs, EndMs: timeMs})
	}
	return isPermitted && track.addPicture(timeMs, &event.Picture)
}

func (c *capture) addAudio(now time.Duration, event *client.AudioEvent) {
	if timeMs, isPermitted := c.acceptFrame(now, event.SourceID, event.Timestamp); isPermitted {
		selectAudioTrack(c.audioTracks, event.SourceID, timeMs).addPacket(event.SourceID, timeMs, event.Data)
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

// takeLastSegment returns all remaining frames.
func (c *capture) takeLastSegment(now time.Duration, isFinal bool) *recording.SegmentHeader {
	endMs := now.Milliseconds()
	for _, track := range c.videoTracks {
		endMs = max(endMs, track.nextMs)
	}
	for _, track := range c.audioTracks {
		endMs = max(endMs, track.endMs)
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
