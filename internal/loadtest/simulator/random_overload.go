package simulator

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"

	"github.com/galewood-learning/galemeet/internal/budget"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

const (
	maxRandomLoopCount, maxRandomCoreCount = 8, 24
	// The CPU factor is cpuFactorPerCore times the fleet's cores, up to maxRandomCPUFactor. A fleet then
	// holds 250 to 1,200 viewers, and a core at least 50.
	cpuFactorPerCore, maxRandomCPUFactor = 3, 16
	// usableCoreShare is about the share of a core that admission fills.
	usableCoreShare = 0.65
	// randomOverloadHeader has 15 s of arrivals, and then the events and faults.
	randomOverloadHeader = "name: random-overload\nduration_s: 40\nchurn: {mean_speaker_change_interval_s: 20, page_changes_per_participant_minute: 0.2}\n"
)

// meetingKind is a meeting group whose number of meetings is drawn.
type meetingKind struct {
	definition string
	meanSize   float64
	// tileLayers is the layout of about the mean cost.
	tileLayers []uint32
}

var meetingKinds = []meetingKind{
	{"name: classes, size: [10, 24, 38], publisher_share: 0.2, layout_shares: {speaker_with_strip: 0.5, speaker_only: 0.25, phone: 0.15, gallery_9: 0.1}", 24, []uint32{2, 0, 0}},
	{"name: workshops, size: [10, 14, 26], publisher_share: 0.01, layout_shares: {gallery_25: 0.5, gallery_9: 0.5}", 17, make([]uint32, 17)},
	{"name: lectures, size: [40, 60, 140], publisher_share: 0.02, layout_shares: {speaker_only: 0.8, phone: 0.2}", 80, []uint32{2}},
}

// RandomOverload is a drawn run whose demand is one to five times the fleet's capacity.
type RandomOverload struct {
	Options
	// ExceedsReserve means that the faults take more than the one forwarder in three for which the fleet keeps a reserve.
	ExceedsReserve bool
}

// DrawRandomOverload returns the run of seed: a fleet of 1 to 8 loops per forwarder, with or without
// an egress limit, camera surges, kills, throttles and an overflow zone whose starts fail.
func DrawRandomOverload(seed uint64) (RandomOverload, error) {
	random, text := rand.New(rand.NewPCG(seed, 1)), &strings.Builder{}
	drawUniform := func(low, high float64) float64 { return low + (high-low)*random.Float64() }
	loopCount := 1 + random.IntN(maxRandomLoopCount)
	forwarderCount, loadFactor := 2+random.IntN(min(4, maxRandomCoreCount/loopCount-1)), drawUniform(1, 5)
	drawn := RandomOverload{Options: Options{Seed: seed, CPUFactor: float64(min(cpuFactorPerCore*loopCount*forwarderCount, maxRandomCPUFactor))}}
	forwarderCores := usableCoreShare * float64(loopCount) / drawn.CPUFactor
	description := fmt.Sprintf("%.1f times the capacity of %d forwarders with %d loops at CPU factor %g", loadFactor, forwarderCount, loopCount, drawn.CPUFactor)

	fmt.Fprintf(text, "%scluster:\n  cores_per_forwarder: %d\n  overflow_startup_delay_s: 10\n", randomOverloadHeader, loopCount)
	if random.IntN(4) == 0 {
		limitKbps := float64(budget.ConvertCPUToKbps(1e9)) * forwarderCores * drawUniform(0.6, 1.2)
		fmt.Fprintf(text, "  forwarder_egress_limit_mbps: %.0f\n", limitKbps/1000)
		description += ", egress limit"
	}
	fmt.Fprintf(text, "  zones:\n  - {name: north, role: home, forwarder_count: %d, origin_share: 1}\n", forwarderCount)
	if random.IntN(3) == 0 {
		text.WriteString("  - {name: spare, role: overflow, forwarder_count: 1}\n")
		drawn.FailedZoneStartCount = []int{0, 1, math.MaxInt}[random.IntN(3)]
		description += map[bool]string{false: ", overflow zone", true: ", failing overflow zone"}[drawn.FailedZoneStartCount > 0]
	}

	text.WriteString("meeting_groups:\n")
	weights := []float64{drawUniform(0.5, 2), random.Float64(), random.Float64() / 2}
	for index, kind := range meetingKinds {
		demandCores := loadFactor * float64(forwarderCount) * forwarderCores * weights[index] / (weights[0] + weights[1] + weights[2])
		meetingCount := math.Ceil(demandCores / (kind.meanSize * budget.ComputeViewerCost(kind.tileLayers).Full.CPUTime.Seconds()))
		arrivalUnit := []string{"participant", "meeting, member_arrival_spread_s: 3"}[random.IntN(2)]
		fmt.Fprintf(text, "- {%s, meeting_count: %.0f, arrival_cdf: [[0, 0], [%.1f, 1]], arrival_unit: %s}\n", kind.definition, meetingCount, drawUniform(3, 15), arrivalUnit)
	}
	if random.IntN(3) > 0 {
		fmt.Fprintf(text, "events:\n- {at_s: %.1f, type: enable_cameras, publisher_share: 0.9, spread_s: %.1f, duration_s: 30}\n", drawUniform(16, 26), drawUniform(0.5, 3))
		description += ", camera surge"
	}

	faultCount := []int{0, 1, 1, 2}[random.IntN(4)]
	for index := range faultCount {
		if index == 0 {
			text.WriteString("faults:\n")
		}
		faultType, parameters := scenario.FaultKill, []string{"", ", restart_after_s: 6"}[random.IntN(2)]
		if random.IntN(2) == 0 || index+1 == forwarderCount {
			faultType, parameters = scenario.FaultCPUThrottle, fmt.Sprintf(", fraction_of_recent_usage: %.2f, duration_s: 10", drawUniform(0.5, 0.9))
		}
		fmt.Fprintf(text, "- {at_s: %.1f, type: %s, target: forwarder_with_most_viewers%s}\n", 18+float64(5*index)+drawUniform(0, 5), faultType, parameters)
		description += ", " + faultType
	}
	fmt.Fprintf(text, "description: %q\npass_criteria: {max_safety_violation_count: 0}\n", description)
	drawn.ExceedsReserve = faultCount > 1 || faultCount == 1 && forwarderCount < 3

	var err error
	drawn.Scenario, err = scenario.Parse(scenario.Source{FileName: "random overload", Text: text.String()})
	return drawn, err
}
