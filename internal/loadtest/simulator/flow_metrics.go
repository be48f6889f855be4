package simulator

import (
	"fmt"

	"github.com/galewood-learning/galemeet/internal/loadtest/generator"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/loadtest/score"
)

// smallMeetingSize is the largest meeting that should stay on one forwarder.
const smallMeetingSize = 40

// computeMetrics uses the bench's metric names where the meaning is the same.
func (r *flowRun) computeMetrics() map[string]float64 {
	counted, timing := &r.counters, &r.control.realTiming
	metrics := map[string]float64{
		"safety_violation_count": float64(counted.violationCount), "session_count": float64(len(r.workload.sessions)),
		"peak_member_count": float64(r.peakMemberCount), "longest_admission_ms": score.ConvertToMilliseconds(r.longestJoin),
		"faulted_viewer_count": float64(counted.faultedMemberCount), "undrained_viewer_count": float64(counted.undrainedMemberCount),
		"assignment_write_count": float64(counted.writeCount), "origin_zone_share": divideCounts(r.originZoneAdmissionCount, r.admissionCount),
		"overloaded_forwarder_count": float64(counted.overloadedForwarderCount), "full_forwarder_count": float64(counted.fullForwarderCount),
		"overflow_start_count": float64(counted.overflowStartCount), "overflow_stop_count": float64(counted.overflowStopCount),
		"first_overflow_start_s": counted.firstOverflowStartTime.Seconds(), "leader_takeover_ms": score.ConvertToMilliseconds(r.control.realTakeover),
		"leader_busiest_second_ms": score.ConvertToMilliseconds(timing.busiestSecond), "leader_longest_call_ms": score.ConvertToMilliseconds(timing.longestCall),
	}
	for prefix, threads := range map[string][]serialThread{"charged_leader_": {r.control.thread}, "charged_store_": r.store.threads} {
		for _, thread := range threads {
			metrics[prefix+"busiest_second_ms"] = max(metrics[prefix+"busiest_second_ms"], score.ConvertToMilliseconds(thread.timing.busiestSecond))
			metrics[prefix+"delay_ms"] = max(metrics[prefix+"delay_ms"], score.ConvertToMilliseconds(thread.longestDelay))
		}
	}
	for _, sample := range r.samples {
		metrics["peak_forwarder_utilization"] = max(metrics["peak_forwarder_utilization"], sample.PeakUtilization)
	}
	for _, z := range r.zones {
		if load := z.measureLoad(); load.kbps > 0 && z.Role == scenario.RoleHome {
			peakToMean := float64(load.peakKbps) * float64(load.forwarderCount) / float64(load.kbps)
			metrics["forwarder_peak_to_mean_load"] = max(metrics["forwarder_peak_to_mean_load"], peakToMean)
		}
	}
	r.addSessionMetrics(metrics)
	r.addMeetingMetrics(metrics)
	r.addLatencyMetrics(metrics)
	return metrics
}

func (r *flowRun) addLatencyMetrics(metrics map[string]float64) {
	for _, s := range r.workload.sessions {
		if s.member != nil {
			s.member.recordUnansweredRequests()
		}
	}
	metrics["roster_change_count"] = float64(r.changeCount)
	for name, latencies := range r.latencies {
		for _, percentile := range []int{50, 99} {
			metrics[fmt.Sprintf("%s_acknowledgement_p%d_ms", name, percentile)] = score.ConvertToMilliseconds(latencies.GetPercentile(float64(percentile)))
		}
	}
}

func (r *flowRun) addSessionMetrics(metrics map[string]float64) {
	var admittedCount, refusedCount, activeClassCount, activeClassRefusedCount, unservedCount int
	for _, s := range r.workload.sessions {
		isRefused := !s.wasAdmitted && min(r.GetTime(), s.end)-s.start > generator.JoinGracePeriod
		if s.wasAdmitted {
			admittedCount++
		} else if isRefused {
			refusedCount++
		}
		if s.meeting.hasAdmittedHost {
			if activeClassCount++; isRefused {
				activeClassRefusedCount++
			}
		}
		if s.member != nil && s.member.isJoined && r.nodes[s.member.forwarder] == nil {
			unservedCount++
		}
	}
	metrics["admitted_session_count"], metrics["refused_session_share"] = float64(admittedCount), divideCounts(refusedCount, len(r.workload.sessions))
	metrics["admission_share_for_members_of_active_classes"] = 1 - divideCounts(activeClassRefusedCount, activeClassCount)
	metrics["unserved_viewer_count"] = float64(unservedCount)
}

func (r *flowRun) addMeetingMetrics(metrics map[string]float64) {
	forwarderCounts := map[string]int{}
	for _, n := range r.listNodes(func(n *node) bool { return n.forwarder != nil }) {
		for _, served := range n.forwarder.load.GetMeetings() {
			forwarderCounts[served.MeetingId] += min(int(served.MemberCount), 1)
		}
	}
	var maxMoveCount, smallCount, splitCount int
	for _, planned := range r.workload.meetings {
		maxMoveCount = max(maxMoveCount, r.counters.moveCounts[planned.id])
		if count := forwarderCounts[planned.id]; count > 0 && planned.plannedSize <= smallMeetingSize {
			smallCount, splitCount = smallCount+1, splitCount+min(count-1, 1)
		}
	}
	metrics["moved_meeting_count"], metrics["moves_per_meeting"] = float64(len(r.counters.moveCounts)), float64(maxMoveCount)
	metrics["meeting_count"], metrics["split_small_meeting_share"] = float64(len(r.workload.meetings)), divideCounts(splitCount, smallCount)
}

func divideCounts(part, total int) float64 { return float64(part) / float64(max(total, 1)) }
