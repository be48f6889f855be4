package scenario

import (
	"cmp"
	"fmt"
	"math"
	"math/bits"
	"net/netip"
	"slices"
	"strconv"
	"time"
)

const (
	// maxParticipantCount bounds the memory of a plan to a few gigabytes.
	maxParticipantCount = 5_000_000
	// minSessionDuration is the admission deadline. No departure or rejoin ends a session sooner,
	// because such a session could count as refused although its join was on time.
	minSessionDuration = 5 * time.Second
	// clientPrefixBits is the length of 127.128.0.0/9, which the providers divide evenly.
	// The lower half of the loopback range is left to the servers.
	clientPrefixBits = 9
)

// NewPlan derives the plan of a run. scale multiplies each meeting_count, which is then rounded
// and at least 1. Equal arguments give equal plans.
func NewPlan(scenario *Scenario, seed uint64, scale float64) (*Plan, error) {
	if !(scale > 0) || math.IsInf(scale, 0) {
		return nil, fmt.Errorf("scale must be a finite number greater than 0, got %v", scale)
	}
	expectedCount := 0.0
	for _, group := range scenario.MeetingGroups {
		expectedCount += scaleMeetingCount(group, scale) * float64(group.Size[0]+group.Size[1]+group.Size[2]) / 3
	}
	if expectedCount > maxParticipantCount {
		return nil, fmt.Errorf("scenario %s at scale %v has about %.0f participants; the limit is %d", scenario.Name, scale, expectedCount, maxParticipantCount)
	}
	plan := &Plan{Scenario: scenario, Seed: seed, Scale: scale}
	plan.addProviders()
	root := newStream(seed)
	for groupIndex := range scenario.MeetingGroups {
		group := &scenario.MeetingGroups[groupIndex]
		for number := range int(scaleMeetingCount(*group, scale)) {
			plan.addMeeting(group, number, root.deriveStream(group.Name, number))
		}
	}
	plan.indexSharedLinks()
	if err := plan.assignAddresses(); err != nil {
		return nil, err
	}
	return plan, nil
}

func scaleMeetingCount(group MeetingGroup, scale float64) float64 {
	return max(1, math.Round(float64(group.MeetingCount)*scale))
}

func countPublishers(share float64, size int) int {
	return max(1, int(math.Round(share*float64(size))))
}

func (p *Plan) addProviders() {
	groups := p.Scenario.ProviderGroups
	prefixBits := min(32, clientPrefixBits+bits.Len(uint(len(groups)-1)))
	for index := range groups {
		offset := index << (32 - prefixBits)
		address := netip.AddrFrom4([4]byte{127, byte(128 + offset>>16), byte(offset >> 8), byte(offset)})
		provider := &Provider{ProviderGroup: &groups[index], Index: index, Prefix: netip.PrefixFrom(address, prefixBits)}
		for _, change := range p.Scenario.LinkChanges {
			if change.Type == ChangeSharedCapacityCurve && change.Target.Name == provider.Name {
				provider.KbpsPerActiveMember = change.KbpsPerActiveMember
			}
		}
		p.Providers = append(p.Providers, provider)
	}
}

func (p *Plan) addMeeting(group *MeetingGroup, number int, random stream) {
	zones := p.Scenario.Cluster.Zones
	meeting := &Meeting{
		Index: len(p.Meetings), ID: group.Name + "-" + strconv.Itoa(number), Group: group,
		OriginZone: zones[drawByShare(&random, zones, getZoneShare)].Name,
	}
	size := int(math.Round(random.drawTriangular(float64(group.Size[0]), float64(group.Size[1]), float64(group.Size[2]))))
	for index, presence := range drawPresences(group, size, &random) {
		presence.End = min(presence.End, p.Scenario.Duration)
		if presence.GetDuration() > 0 {
			p.addParticipant(meeting, presence, random.deriveStream("member", index))
		}
	}
	if len(meeting.Members) == 0 {
		return
	}
	p.planCamerasAndSpeakers(meeting, &random)
	p.Meetings = append(p.Meetings, meeting)
}

// drawPresences returns each member's time from first arrival to last departure, the host first.
func drawPresences(group *MeetingGroup, size int, random *stream) []Interval {
	meetingStart, meetingEnd := random.drawTime(group.ArrivalCDF), random.drawTime(group.DepartureCDF)
	presences := make([]Interval, size)
	earliest := 0
	for index := range presences {
		member := random.deriveStream("presence", index)
		presence := Interval{member.drawTime(group.ArrivalCDF), member.drawTime(group.DepartureCDF)}
		if group.ArrivalUnit == UnitMeeting {
			presence.Start = meetingStart
			if index > 0 {
				presence.Start += member.drawDuration(DurationRange{Max: group.MemberArrivalSpread})
			}
		}
		if group.DepartureUnit == UnitMeeting {
			presence.End = meetingEnd
		}
		presence.End = max(presence.End, presence.Start+minSessionDuration)
		presences[index] = presence
		if presence.Start < presences[earliest].Start {
			earliest = index
		}
	}
	presences[0], presences[earliest] = presences[earliest], presences[0]
	return presences
}

func (p *Plan) addParticipant(meeting *Meeting, presence Interval, random stream) {
	s, layoutShares := p.Scenario, meeting.Group.LayoutShares
	participant := &Participant{
		Index: len(p.Participants), MemberIndex: len(meeting.Members), Meeting: meeting, random: random,
		Layout:    s.findLayout(layoutShares[drawByShare(&random, layoutShares, getNamedShare)].Name),
		LinkClass: &s.LinkClasses[drawByShare(&random, s.LinkClasses, getLinkClassShare)],
		Provider:  p.Providers[drawByShare(&random, s.ProviderGroups, getProviderShare)],
	}
	if participant.IsHost() {
		participant.LinkClass = &s.LinkClasses[0]
	}
	p.addSessions(participant, presence)
	participant.LinkPhases = s.planLink(participant)
	participant.PageChanges = participant.drawActionTimes("page", s.Churn.PageChangesPerMinute)
	participant.Addresses = []AddressPhase{{}}
	for _, at := range participant.drawActionTimes("address", s.Churn.AddressChangesPerMinute) {
		participant.Addresses = append(participant.Addresses, AddressPhase{Start: at})
	}
	meeting.Members = append(meeting.Members, participant)
	p.Participants = append(p.Participants, participant)
}

// addSessions splits presence into sessions at the participant's rejoins.
func (p *Plan) addSessions(participant *Participant, presence Interval) {
	churn := p.Scenario.Churn
	addSession := func(interval Interval) {
		random := participant.random.deriveStream("session", len(participant.Sessions))
		session := &Session{
			ID: SessionID(len(p.Sessions)), Participant: participant, Interval: interval,
			IsAbruptLeave: interval.End < p.Scenario.Duration && random.drawFraction() < churn.AbruptLeaveShare,
			random:        random, droppedAcknowledgementShare: churn.DroppedAcknowledgementShare,
		}
		participant.Sessions = append(participant.Sessions, session)
		p.Sessions = append(p.Sessions, session)
	}
	random := participant.random.deriveStream("rejoin", 0)
	for _, leave := range random.drawPoissonTimes(churn.RejoinsPerMinute, presence) {
		// The millisecond keeps the camera intervals of consecutive sessions apart.
		rejoin := leave + max(time.Millisecond, random.drawDuration(churn.RejoinDelay))
		if leave-presence.Start >= minSessionDuration && presence.End-rejoin >= minSessionDuration {
			addSession(Interval{presence.Start, leave})
			presence.Start = rejoin
		}
	}
	addSession(presence)
}

// drawActionTimes returns the times of a Poisson process that runs while the participant is present.
func (p *Participant) drawActionTimes(purpose string, eventsPerMinute float64) []time.Duration {
	var times []time.Duration
	for _, session := range p.Sessions {
		random := session.random.deriveStream(purpose, 0)
		times = append(times, random.drawPoissonTimes(eventsPerMinute, session.Interval)...)
	}
	return times
}

func (p *Plan) indexSharedLinks() {
	for _, session := range p.Sessions {
		if provider := session.Participant.Provider; session.Participant.UsesSharedLink() {
			provider.arrivals = append(provider.arrivals, session.Start)
			provider.departures = append(provider.departures, session.End)
		}
	}
	for _, provider := range p.Providers {
		slices.Sort(provider.arrivals)
		slices.Sort(provider.departures)
	}
}

// assignAddresses gives every address phase its own address, consecutively within each provider.
func (p *Plan) assignAddresses() error {
	lastAddresses := make([]netip.Addr, len(p.Providers))
	for _, participant := range p.Participants {
		provider := participant.Provider
		for index := range participant.Addresses {
			address := cmp.Or(lastAddresses[provider.Index], provider.Prefix.Addr()).Next()
			if !provider.Prefix.Contains(address.Next()) {
				return fmt.Errorf("provider %s needs more source addresses than its range %s has; use fewer provider_groups", provider.Name, provider.Prefix)
			}
			participant.Addresses[index].Address, lastAddresses[provider.Index] = address, address
		}
	}
	return nil
}
