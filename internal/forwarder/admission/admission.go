// Package admission decides whether a viewer fits a forwarder, from the
// forwarder's own live counters, and on which event loop it runs. It does no I/O.
package admission

import (
	"slices"

	"github.com/galewood-learning/galemeet/internal/media/allocation"
)

// getLayerKbps returns the nominal IP rate of a video source up to layer.
func getLayerKbps(layer uint32) uint64 { return uint64(allocation.NominalRates.CumulativeKbps[layer]) }

// MaxOvercommitFactor bounds the expected rate of guaranteed admissions, as a multiple of the admission limit.
const MaxOvercommitFactor = 1.8

const (
	// audioKbps is the IP rate of one speaker. A class rarely has more for long.
	audioKbps = 62
	// A loop below quietLoopKbps and quietLoopMeetingCount takes new meetings before an
	// idle one does, because a lightly loaded loop spends most of its CPU on wake-ups.
	quietLoopKbps         = 100_000
	quietLoopMeetingCount = 4
	// meetingGrowthKbps is what each meeting adds to its first loop's load when a new meeting is placed.
	meetingGrowthKbps = 10_000
	// A meeting also uses the least loaded loop once its own loops carry imbalanceKbps more, or
	// busyImbalanceKbps more and over busyLoopKbps. Each further loop copies the meeting's
	// packets, but the busiest loop decides the forwarder's capacity.
	imbalanceKbps     = 150_000
	busyImbalanceKbps = 20_000
	busyLoopKbps      = 600_000
)

// Cost is the IP egress that is reserved for one or more viewers.
type Cost struct {
	// ExpectedKbps is the rate of the layout at full quality.
	ExpectedKbps uint64
	// BaseKbps is the rate of audio and of every negotiated slot's base layer, which are never shed.
	BaseKbps uint64
}

// ComputeCost returns the cost of a viewer that expects the top layers
// slotLayers, each below signaling.LayerCount, and has negotiated videoSlotCount slots.
func ComputeCost(slotLayers []uint32, videoSlotCount int) Cost {
	cost := Cost{ExpectedKbps: audioKbps, BaseKbps: audioKbps + getLayerKbps(0)*uint64(max(videoSlotCount, len(slotLayers)))}
	for _, layer := range slotLayers {
		cost.ExpectedKbps += getLayerKbps(layer)
	}
	return cost
}

// Ledger sums the costs of a forwarder's admitted viewers.
type Ledger struct {
	Total Cost
	// loopKbps holds the ExpectedKbps of each event loop.
	loopKbps []uint64
	// loopMeetingCounts holds the number of meetings that started on each loop.
	loopMeetingCounts []uint64
}

// NewLedger returns an empty ledger.
func NewLedger(loopCount int) *Ledger {
	return &Ledger{loopKbps: make([]uint64, loopCount), loopMeetingCounts: make([]uint64, loopCount)}
}

// HasCapacity reports whether both rates stay within limitKbps if cost is added.
func (l *Ledger) HasCapacity(cost Cost, limitKbps uint64) bool {
	return l.Total.ExpectedKbps+cost.ExpectedKbps <= limitKbps && l.Total.BaseKbps+cost.BaseKbps <= limitKbps
}

// CanOvercommit is HasCapacity for a guaranteed admission, for which enhancement layers may be shed.
func (l *Ledger) CanOvercommit(cost Cost, limitKbps uint64) bool {
	return float64(l.Total.ExpectedKbps+cost.ExpectedKbps) <= MaxOvercommitFactor*float64(limitKbps) && l.Total.BaseKbps+cost.BaseKbps <= limitKbps
}

// AddCost charges cost to a loop.
func (l *Ledger) AddCost(loopIndex int, cost Cost) {
	l.loopKbps[loopIndex] += cost.ExpectedKbps
	l.Total = Cost{l.Total.ExpectedKbps + cost.ExpectedKbps, l.Total.BaseKbps + cost.BaseKbps}
}

// RemoveCost undoes AddCost.
func (l *Ledger) RemoveCost(loopIndex int, cost Cost) {
	l.loopKbps[loopIndex] -= cost.ExpectedKbps
	l.Total = Cost{l.Total.ExpectedKbps - cost.ExpectedKbps, l.Total.BaseKbps - cost.BaseKbps}
}

// AddMeeting returns the first loop of a new meeting.
func (l *Ledger) AddMeeting() (loopIndex int) {
	projectLoad := func(index int) uint64 { return l.loopKbps[index] + l.loopMeetingCounts[index]*meetingGrowthKbps }
	for index := range l.loopKbps {
		if l.loopKbps[index] < quietLoopKbps && l.loopMeetingCounts[index] < quietLoopMeetingCount {
			loopIndex = index
			break
		}
		if projectLoad(index) < projectLoad(loopIndex) {
			loopIndex = index
		}
	}
	l.loopMeetingCounts[loopIndex]++
	return loopIndex
}

// RemoveMeeting undoes the AddMeeting that returned loopIndex.
func (l *Ledger) RemoveMeeting(loopIndex int) { l.loopMeetingCounts[loopIndex]-- }

// SelectLoop returns the loop for the next viewer of a meeting that already runs on meetingLoops.
func (l *Ledger) SelectLoop(meetingLoops []int) int {
	leastKbps := slices.Min(l.loopKbps)
	selected := slices.Index(l.loopKbps, leastKbps)
	limitKbps := max(min(leastKbps+imbalanceKbps, busyLoopKbps), leastKbps+busyImbalanceKbps)
	for _, index := range meetingLoops {
		if l.loopKbps[index] <= limitKbps {
			selected, limitKbps = index, l.loopKbps[index]
		}
	}
	return selected
}
