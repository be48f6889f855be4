package scenario

import (
	"slices"
	"sort"
	"time"
)

// Tile is one requested video source.
type Tile struct {
	// Source is the publisher's session.
	Source   *Session
	MaxLayer int
}

// GetSpeaker returns the scheduled speaker at a time. It sends audio while it is in the meeting.
func (m *Meeting) GetSpeaker(at time.Duration) *Participant {
	return m.SpeakerChanges[m.findSpeakerChange(at)].Speaker
}

func (m *Meeting) findSpeakerChange(at time.Duration) int {
	return max(0, sort.Search(len(m.SpeakerChanges), func(index int) bool { return m.SpeakerChanges[index].At > at })-1)
}

// findPreviousSpeaker returns who spoke before the latest turn of speaker, or nil.
func (m *Meeting) findPreviousSpeaker(speaker *Participant, at time.Duration) *Participant {
	for index := m.findSpeakerChange(at); index > 0; index-- {
		if m.SpeakerChanges[index].Speaker == speaker {
			return m.SpeakerChanges[index-1].Speaker
		}
	}
	return nil
}

// SelectTiles returns the tiles that the viewer requests at a time, in priority order. The first
// is the main tile: the speaker, else the previous speaker, else another publisher.
// A shared screen is no tile, but takes one's slot and leaves the others at layer 0.
//
// speaker is the speaker that the viewer knows of; nil stands for the scheduled one. A publisher
// is eligible while its camera is scheduled on and isPublishing accepts its session.
//
// The result depends on the arguments alone. A client passes what the servers announced, and the
// checker passes the schedule and the admissions, so a late announcement counts against the servers.
func (p *Participant) SelectTiles(at time.Duration, speaker *Participant, isPublishing func(*Session) bool) []Tile {
	meeting := p.Meeting
	if speaker == nil || meeting.Breakout.Contains(at) {
		speaker = p.GetRoomSpeaker(at)
	}
	isEligible := func(publisher *Participant) bool { return p.canWatch(publisher, at, isPublishing) }
	main := speaker
	if !isEligible(main) {
		main = meeting.findPreviousSpeaker(speaker, at)
	}
	if !isEligible(main) {
		index := slices.IndexFunc(meeting.Publishers, isEligible)
		if index < 0 {
			return nil
		}
		main = meeting.Publishers[index]
	}
	tiles := p.appendThumbnails([]Tile{{main.FindSession(at), p.Layout.MainMaxLayer}}, at, func(publisher *Participant) bool { return publisher != main && isEligible(publisher) })
	slices.SortFunc(tiles[1:], compareMemberIndexes)
	if p.IsWatchingScreen(at) {
		tiles[0].MaxLayer = 0
		return tiles[:min(len(tiles), p.Layout.ThumbnailCount)]
	}
	return tiles
}

func (p *Participant) canWatch(publisher *Participant, at time.Duration, isPublishing func(*Session) bool) bool {
	return publisher != nil && publisher != p && p.SharesRoomWith(publisher, at) && publisher.Camera.Contains(at) && isPublishing(publisher.FindSession(at))
}

// appendThumbnails adds the eligible publishers from the start of the viewer's page, until tiles has one more than ThumbnailCount.
func (p *Participant) appendThumbnails(tiles []Tile, at time.Duration, isEligible func(*Participant) bool) []Tile {
	publishers := p.Meeting.Publishers
	first := p.firstThumbnail + countThrough(p.PageChanges, at)*p.Layout.ThumbnailCount
	for offset := 0; offset < len(publishers) && len(tiles) <= p.Layout.ThumbnailCount; offset++ {
		if publisher := publishers[(first+offset)%len(publishers)]; isEligible(publisher) {
			tiles = append(tiles, Tile{Source: publisher.FindSession(at)})
		}
	}
	return tiles
}

func compareMemberIndexes(a, b Tile) int {
	return a.Source.Participant.MemberIndex - b.Source.Participant.MemberIndex
}

// ListThumbnailCandidates returns, in priority order, the thumbnails that SelectTiles can return for any speaker.
// It omits the speaker or, if that is not among them, surplus. The arguments are those of a call that returned tiles.
func (p *Participant) ListThumbnailCandidates(at time.Duration, isPublishing func(*Session) bool) (candidates []Tile, surplus Tile) {
	candidates = p.appendThumbnails(nil, at, func(publisher *Participant) bool { return p.canWatch(publisher, at, isPublishing) })
	surplus = candidates[len(candidates)-1]
	slices.SortFunc(candidates, compareMemberIndexes)
	return candidates, surplus
}

// IsWatchingScreen reports whether the host's screen is scheduled for the participant at a time.
func (p *Participant) IsWatchingScreen(at time.Duration) bool {
	return !p.IsHost() && p.Meeting.Screen.Contains(at)
}

// IsAudible reports whether the participant sends speech or noise at a time.
func (p *Participant) IsAudible(at time.Duration) bool {
	return (p.IsNoisy || p.GetRoomSpeaker(at) == p) && p.FindSession(at) != nil
}

// ListTileChangeTimes returns the ascending times at which the schedule can change the tiles of
// the meeting's members: starts and stops of cameras, screens and rooms, and speaker changes. Each viewer adds its own
// PageChanges.
func (m *Meeting) ListTileChangeTimes() []time.Duration {
	var times []time.Duration
	for _, publisher := range m.Publishers {
		for _, interval := range publisher.Camera {
			times = append(times, interval.Start, interval.End)
		}
	}
	for _, interval := range m.Screen {
		times = append(times, interval.Start, interval.End)
	}
	if m.Breakout.RoomCount > 0 {
		times = append(times, m.Breakout.Start, m.Breakout.End)
	}
	for _, change := range m.SpeakerChanges[1:] {
		times = append(times, change.At)
	}
	slices.Sort(times)
	return slices.Compact(times)
}
