package fleetsim

import (
	"fmt"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

const (
	maxViolationExampleCount = 10
	// maxSampleCount bounds the points of a plot. A longer run keeps the maxima of several seconds.
	maxSampleCount = 1500
)

// tally holds what the models observed. None of it comes from the leader's own estimates.
type tally struct {
	violationCount int
	violations     []string
	notes          []string

	memberCount, peakMemberCount, admissionCount, originZoneAdmissionCount int
	longestJoin                                                            time.Duration
	faultedMemberCount, undrainedMemberCount, refusedRehomingCount         int
	overloadedForwarderCount, fullForwarderCount                           int
	overflowStartCount, overflowStopCount, writeCount                      int

	firstOverflowStartAt time.Duration
	maxShedSeconds       float64

	// leaderTime is the real time that the leader has computed during leaderSecond.
	leaderSecond                                                        int64
	leaderTime, busiestLeaderSecond, longestLeaderCall, longestTakeover time.Duration

	samples               []Sample
	sampledAdmissionCount int
}

// Sample holds the maxima of one interval of the run.
type Sample struct {
	At             time.Duration
	MemberCount    int
	JoinsPerSecond int
	ForwarderCount int
	// PeakUtilization is that of the fullest forwarder. ZoneUtilizations follows the scenario's zones.
	PeakUtilization  float64
	ZoneUtilizations []float64
}

func (s *simulation) addViolation(format string, arguments ...any) {
	if s.tally.violationCount++; len(s.tally.violations) < maxViolationExampleCount {
		s.tally.violations = append(s.tally.violations, fmt.Sprintf("%v: ", s.now)+fmt.Sprintf(format, arguments...))
	}
}

// checkAssignment verifies, at its commit, that next may replace previous.
func (s *simulation) checkAssignment(previous, next *clusterpb.Assignment) {
	if next.Epoch <= previous.GetEpoch() {
		s.addViolation("meeting %s has two assignments at epoch %d", next.MeetingId, next.Epoch)
	}
	if previous != nil && next.Owner != nil && next.Owner.Incarnation != previous.Owner.Incarnation && next.OwnerEpoch == previous.OwnerEpoch {
		s.addViolation("meeting %s changed its owner but kept owner epoch %d", next.MeetingId, next.OwnerEpoch)
	}
	for _, current := range s.meetings[next.MeetingId].usages {
		if registration := current.forwarder.registration; !current.forwarder.isDead && findAssigned(next, registration.Incarnation) == nil {
			s.addViolation("meeting %s dropped %s, which still serves %d members", next.MeetingId, registration.Name, current.memberCount)
		}
	}
}

func (t *tally) addAdmission(member *session, selected *forwarder, delay time.Duration) {
	t.memberCount++
	t.admissionCount++
	t.peakMemberCount, t.longestJoin = max(t.peakMemberCount, t.memberCount), max(t.longestJoin, delay)
	if selected.zone.Name == member.meeting.originZone {
		t.originZoneAdmissionCount++
	}
}

func (t *tally) addLeaderTime(now, elapsed time.Duration) {
	if second := int64(now / time.Second); second != t.leaderSecond {
		t.leaderSecond, t.leaderTime = second, 0
	}
	t.leaderTime += elapsed
	t.busiestLeaderSecond, t.longestLeaderCall = max(t.busiestLeaderSecond, t.leaderTime), max(t.longestLeaderCall, elapsed)
}

// zoneLoad adds up the running forwarders of a zone.
type zoneLoad struct {
	forwarderCount               int
	kbps, peakKbps, capacityKbps int64
}

func (s *simulation) measureZones() []zoneLoad {
	loads := make([]zoneLoad, len(s.fleet.zones))
	for _, current := range s.fleet.forwarders {
		load := &loads[current.zone.index]
		load.forwarderCount++
		load.kbps, load.peakKbps = load.kbps+current.kbps, max(load.peakKbps, current.kbps)
		load.capacityKbps += current.nominalKbps
	}
	return loads
}

func (s *simulation) sampleFleet() {
	t := &s.tally
	interval := max(time.Second, s.options.Scenario.Duration/maxSampleCount)
	if len(t.samples) == 0 || s.now-t.samples[len(t.samples)-1].At >= interval {
		t.samples = append(t.samples, Sample{At: s.now, ZoneUtilizations: make([]float64, len(s.fleet.zones))})
	}
	sample := &t.samples[len(t.samples)-1]
	sample.MemberCount, sample.ForwarderCount = max(sample.MemberCount, t.memberCount), max(sample.ForwarderCount, len(s.fleet.forwarders))
	sample.JoinsPerSecond, t.sampledAdmissionCount = max(sample.JoinsPerSecond, t.admissionCount-t.sampledAdmissionCount), t.admissionCount
	for index, load := range s.measureZones() {
		if load.forwarderCount > 0 {
			sample.ZoneUtilizations[index] = max(sample.ZoneUtilizations[index], float64(load.kbps)/float64(load.capacityKbps))
		}
	}
	for _, current := range s.fleet.forwarders {
		sample.PeakUtilization = max(sample.PeakUtilization, float64(current.kbps)/float64(current.nominalKbps))
	}
}

// computeMetrics uses the bench's metric names where the meaning is the same.
func (s *simulation) computeMetrics() map[string]float64 {
	t := &s.tally
	metrics := map[string]float64{
		"safety_violation_count": float64(t.violationCount), "session_count": float64(len(s.workload.sessions)),
		"peak_member_count": float64(t.peakMemberCount), "longest_admission_ms": toMilliseconds(t.longestJoin),
		"faulted_viewer_count": float64(t.faultedMemberCount), "undrained_viewer_count": float64(t.undrainedMemberCount),
		"refused_rehoming_count": float64(t.refusedRehomingCount), "assignment_write_count": float64(t.writeCount),
		"overloaded_forwarder_count": float64(t.overloadedForwarderCount), "full_forwarder_count": float64(t.fullForwarderCount),
		"overflow_start_count": float64(t.overflowStartCount), "overflow_stop_count": float64(t.overflowStopCount),
		"origin_zone_share":        divideCounts(t.originZoneAdmissionCount, t.admissionCount),
		"leader_busiest_second_ms": toMilliseconds(t.busiestLeaderSecond), "leader_longest_call_ms": toMilliseconds(t.longestLeaderCall),
		"leader_takeover_ms": toMilliseconds(t.longestTakeover), "first_overflow_start_s": t.firstOverflowStartAt.Seconds(),
		"shed_full_quality_s": t.maxShedSeconds,
	}
	for _, sample := range t.samples {
		metrics["peak_forwarder_utilization"] = max(metrics["peak_forwarder_utilization"], sample.PeakUtilization)
	}
	for index, load := range s.measureZones() {
		if load.kbps > 0 && s.fleet.zones[index].Role == scenario.RoleHome {
			peakToMean := float64(load.peakKbps*int64(load.forwarderCount)) / float64(load.kbps)
			metrics["forwarder_peak_to_mean_load"] = max(metrics["forwarder_peak_to_mean_load"], peakToMean)
		}
	}
	s.addSessionMetrics(metrics)
	s.addMeetingMetrics(metrics)
	return metrics
}

func (s *simulation) addSessionMetrics(metrics map[string]float64) {
	var admittedCount, refusedCount, activeClassCount, activeClassRefusedCount, strandedCount int
	for _, member := range s.workload.sessions {
		isRefused := !member.wasAdmitted && s.now-member.start > admissionDeadline
		if member.wasAdmitted {
			admittedCount++
		} else if isRefused {
			refusedCount++
		}
		if member.meeting.hasAdmittedHost {
			if activeClassCount++; isRefused {
				activeClassRefusedCount++
			}
		}
		if member.isInRoster && (member.forwarder == nil || member.forwarder.isDead) {
			strandedCount++
		}
	}
	metrics["admitted_session_count"], metrics["refused_session_share"] = float64(admittedCount), divideCounts(refusedCount, len(s.workload.sessions))
	metrics["admission_share_for_members_of_active_classes"] = 1 - divideCounts(activeClassRefusedCount, activeClassCount)
	metrics["unserved_viewer_count"] = float64(strandedCount)
}

func (s *simulation) addMeetingMetrics(metrics map[string]float64) {
	var movedCount, maxMoveCount, smallCount, splitCount int
	for _, current := range s.workload.meetings {
		movedCount, maxMoveCount = movedCount+min(current.moveCount, 1), max(maxMoveCount, current.moveCount)
		if len(current.members) > 0 && current.plannedSize <= smallMeetingSize {
			if smallCount++; len(current.usages) > 1 {
				splitCount++
			}
		}
	}
	metrics["moved_meeting_count"], metrics["moves_per_meeting"] = float64(movedCount), float64(maxMoveCount)
	metrics["meeting_count"], metrics["split_small_meeting_share"] = float64(len(s.workload.meetings)), divideCounts(splitCount, smallCount)
}

func divideCounts(part, total int) float64 { return float64(part) / float64(max(total, 1)) }

func toMilliseconds(duration time.Duration) float64 { return duration.Seconds() * 1000 }
