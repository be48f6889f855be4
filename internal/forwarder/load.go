package forwarder

import (
	"maps"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/forwarder/overload"
	"github.com/galewood-learning/galemeet/internal/ordered"
)

func (r *registry) getCapacityKbps() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.load.EstimateCapacityKbps()
}

// computeLimitKbps returns the committed rate up to which a class is admitted.
func (r *registry) computeLimitKbps(class clusterpb.AdmissionClass) uint64 {
	limitKbps := uint64(float64(r.load.EstimateCapacityKbps()) * (1 - r.failoverReserve))
	if class == clusterpb.AdmissionClass_ADMISSION_CLASS_REHOMING {
		limitKbps = r.load.EstimateRehomingLimitKbps()
	}
	return limitKbps - min(r.relayKbps, limitKbps)
}

// collectLoad measures the load since the last call, which updates the capacity for admission, and expires old state.
func (r *registry) collectLoad(now time.Time) *clusterpb.ForwarderLoad {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// The loops publish their bytes four times a second, so shorter intervals would exaggerate the rates.
	elapsedMs := uint64(max(now.Sub(r.loadTime), 250*time.Millisecond).Milliseconds())
	r.loadTime, r.relayKbps = now, 0
	report := &clusterpb.ForwarderLoad{Incarnation: r.incarnation, Draining: r.isDraining}
	for _, m := range ordered.Entries(r.meetings) {
		r.releaseUncommitted(m, now)
		m.clientKbps = (m.clientKbps + m.usage.ClientBytes.Swap(0)*8/elapsedMs) / 2
		m.relayKbps = (m.relayKbps + m.usage.RelayBytes.Swap(0)*8/elapsedMs) / 2
		load := &clusterpb.MeetingLoad{
			MeetingId:     m.id,
			Epoch:         m.assignment,
			MemberCount:   uint32(len(m.transports)),
			CommittedKbps: m.relayKbps,
			MeasuredKbps:  m.clientKbps + m.relayKbps,
		}
		for _, transport := range m.transports {
			load.CommittedKbps += transport.cost.ExpectedKbps
		}
		r.relayKbps += m.relayKbps
		report.CommittedKbps += load.CommittedKbps
		report.MeasuredKbps += load.MeasuredKbps
		report.Meetings = append(report.Meetings, load)
	}
	maps.DeleteFunc(r.closedMeetings, func(_ string, m closedMeeting) bool { return now.Sub(m.closeTime) > closedMeetingLifetime })

	r.load = overload.Load{LoopCount: len(r.loops), LimitKbps: r.limitKbps, CommittedKbps: report.CommittedKbps, MeasuredKbps: report.MeasuredKbps}
	cpuTime := r.system.ReadProcessCPUTime()
	r.load.CPUShare, r.cpuTime = float64((cpuTime-r.cpuTime).Milliseconds())/float64(elapsedMs)/float64(len(r.loops)), cpuTime
	for _, loop := range r.loops {
		statistics := loop.GetStatistics()
		r.load.Utilization += statistics.Utilization / float64(len(r.loops))
		r.load.Shedding = r.load.Shedding || statistics.Shedding
		report.Shedding = report.Shedding || statistics.NeedsRelief
		report.LoopUtilization = max(report.LoopUtilization, float32(statistics.Utilization))
	}
	report.CapacityKbps = r.load.EstimateCapacityKbps()
	return report
}

func (r *registry) releaseUncommitted(m *meeting, now time.Time) {
	for key, transport := range m.listTransports() {
		if !transport.isCommitted && now.Sub(transport.admitTime) > commitTimeout {
			r.releaseTransport(m, key)
		}
	}
}
