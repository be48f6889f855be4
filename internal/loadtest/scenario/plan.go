package scenario

import (
	"net/netip"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"
)

// SessionID identifies a participant-session: it is the index in Plan.Sessions.
type SessionID uint32

// Plan is everything that the clients do in one run. It is immutable after NewPlan.
type Plan struct {
	Scenario     *Scenario
	Seed         uint64
	Scale        float64
	Meetings     []*Meeting
	Participants []*Participant
	Sessions     []*Session
	// Providers has one entry for each of Scenario.ProviderGroups.
	Providers []*Provider
}

// Meeting is one planned meeting.
type Meeting struct {
	// Index is the position in Plan.Meetings.
	Index int
	// ID is the meeting ID that the clients send, such as classes-12.
	ID         string
	Group      *MeetingGroup
	OriginZone string
	// Members starts with the host, which arrives first.
	Members []*Participant
	// Publishers are the members whose camera is ever on, in member order.
	Publishers []*Participant
	// SpeakerChanges is ascending. The first entry makes the host the speaker at time 0.
	SpeakerChanges []SpeakerChange
	// NoisyMembers are the members whose microphone is audible all the time.
	NoisyMembers []*Participant
	// Screen is the time during which the host shares its screen. Each interval lies within one session.
	Screen   Intervals
	Breakout Breakout
}

// SpeakerChange makes Speaker the one member that sends audio, from At until the next change.
type SpeakerChange struct {
	At      time.Duration
	Speaker *Participant
}

// Participant is one person: one identity, one layout and one access link.
type Participant struct {
	// Index is the position in Plan.Participants.
	Index int
	// MemberIndex is the position in Meeting.Members; the host has 0.
	MemberIndex int
	Meeting     *Meeting
	Layout      *Layout
	LinkClass   *LinkClass
	Provider    *Provider
	// Sessions is ascending and not empty. Each rejoin starts a new one.
	Sessions []*Session
	// Camera is the time during which the camera is on. Each interval lies within one session.
	Camera Intervals
	// HasOpenMicrophone is also set for a member that ever speaks. IsNoisy implies it.
	HasOpenMicrophone, IsNoisy bool
	// LinkPhases is ascending; the first starts at time 0.
	LinkPhases []LinkPhase
	// Addresses is ascending; the first applies from time 0, and each other is an address change.
	Addresses []AddressPhase
	// PageChanges are the ascending times at which the viewer turns to other thumbnails.
	PageChanges []time.Duration
	// KeyframeRequests are the periods in which the viewer requests keyframes of its main tile.
	KeyframeRequests []KeyframeRequestBurst

	random stream
	// firstThumbnail is the index in Meeting.Publishers at which the first page starts.
	firstThumbnail int
}

// Session is one participant-session. It joins at Start and leaves at End, which is at most the
// scenario's duration.
type Session struct {
	ID          SessionID
	Participant *Participant
	Interval
	// IsAbruptLeave means that the client stops at End without sending anything.
	IsAbruptLeave bool

	random                      stream
	droppedAcknowledgementShare float64
}

// AddressPhase gives a participant a loopback source address from Start on.
type AddressPhase struct {
	Start   time.Duration
	Address netip.Addr
}

// KeyframeRequestBurst is a period of repeated keyframe requests.
type KeyframeRequestBurst struct {
	Interval
	RequestsPerSecond float64
}

// Provider is a provider group with its address range.
type Provider struct {
	*ProviderGroup
	// Index is the position in Plan.Providers.
	Index int
	// Prefix contains the source addresses of all the group's participants.
	Prefix netip.Prefix
	// KbpsPerActiveMember is the capacity of the shared downlink, or nil if there is none.
	KbpsPerActiveMember Curve

	// arrivals and departures are the ascending session bounds of the shared link's members.
	arrivals, departures []time.Duration
}

// CountActiveMembers returns the number of sessions that are scheduled on the shared link at a time.
func (p *Provider) CountActiveMembers(at time.Duration) int {
	return countThrough(p.arrivals, at) - countThrough(p.departures, at)
}

// GetSharedKbps returns the total capacity of the shared link, which the provider must have.
func (p *Provider) GetSharedKbps(at time.Duration) float64 {
	return p.KbpsPerActiveMember.Interpolate(at) * float64(max(1, p.CountActiveMembers(at)))
}

// countThrough returns how many of the ascending times are at or before at.
func countThrough(times []time.Duration, at time.Duration) int {
	count, _ := slices.BinarySearch(times, at+1)
	return count
}

// GetIdentity returns the participant ID that the client's token carries in all its sessions.
func (p *Participant) GetIdentity() string { return "p" + strconv.Itoa(p.Index) }

// FindParticipant is the inverse of GetIdentity. It returns nil for any other identity.
func (p *Plan) FindParticipant(identity string) *Participant {
	digits, hasPrefix := strings.CutPrefix(identity, "p")
	index, err := strconv.Atoi(digits)
	if !hasPrefix || err != nil || index < 0 || index >= len(p.Participants) {
		return nil
	}
	return p.Participants[index]
}

// IsHost reports whether the participant is its meeting's host.
func (p *Participant) IsHost() bool { return p.MemberIndex == 0 }

// UsesSharedLink reports whether the participant's downlink passes its provider's shared queue.
func (p *Participant) UsesSharedLink() bool {
	return p.Provider.KbpsPerActiveMember != nil && !p.IsHost()
}

// FindSession returns the session that is scheduled at a time, or nil.
func (p *Participant) FindSession(at time.Duration) *Session {
	for _, session := range p.Sessions {
		if session.Contains(at) {
			return session
		}
	}
	return nil
}

// GetLink returns the parameters of the access link at a time.
func (p *Participant) GetLink(at time.Duration) Link {
	next := sort.Search(len(p.LinkPhases), func(index int) bool { return p.LinkPhases[index].Start > at })
	return p.LinkPhases[max(0, next-1)].Link
}

// GetAddress returns the source address at a time.
func (p *Participant) GetAddress(at time.Duration) netip.Addr {
	next := sort.Search(len(p.Addresses), func(index int) bool { return p.Addresses[index].Start > at })
	return p.Addresses[max(0, next-1)].Address
}

// DeriveSeed returns a seed that depends only on the run's seed, the participant and purpose.
func (p *Participant) DeriveSeed(purpose string) uint64 {
	random := p.random.deriveStream(purpose, 0)
	return random.generator.Uint64()
}

// DropsAcknowledgement reports whether the client discards the first acknowledgement of the
// session's request with this index, and so retries the same request. The join has index 0.
func (s *Session) DropsAcknowledgement(requestIndex int) bool {
	random := s.random.deriveStream("acknowledgement", requestIndex)
	return random.drawFraction() < s.droppedAcknowledgementShare
}
