package simulator

import (
	"context"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

// maxSampleCount bounds the points of a plot. A longer run keeps the maxima of several seconds.
const maxSampleCount = 1500

// flowRun is a run whose members hold only reservations.
type flowRun struct {
	*cluster
	workload *workload

	memberCount, peakMemberCount, admissionCount, originZoneAdmissionCount int
	longestJoin                                                            time.Duration
	samples                                                                []Sample
	sampledAdmissionCount                                                  int
	// changeCount counts the acknowledged changes, moderations and chat messages.
	changeCount int
	// latencies is keyed by the kind of request.
	latencies map[string]*history.Histogram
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

// RunFlows runs the scenario without media. Equal options give equal metrics, except those that measure real time.
func RunFlows(ctx context.Context, options Options) (*FlowResult, error) {
	options.applyDefaults()
	startTime := time.Now()
	c, err := newCluster(options, false)
	if err != nil {
		return nil, err
	}
	r := &flowRun{cluster: c, latencies: map[string]*history.Histogram{}}
	if r.workload, err = buildWorkload(ctx, options); err != nil {
		return nil, err
	}
	defer c.stop()
	c.faults.findHostForwarder = r.findHostForwarder
	c.start()
	r.scheduleSessions(r.workload.arrivals, func(s *session) time.Duration { return s.start }, r.startSession)
	r.scheduleSessions(r.workload.departures, func(s *session) time.Duration { return s.end }, func(s *session) { s.member.leaveMeeting() })
	for c.GetTime() < options.Scenario.Duration {
		if c.RunUntil(min(c.GetTime()+time.Second, options.Scenario.Duration)); ctx.Err() != nil {
			return nil, ctx.Err()
		}
		r.sampleFleet()
	}
	return r.buildResult(time.Since(startTime)), nil
}

// scheduleSessions calls run for each of the sorted sessions at its time. Only the next one is in the event queue.
func (r *flowRun) scheduleSessions(sessions []*session, getTime func(*session) time.Duration, run func(*session)) {
	if len(sessions) > 0 && getTime(sessions[0]) < r.options.Scenario.Duration {
		r.Schedule(getTime(sessions[0])-r.GetTime(), func() {
			run(sessions[0])
			r.scheduleSessions(sessions[1:], getTime, run)
		})
	}
}

func (r *flowRun) findHostForwarder(target scenario.Target) string {
	for _, s := range r.workload.sessions {
		if s.isHost && s.meeting.groupName == target.Name && s.member != nil && r.nodes[s.member.forwarder] != nil {
			return r.nodes[s.member.forwarder].name
		}
	}
	return ""
}

// zoneLoad adds up the last reports of a zone's running forwarders.
type zoneLoad struct {
	forwarderCount               int
	kbps, peakKbps, capacityKbps uint64
	peakUtilization              float64
}

func (z *zone) measureLoad() (total zoneLoad) {
	for _, n := range z.nodes {
		if n.forwarder != nil && n.forwarder.load != nil {
			load := n.forwarder.load
			total.forwarderCount++
			total.kbps, total.peakKbps, total.capacityKbps = total.kbps+load.CommittedKbps, max(total.peakKbps, load.CommittedKbps), total.capacityKbps+load.CapacityKbps
			if n.GetQuota() == 0 {
				total.peakUtilization = max(total.peakUtilization, float64(load.CommittedKbps)/float64(load.CapacityKbps))
			}
		}
	}
	return total
}

func (r *flowRun) sampleFleet() {
	if len(r.samples) == 0 || r.GetTime()-r.samples[len(r.samples)-1].At >= max(time.Second, r.options.Scenario.Duration/maxSampleCount) {
		r.samples = append(r.samples, Sample{At: r.GetTime(), ZoneUtilizations: make([]float64, len(r.zones))})
	}
	sample, forwarderCount := &r.samples[len(r.samples)-1], 0
	for index, z := range r.zones {
		load := z.measureLoad()
		forwarderCount += load.forwarderCount
		sample.PeakUtilization = max(sample.PeakUtilization, load.peakUtilization)
		sample.ZoneUtilizations[index] = max(sample.ZoneUtilizations[index], float64(load.kbps)/float64(max(load.capacityKbps, 1)))
	}
	r.traceEvent("%d members, %d joins per second, %v of queued work at the leader", r.memberCount, r.admissionCount-r.sampledAdmissionCount, r.control.thread.getDelay(r.GetTime()))
	sample.MemberCount, sample.ForwarderCount = max(sample.MemberCount, r.memberCount), max(sample.ForwarderCount, forwarderCount)
	sample.JoinsPerSecond, r.sampledAdmissionCount = max(sample.JoinsPerSecond, r.admissionCount-r.sampledAdmissionCount), r.admissionCount
}
