package forwarder

import (
	"slices"

	"github.com/galewood-learning/galemeet/internal/budget"
)

// Loads are shares of what saturates one loop.
const (
	// A loop below quietLoopShare and quietLoopMeetingCount takes new meetings before an
	// idle one does, because a lightly loaded loop spends most of its CPU on wake-ups.
	quietLoopShare        = 0.06
	quietLoopMeetingCount = 4
	// meetingGrowthShare is what each meeting adds to its first loop's load when a new meeting is placed.
	meetingGrowthShare = 0.006
	// A meeting also uses the least loaded loop once its own loops carry imbalanceShare more, or
	// busyImbalanceShare more and over busyLoopShare. Each further loop copies the meeting's
	// packets, but the busiest loop decides the forwarder's capacity.
	imbalanceShare     = 0.1
	busyImbalanceShare = 0.0125
	busyLoopShare      = 0.375
	// From busyBaseShare on, base costs are balanced first. A loop of galleries has no layer to shed.
	busyBaseShare = 0.55
)

// loopBalancer divides the admitted viewers among the event loops.
type loopBalancer struct {
	// getCapacityKbps returns the load that saturates one loop. Loads are CPU time, in the unit of budget.ConvertCPUToKbps.
	getCapacityKbps func() int64
	// loopKbps holds each loop's full cost, and baseKbps its base cost.
	loopKbps, baseKbps []int64
	// meetingCounts holds the number of meetings that started on each loop.
	meetingCounts []int64
}

func newLoopBalancer(loopCount int, getCapacityKbps func() int64) *loopBalancer {
	return &loopBalancer{getCapacityKbps, make([]int64, loopCount), make([]int64, loopCount), make([]int64, loopCount)}
}

func (b *loopBalancer) replaceCost(loopIndex int, previous, next budget.Cost) {
	b.loopKbps[loopIndex] += budget.ConvertCPUToKbps(next.Full.CPUTime) - budget.ConvertCPUToKbps(previous.Full.CPUTime)
	b.baseKbps[loopIndex] += budget.ConvertCPUToKbps(next.Base.CPUTime) - budget.ConvertCPUToKbps(previous.Base.CPUTime)
}

func (b *loopBalancer) convertToKbps(share float64) int64 {
	return int64(share * float64(b.getCapacityKbps()))
}

// addMeeting returns the first loop of a new meeting.
func (b *loopBalancer) addMeeting() (loopIndex int) {
	projectLoad := func(index int) int64 {
		return b.loopKbps[index] + b.meetingCounts[index]*b.convertToKbps(meetingGrowthShare)
	}
	for index := range b.loopKbps {
		if b.loopKbps[index] < b.convertToKbps(quietLoopShare) && b.meetingCounts[index] < quietLoopMeetingCount {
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
	selected := b.selectLoopByLoad(b.loopKbps, meetingLoops)
	if b.baseKbps[selected] > b.convertToKbps(busyBaseShare) {
		return b.selectLoopByLoad(b.baseKbps, meetingLoops)
	}
	return selected
}

func (b *loopBalancer) selectLoopByLoad(loadKbps []int64, meetingLoops []int) int {
	leastKbps := slices.Min(loadKbps)
	selected := slices.Index(loadKbps, leastKbps)
	limitKbps := max(min(leastKbps+b.convertToKbps(imbalanceShare), b.convertToKbps(busyLoopShare)), leastKbps+b.convertToKbps(busyImbalanceShare))
	for _, index := range meetingLoops {
		if loadKbps[index] <= limitKbps {
			selected, limitKbps = index, loadKbps[index]
		}
	}
	return selected
}
