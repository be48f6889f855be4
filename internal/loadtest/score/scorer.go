package score

import (
	"math"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

// The limits that define a smooth viewer.
const (
	// JoinDeadline bounds the admission, an answer to an attempt, and the first main-tile picture.
	JoinDeadline = 5 * time.Second
	// ShiftDeadline is the time within which the layers must fit a reduced capacity.
	ShiftDeadline = 2 * time.Second

	renderDeadline          = 400 * time.Millisecond
	freezeThreshold         = 183 * time.Millisecond
	minTileTime             = 5 * time.Second
	maxMainFreezeShare      = 0.01
	maxThumbnailFreezeShare = 0.02
	maxMainFreeze           = time.Second
	minRenderedShare        = 0.95
	maxMedianDelay          = 150 * time.Millisecond
	minEnhancementRatio     = 0.8
	audioDeadline           = 200 * time.Millisecond
	minTimelyAudioShare     = 0.97

	referenceCapacityShare = 0.85
	referenceWindow        = 5 * time.Second

	// changeExclusion follows a subscription change, a capacity reduction or an address change.
	changeExclusion = 2 * time.Second
	// audioStartExclusion follows the start of a speaker or of a connection.
	audioStartExclusion = 300 * time.Millisecond
	// The enhancement ratio has longer exclusions.
	subscriptionEnhancementExclusion = 3 * time.Second
	capacityEnhancementExclusion     = 5 * time.Second
	faultEnhancementExtension        = 5 * time.Second
)

// Never is the duration of something that did not complete. It sorts above every other duration.
const Never = time.Duration(math.MaxInt64)

type (
	interval  = scenario.Interval
	intervals = scenario.Intervals
)

func makeInterval(start, end time.Duration) interval { return interval{Start: start, End: end} }

// Scorer holds what all the meetings of a run have in common. It is safe for concurrent use.
type Scorer struct {
	Manifest history.Manifest
	Plan     *scenario.Plan
	Run      *history.Run
	// Faults is in the order of injection.
	Faults []Fault

	// videoKbps is the nominal IP rate up to each layer, and audioKbps that of the speaker's audio.
	// uplinkKbps is videoKbps on a publisher's link.
	videoKbps, uplinkKbps []float64
	// reducedKbps is the nominal IP rate of the base layer at a reduced frame rate.
	reducedKbps float64
	audioKbps   float64
	screenKbps  float64
	// sharedLinks has one entry for each provider; it is nil where there is no shared link.
	sharedLinks     []*sharedLink
	generatorStalls map[string]intervals
	storm           interval
	// browserMicrophones has the join time of each meeting's publishing browsers.
	browserMicrophones map[*scenario.Meeting][]time.Duration
}

// Fault is an injected fault with its schedule.
type Fault struct {
	history.Fault
	Type string
	// Exclusion is fault_exclusion_ms from the injection on.
	Exclusion scenario.Interval
	// Active lasts until both the exclusion and the fault's own duration have ended.
	Active scenario.Interval
	// SignalingOutage is empty unless a gateway is among the targets. It ends when they return, or with
	// the exclusion if other gateways can take over.
	SignalingOutage scenario.Interval
	// HasControlTarget means that a gateway or a controller is among the targets.
	HasControlTarget bool
}

// NewScorer prepares the scoring of a run.
func NewScorer(manifest history.Manifest, plan *scenario.Plan, run *history.Run) *Scorer {
	media := plan.Scenario.Media
	s := &Scorer{Manifest: manifest, Plan: plan, Run: run, audioKbps: media.GetAudioIPKbps(), generatorStalls: listGeneratorStalls(run)}
	s.screenKbps, s.browserMicrophones = media.GetScreen().GetVideoIPKbps(0), listBrowserMicrophones(plan, run)
	s.reducedKbps, s.storm = media.GetReducedIPKbps(), plan.FindStorm()
	for layer := range media.CumulativeLayerKbps {
		s.videoKbps = append(s.videoKbps, media.GetVideoIPKbps(layer))
		s.uplinkKbps = append(s.uplinkKbps, media.GetUplinkIPKbps(layer))
	}
	for _, fault := range run.Faults {
		if fault.Index < 0 || fault.Index >= len(plan.Scenario.Faults) {
			continue
		}
		scheduled := plan.Scenario.Faults[fault.Index]
		exclusion := makeInterval(fault.At, fault.At+plan.Scenario.FaultExclusion)
		injected := Fault{
			Fault: fault, Type: scheduled.Type, Exclusion: exclusion,
			Active: makeInterval(fault.At, max(exclusion.End, fault.At+getOutageDuration(scheduled))),
			HasControlTarget: slices.ContainsFunc(run.Nodes, func(node history.Node) bool {
				return node.Role != history.RoleForwarder && slices.Contains(fault.Nodes, node.Name)
			}),
		}
		if scheduled.Type != scenario.FaultDelayLoadReports && slices.ContainsFunc(run.Nodes, func(node history.Node) bool {
			return node.Role == history.RoleGateway && slices.Contains(fault.Nodes, node.Name)
		}) {
			injected.SignalingOutage = makeInterval(fault.At, fault.At+getSignalingOutageDuration(scheduled, plan.Scenario.FaultExclusion))
		}
		s.Faults = append(s.Faults, injected)
	}
	sortByTime(s.Faults, func(fault Fault) time.Duration { return fault.At })
	for _, provider := range plan.Providers {
		s.sharedLinks = append(s.sharedLinks, s.newSharedLink(provider))
	}
	return s
}

// IsDuringFault reports whether any fault is active within period.
func (s *Scorer) IsDuringFault(period scenario.Interval) bool {
	return slices.ContainsFunc(s.Faults, func(fault Fault) bool { return fault.Active.Overlaps(period) })
}

// GetSecondCount returns the length of every per-second series: the run's duration, rounded up.
func (s *Scorer) GetSecondCount() int { return int(math.Ceil(s.Plan.Scenario.Duration.Seconds())) }

// getOutageDuration returns how long a fault lasts. Other nodes replace a killed one, unless the
// fault kills the whole control plane.
func getOutageDuration(fault scenario.Fault) time.Duration {
	if fault.Type != scenario.FaultKill && fault.Type != scenario.FaultPowerLoss || !fault.Target.HasAllControlNodes() {
		return fault.Duration
	}
	if fault.RestartAfter == nil {
		return Never / 2
	}
	return *fault.RestartAfter + JoinDeadline
}

func getSignalingOutageDuration(fault scenario.Fault, exclusion time.Duration) time.Duration {
	if duration := getOutageDuration(fault); duration > 0 {
		return duration
	}
	// A restarted zone serves no earlier than its fence has expired.
	if fault.RestartAfter != nil && fault.Target.Kind != scenario.TargetZone {
		return min(*fault.RestartAfter, exclusion)
	}
	return exclusion
}
