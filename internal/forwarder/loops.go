package forwarder

import (
	"slices"

	"github.com/galewood-learning/galemeet/internal/budget"
)

// Loads are CPU time, in the unit of budget.ConvertCPUToKbps.
const (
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

// loopBalancer divides the admitted viewers among the event loops.
type loopBalancer struct {
	loopKbps []int64
	// meetingCounts holds the number of meetings that started on each loop.
	meetingCounts []int64
}

func newLoopBalancer(loopCount int) *loopBalancer {
	return &loopBalancer{loopKbps: make([]int64, loopCount), meetingCounts: make([]int64, loopCount)}
}

func (b *loopBalancer) replaceCost(loopIndex int, previous, next budget.Cost) {
	b.loopKbps[loopIndex] += budget.ConvertCPUToKbps(next.Full.CPUTime) - budget.ConvertCPUToKbps(previous.Full.CPUTime)
}

// addMeeting returns the first loop of a new meeting.
func (b *loopBalancer) addMeeting() (loopIndex int) {
	projectLoad := func(index int) int64 { return b.loopKbps[index] + b.meetingCounts[index]*meetingGrowthKbps }
	for index := range b.loopKbps {
		if b.loopKbps[index] < quietLoopKbps && b.meetingCounts[index] < quietLoopMeetingCount {
			loopIndex = index
			break
		}
		if projectLoad(index) < projectLoad(loopIndex) {
			loopIndex = index
		}
	}
	b.meetingCounts[loopIndex]++
	return loopIndex
}

// removeMeeting undoes the addMeeting that returned loopIndex.
func (b *loopBalancer) removeMeeting(loopIndex int) { b.meetingCounts[loopIndex]-- }

// selectLoop returns the loop for the next viewer of a meeting that already runs on meetingLoops.
func (b *loopBalancer) selectLoop(meetingLoops []int) int {
	leastKbps := slices.Min(b.loopKbps)
	selected := slices.Index(b.loopKbps, leastKbps)
	limitKbps := max(min(leastKbps+imbalanceKbps, busyLoopKbps), leastKbps+busyImbalanceKbps)
	for _, index := range meetingLoops {
		if b.loopKbps[index] <= limitKbps {
			selected, limitKbps = index, b.loopKbps[index]
		}
	}
	return selected
}
