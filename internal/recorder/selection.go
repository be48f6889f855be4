package recorder

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
)

const (
	cameraCount = 2
	// speechLevel, in -dBov, and anything louder can make a member the dominant speaker.
	speechLevel = 54
	// speakerCameraDuration is how long a student's camera stays recorded after the student's speech. It spans a teacher's short reply.
	speakerCameraDuration = 10 * time.Second
)

// selection decides whose media a capture stores. Its maps are by member index.
type selection struct {
	// permittedIDs has the participant IDs of the members within the scope.
	permittedIDs map[uint32]string
	// uninformedIndexes has the members who have not confirmed the notice. It is nil until the first signaling.NoticeProgress.
	uninformedIndexes map[uint32]bool
	// consentTimes has the time since which a member is known to be informed and within the scope. Earlier speech is not stored.
	consentTimes map[uint32]time.Duration
	// rejectionStartTimes has the first arrival of a member's speech that may precede the consent.
	rejectionStartTimes map[uint32]time.Duration
	// speechEndTimes has the time until which a member counts as speaking.
	speechEndTimes map[uint32]time.Duration
	// videoMembers has the members within the scope with a camera or a screen, in the order of their priority.
	videoMembers []signaling.Member
	speaker      signaling.Speaker
	// hasNewSources is set from an assignment of the video tracks until takeSubscriptions.
	hasNewSources bool
}

// selectSources follows a change of the roster or of the speaker. It modifies members.
func (c *capture) selectSources(now time.Duration, members []signaling.Member, speaker signaling.Speaker) {
	members = slices.DeleteFunc(members, func(member signaling.Member) bool {
		return member.Room != signaling.MainRoom || !c.scope.IncludesRole(member.Role)
	})
	previousIDs := c.permittedIDs
	c.permittedIDs = make(map[uint32]string, len(members))
	for _, member := range members {
		c.permittedIDs[member.Index] = member.ID
		if _, wasPermitted := previousIDs[member.Index]; !wasPermitted && c.uninformedIndexes != nil {
			c.consentTimes[member.Index] = now
		}
	}
	videoMembers := slices.DeleteFunc(slices.Clone(members), func(member signaling.Member) bool { return !member.Camera && !member.Screen })
	getRank := func(member signaling.Member) int {
		return slices.Index([]bool{member.Spotlighted, member.Index == speaker.Current, member.Role == signaling.RoleTeacher, member.Index == speaker.Previous, true}, true)
	}
	slices.SortStableFunc(videoMembers, func(a, b signaling.Member) int { return cmp.Compare(getRank(a), getRank(b)) })
	c.videoMembers, c.speaker = videoMembers, speaker
	c.assignVideoTracks(now)
	c.observeMembers(now, previousIDs, members)
}

// observeNotices takes progress, whose field Pending is set if isComplete. A confirmation holds for the whole session.
func (c *capture) observeNotices(now time.Duration, progress *signaling.NoticeProgress, isComplete bool) {
	wasUninformed := maps.Clone(c.uninformedIndexes)
	if isComplete {
		pendingIndexes := map[uint32]bool{}
		for _, index := range progress.Pending {
			pendingIndexes[index] = true
		}
		maps.DeleteFunc(pendingIndexes, func(index uint32, _ bool) bool { return c.uninformedIndexes != nil && !c.uninformedIndexes[index] })
		c.uninformedIndexes = pendingIndexes
	}
	for _, index := range progress.Confirmed {
		delete(c.uninformedIndexes, index)
	}
	for index := range c.permittedIDs {
		if wasUninformed == nil || wasUninformed[index] {
			c.consentTimes[index] = now
		}
	}
	c.assignVideoTracks(now)
}

// observeSpeech follows a stored audio frame with level.
func (c *capture) observeSpeech(now time.Duration, memberIndex uint32, level uint8) {
	if level > speechLevel {
		return
	}
	isOnset := now >= c.speechEndTimes[memberIndex]
	if c.speechEndTimes[memberIndex] = now + speakerCameraDuration; isOnset {
		c.assignVideoTracks(now)
	}
}

// expireSpeech precedes a picture of the member.
func (c *capture) expireSpeech(now time.Duration, memberIndex uint32) {
	if endTime, hasSpoken := c.speechEndTimes[memberIndex]; hasSpoken && now >= endTime {
		delete(c.speechEndTimes, memberIndex)
		c.assignVideoTracks(now)
	}
}

func (s *selection) isCameraRecorded(now time.Duration, member *signaling.Member) bool {
	isSpeaking := member.Microphone && now < s.speechEndTimes[member.Index] && (member.Index == s.speaker.Current || member.Index == s.speaker.Previous)
	return member.Camera && (member.Role == signaling.RoleTeacher || member.Spotlighted || isSpeaking)
}

func (c *capture) assignVideoTracks(now time.Duration) {
	var screens, cameras []signaling.SourceID
	for _, member := range c.videoMembers {
		if c.uninformedIndexes[member.Index] {
			continue
		}
		if member.Screen && len(screens) == 0 {
			screens = append(screens, signaling.MakeSourceID(member.Index, signaling.SourceScreen))
		}
		if len(cameras) < cameraCount && c.isCameraRecorded(now, &member) {
			cameras = append(cameras, signaling.MakeSourceID(member.Index, signaling.SourceCamera))
		}
	}
	c.assignSources(now, c.videoTracks[:1], screens)
	c.assignSources(now, c.videoTracks[1:], cameras)
	c.hasNewSources = true
}

// takeSubscriptions returns those of the video tracks, unless they are known to be the same as at the previous call.
func (c *capture) takeSubscriptions() (subscriptions []client.Subscription, mayDiffer bool) {
	if !c.hasNewSources {
		return nil, false
	}
	for _, track := range c.videoTracks {
		if track.source != 0 {
			subscriptions = append(subscriptions, client.Subscription{SourceID: track.source, MaxLayer: signaling.LayerCount - 1})
		}
	}
	c.hasNewSources = false
	return subscriptions, true
}

// assignSources keeps each source on its track. sources is no longer than tracks.
func (c *capture) assignSources(now time.Duration, tracks []*videoTrack, sources []signaling.SourceID) {
	for _, track := range tracks {
		if !slices.Contains(sources, track.source) {
			c.markFrozenCamera(now, track)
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
