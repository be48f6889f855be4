package providergroup

import (
	"math/rand/v2"
	"time"

	"github.com/galewood-learning/galemeet/internal/media/allocation"
	"github.com/galewood-learning/galemeet/internal/media/congestion"
)

const (
	// Every layer switch sends a keyframe to the whole meeting, so a small change of the share should touch few
	// meetings: the dither within one has the range minDitherWidth. In a group of a few meetings, one that
	// switches as a whole overloads the link. Among n members the range is ditherMemberCount/n, up to 1.
	minDitherWidth    = 0.1
	ditherMemberCount = 150

	// toleratedMissCount is how many congestion episodes in a row a member may miss and stay limited.
	// One episode is short enough to fall into lost feedback.
	toleratedMissCount = 1

	// ownLinkShare is the share of its own link up to which a member pads, or exceeds the group's share. On
	// a fuller link its controller would take the shared queue for its own.
	ownLinkShare = 0.75
)

// Member is one viewer's state in its group. The zero value is in no group and changes nothing.
type Member struct {
	group *group
	// meetingDither and viewerDither are uniform in [0, 1).
	meetingDither, viewerDither float32
	// episode is the group's latest congestion episode that this member has seen too.
	episode uint32
	// observedEpisode is the latest episode in which the member has reported anything.
	observedEpisode uint32
	// allocatedKbps and demand are from the member's latest allocation. ditherKbps is what the dither added to it.
	allocatedKbps, ditherKbps float32
	demand                    demand
	// congestedKbps is Observation.ProvenKbps at the member's latest congested report.
	congestedKbps float32
	// isCongested means that the member counts in its group's congestedMemberCount.
	isCongested bool
	// hasFairShare means that the group's share has limited the latest allocation.
	hasFairShare bool
}

func (m *Member) setCongested(isCongested bool) {
	if isCongested && !m.isCongested {
		m.group.congestedMemberCount++
	} else if !isCongested && m.isCongested {
		m.group.congestedMemberCount--
	}
	m.isCongested = isCongested
}

func drawDither(seed uint64) float32 { return rand.New(rand.NewPCG(seed, seed)).Float32() }

// computeDither returns a value that is uniform in [0, 1) and close to that of the meeting's others.
func (m *Member) computeDither() float32 {
	dither := m.meetingDither + m.group.ditherWidth*m.viewerDither
	if dither >= 1 {
		dither--
	}
	return dither
}

// Allocate passes the viewer's feedback since the last call to the group, allocates the tiles within
// limits and the group's fair share, and reports the result and the group's instruction to
// controller. Call it after each feedback packet and every congestion.UpdateInterval.
func (m *Member) Allocate(
	controller *congestion.Controller, now time.Duration, tiles []allocation.Tile, audioKbps int, limits allocation.Limits,
) allocation.Result {
	var control congestion.SharedControl
	if g := m.group; g != nil {
		if observation, exists := controller.TakeObservation(); exists {
			g.addObservation(m, observation)
		}
		if m.IsLimited() {
			limits.FairShareKbps, limits.Dither = int(g.shareKbps), m.computeDither()
			limits.BaseShareKbps, limits.MinBaseDither = int(g.getBaseShareKbps(now)), g.getMinBaseDither(now)
			control = g.getControl()
			if g.hasSeparateDownload(controller, now) {
				limits.BaseShareKbps = unlimitedKbps
			} else if control.IsCongested && limits.MinBaseDither >= 1 && len(tiles) > 0 {
				// The queue of a fall has no room for the keyframes of tiles that only baseShareGain admits.
				firstTileKbps := audioKbps + int(tiles[0].Rates.CumulativeKbps[0])
				limits.RaiseKbps = min(limits.RaiseKbps, max(int(g.baseShareKbps/baseShareGain), firstTileKbps))
			}
			limits.EnhancementRaiseKbps = min(limits.EnhancementRaiseKbps, int(max(g.shareKbps, ownLinkShare*float32(controller.EstimateKbps()))))
			control.PaddingKbps = m.getPaddingKbps(now, controller.EstimateKbps())
		} else {
			control.HasSeparateQueue = !g.hasCommonQueue
			if m.hasFairShare && g.phase != phaseIdle {
				// A member that is served first can miss short episodes, and its whole demand would overload a small link.
				controller.LimitUntilTrial(now)
				limits.EnhancementRaiseKbps = 0
			}
		}
		if g.queueMemberCount < minCongestedCount {
			// With more members, the group's own cuts tell their media from other traffic and from a longer route.
			control.QueueMemberCount = int(g.queueMemberCount)
		}
		m.hasFairShare = control.HasFairShare
	}
	result := allocation.Allocate(tiles, audioKbps, limits)
	m.allocatedKbps = float32(result.AllocatedKbps)
	m.demand = demand{baseKbps: float32(min(result.BaseDemandKbps, limits.KeepKbps)), totalKbps: float32(min(result.DemandKbps, limits.KeepKbps))}
	// The next share must not make up for what MinBaseDither withholds.
	isDithered := limits.MinBaseDither <= limits.Dither || result.BaseKbps == result.BaseDemandKbps
	if m.ditherKbps = 0; control.HasFairShare && isDithered {
		m.ditherKbps = m.allocatedKbps - m.demand.getMeanKbps(float32(limits.FairShareKbps), float32(limits.BaseShareKbps))
	}
	if control.HasFairShare && !isDithered {
		m.group.withholdingTime = now
	}
	controller.SetRates(result.AllocatedKbps, result.DemandKbps)
	controller.SetSharedControl(now, control)
	return result
}

// hasSeparateDownload reports whether the member's delay is that of a download on its own line, for which its limits
// already allow. Downloads that start together look like a shared queue, but only that queue drops every member's packets.
func (g *group) hasSeparateDownload(controller *congestion.Controller, now time.Duration) bool {
	if controller.IsDeliveringBesideDownload(now) {
		return true
	}
	// A few viewers on one narrow link also take each other for a download. Together, on all loops, they get no more than that link carries.
	totalKbps := g.overflowKbps * max(g.fleetCount/float32(g.memberCount), 1)
	return controller.YieldsToDownload(now) && (g.overflowKbps == 0 || !controller.CanBottleneckCarry(int(totalKbps)))
}

// IsLimited reports whether the member is behind the bottleneck of a group that limits its members.
func (m *Member) IsLimited() bool {
	g := m.group
	if g == nil || g.phase == phaseIdle {
		return false
	}
	missCount := g.episode - m.episode
	if g.phase == phaseMeasuring && missCount > 0 && g.episode != g.firstEpisode {
		missCount-- // The current episode is not over.
	}
	return missCount <= toleratedMissCount || m.isSilent()
}

// isSilent reports whether the member has reported nothing since the group became limited. That is
// what a member does whose packets are all dropped.
func (m *Member) isSilent() bool { return m.observedEpisode < m.group.firstEpisode }

// getPaddingKbps returns what this member would add on average if the share rose by the group's ramp.
func (m *Member) getPaddingKbps(now time.Duration, estimateKbps int) int {
	linkKbps := ownLinkShare * float32(estimateKbps)
	usefulKbps := min(m.demand.totalKbps/targetLoad, linkKbps) - m.group.shareKbps
	return int(max(min(m.group.getRampKbps(now), usefulKbps, linkKbps-m.allocatedKbps), 0))
}
