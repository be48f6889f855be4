package score

import (
	"math"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

// rampStep is the resolution of the fair share while a shared link's capacity falls.
const rampStep = 100 * time.Millisecond

// accessLink is the scheduled capacity of one participant's link. An outage has capacity 0.
type accessLink struct {
	// physicalKbps is the downlink rate, and downlinkKbps its fair share beside cross traffic.
	// On a trace they are the means of each second. uplinkKbps is a fair share too.
	physicalKbps, downlinkKbps, uplinkKbps stepFunction
	// oneWayDelay is half the base RTT, in nanoseconds.
	oneWayDelay stepFunction
	// traceFalls are the sustained changes of a trace.
	traceFalls []capacityChange
	// reductions has an interval of zero length for each reduction of the downlink's capacity.
	reductions []interval
	// shared is nil unless the downlink passes a provider's shared link.
	shared *sharedLink
}

func (s *Scorer) newAccessLink(participant *scenario.Participant) *accessLink {
	link := &accessLink{}
	for index, phase := range participant.LinkPhases {
		period := makeInterval(phase.Start, s.Plan.Scenario.Duration)
		if index+1 < len(participant.LinkPhases) {
			period.End = participant.LinkPhases[index+1].Start
		}
		switch {
		case IsOutage(phase.Link):
			// A link that fails in one direction carries no feedback for the other.
			phase.UplinkKbps = 0
			link.appendDownlinkStep(phase.Start, 0, phase.Link)
		case phase.Trace != nil:
			link.appendTrace(participant, period, phase.Link)
		default:
			link.appendDownlinkStep(phase.Start, phase.DownlinkKbps, phase.Link)
		}
		link.uplinkKbps = link.uplinkKbps.appendStep(phase.Start, phase.UplinkKbps/float64(1+phase.Uploads.CountFlows()))
		link.oneWayDelay = link.oneWayDelay.appendStep(phase.Start, float64(phase.RTT/2))
	}
	link.reductions = slices.DeleteFunc(link.downlinkKbps.listReductions(), func(reduction interval) bool {
		return isTraceStep(participant, reduction.Start) && link.downlinkKbps.getValue(reduction.Start) > 0
	})
	for _, fall := range link.traceFalls {
		link.reductions = append(link.reductions, makeInterval(fall.Start, fall.Start))
	}
	return link
}

func (l *accessLink) appendDownlinkStep(at time.Duration, kbps float64, parameters scenario.Link) {
	l.physicalKbps = l.physicalKbps.appendStep(at, kbps)
	l.downlinkKbps = l.downlinkKbps.appendStep(at, divideAmongFlows(kbps, parameters))
}

func divideAmongFlows(kbps float64, parameters scenario.Link) float64 {
	return kbps / float64(1+parameters.Downloads.CountFlows())
}

// IsOutage reports whether a link carries nothing in at least one direction.
func IsOutage(link scenario.Link) bool {
	return link.LossRate >= 1 || link.UplinkKbps == 0 || link.DownlinkKbps == 0 && link.Trace == nil
}

// getLowestDownlinkKbps returns the lowest downlink capacity from at-window to at.
func (l *accessLink) getLowestDownlinkKbps(at, window time.Duration) float64 {
	kbps := l.downlinkKbps.getLowest(at, window)
	if l.shared != nil {
		kbps = min(kbps, l.shared.fairShareKbps.getLowest(at, window))
	}
	return kbps
}

// listAddressChanges returns an interval of zero length for each address change.
func listAddressChanges(participant *scenario.Participant) []interval {
	var changes []interval
	for _, phase := range participant.Addresses[1:] {
		changes = append(changes, makeInterval(phase.Start, phase.Start))
	}
	return changes
}

// sharedLink is the schedule of one provider's shared downlink.
type sharedLink struct {
	provider *scenario.Provider
	// fairShareKbps is the max-min fair share; it is infinite while every member's demand fits.
	fairShareKbps stepFunction
	// demandKbps is the sum over the members of the lower of their requested and link rates.
	demandKbps stepFunction
	changes    []sharedChange
}

// sharedChange is a rising or falling part of a shared capacity curve.
type sharedChange struct {
	interval
	isReduction bool
	// holdEnd is the start of the next change, or the end of the run.
	holdEnd time.Duration
}

func (s *Scorer) newSharedLink(provider *scenario.Provider) *sharedLink {
	curve, duration := provider.KbpsPerActiveMember, s.Plan.Scenario.Duration
	if curve == nil {
		return nil
	}
	link := &sharedLink{provider: provider}
	var times []time.Duration
	for index := 1; index < len(curve) && curve[index-1].At < duration; index++ {
		previous, point := curve[index-1], curve[index]
		times = append(times, previous.At, point.At)
		if point.Value != previous.Value {
			if len(link.changes) > 0 {
				link.changes[len(link.changes)-1].holdEnd = previous.At
			}
			link.changes = append(link.changes, sharedChange{makeInterval(previous.At, point.At), point.Value < previous.Value, duration})
		}
		for at := previous.At; at < min(point.At, duration) && point.Value < previous.Value; at += rampStep {
			times = append(times, at)
		}
	}
	for second := range s.GetSecondCount() {
		times = append(times, time.Duration(second)*time.Second)
	}
	members := map[*scenario.Participant]*accessLink{}
	for _, participant := range s.Plan.Participants {
		if participant.Provider == provider && participant.UsesSharedLink() && participant.Meeting.Group.MediaMode == scenario.MediaFull {
			members[participant] = s.newAccessLink(participant)
		}
	}
	for _, part := range splitInterval(makeInterval(0, duration), times) {
		fairShareKbps, demandKbps := s.computeFairShare(members, part.Start, provider.GetSharedKbps(part.Start))
		link.fairShareKbps = link.fairShareKbps.appendStep(part.Start, fairShareKbps)
		link.demandKbps = link.demandKbps.appendStep(part.Start, demandKbps)
	}
	return link
}

// findNextRise returns the start of the first rising change after a time, or Never.
func (l *sharedLink) findNextRise(after time.Duration) time.Duration {
	for _, change := range l.changes {
		if !change.isReduction && change.Start >= after {
			return change.Start
		}
	}
	return Never
}

// computeFairShare divides capacityKbps by max-min fairness. A member's claim is the capacity at
// which its reference allocation is complete, limited by its own link.
func (s *Scorer) computeFairShare(members map[*scenario.Participant]*accessLink, at time.Duration, capacityKbps float64) (fairShareKbps, demandKbps float64) {
	var claims []float64
	for participant, link := range members {
		if participant.FindSession(at) == nil {
			continue
		}
		requestedKbps := s.getPriorityKbps(participant, at)
		for _, tile := range participant.SelectTiles(at, nil, func(*scenario.Session) bool { return true }) {
			requestedKbps += s.videoKbps[tile.MaxLayer]
		}
		linkKbps := link.downlinkKbps.getValue(at)
		claims = append(claims, min(linkKbps, requestedKbps/referenceCapacityShare))
		demandKbps += min(linkKbps, requestedKbps)
	}
	slices.Sort(claims)
	for index, claim := range claims {
		if share := capacityKbps / float64(len(claims)-index); claim > share {
			return share, demandKbps
		}
		capacityKbps -= claim
	}
	return math.Inf(1), demandKbps
}

// hearsSpeaker reports whether the scheduled speaker adds an audio stream for viewer.
func hearsSpeaker(viewer *scenario.Participant, at time.Duration) bool {
	speaker := viewer.GetRoomSpeaker(at)
	return speaker != viewer && !speaker.IsNoisy && speaker.IsAudible(at)
}

// getPriorityKbps returns the rate that is scheduled for a viewer before its tiles: the audio of the
// speaker, of browsers and of noisy members, as far as it has slots, and a shared screen.
func (s *Scorer) getPriorityKbps(viewer *scenario.Participant, at time.Duration) (kbps float64) {
	audibleCount := 0
	if hearsSpeaker(viewer, at) {
		audibleCount++
	}
	for _, joinTime := range s.browserMicrophones[viewer.Meeting] {
		if joinTime <= at && audibleCount < signaling.MaxAudioSlotCount {
			audibleCount++
		}
	}
	for _, member := range viewer.Meeting.NoisyMembers {
		if member != viewer && audibleCount < signaling.MaxAudioSlotCount && member.IsAudible(at) && member.SharesRoomWith(viewer, at) {
			audibleCount++
		}
	}
	if viewer.IsWatchingScreen(at) {
		kbps = s.screenKbps
	}
	return kbps + float64(audibleCount)*s.audioKbps
}
