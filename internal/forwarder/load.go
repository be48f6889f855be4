package forwarder

import (
	"maps"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/budget"
	"github.com/galewood-learning/galemeet/internal/forwarder/engine"
	"github.com/galewood-learning/galemeet/internal/ordered"
)

// minMeasurementInterval is how often the loops publish their counters. A shorter interval would exaggerate the rates.
const minMeasurementInterval = 250 * time.Millisecond

// workMeter turns cumulative counters into the samples that calibrate the budget.
type workMeter struct {
	sample budget.Sample
	// snapshots and cpuTime are the readings at which the measurements of sample ended.
	snapshots        []engine.Statistics
	cpuTime, elapsed time.Duration
}

func newWorkMeter(loopCount int, cpuTime time.Duration) workMeter {
	return workMeter{sample: budget.Sample{Loops: make([]budget.LoopSample, loopCount)}, snapshots: make([]engine.Statistics, loopCount), cpuTime: cpuTime}
}

// measureWork returns the sample of the last interval. A rate that the interval is too short for keeps its previous value.
func (w *workMeter) measureWork(interval, cpuTime time.Duration, loops []*engine.Loop) budget.Sample {
	w.sample.Duration = interval
	if w.elapsed += interval; w.elapsed >= minMeasurementInterval {
		w.sample.UsedCores = float64(cpuTime-w.cpuTime) / float64(w.elapsed)
		w.cpuTime, w.elapsed = cpuTime, 0
	}
	for index, loop := range loops {
		current, previous, measured := loop.GetStatistics(), &w.snapshots[index], &w.sample.Loops[index]
		measured.Utilization, measured.IsShedding, measured.MayHaveStalled = current.Utilization, current.Shedding, !current.HasCPUShortage
		if current.GrantedCores > 0 {
			// The other figures are means over a longer time than the denial has lasted.
			w.sample.UsedCores, measured.Utilization, measured.IsShedding = current.GrantedCores, 1, true
		}
		if duration := current.Time - previous.Time; duration >= minMeasurementInterval {
			work := budget.Work{
				ViewerTime:        time.Duration(current.SessionCount) * duration,
				SentDatagrams:     int64(current.SentDatagrams - previous.SentDatagrams),
				ReceivedDatagrams: int64(current.ReceivedDatagrams - previous.ReceivedDatagrams),
				RelayBytes:        int64(current.RelayBytes - previous.RelayBytes),
				Handshakes:        int64(current.CompletedHandshakes - previous.CompletedHandshakes),
			}
			transient := budget.Work{SentDatagrams: int64(current.Copies - previous.Copies), Handshakes: work.Handshakes}
			measured.TransientCores = float64(transient.ComputeCPUTime()) / float64(duration)
			measured.WorkCores, *previous = float64(work.ComputeCPUTime())/float64(duration), *current
		}
	}
	return w.sample
}

func (r *registry) getCapacityKbps() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return uint64(r.budget.GetCapacityKbps())
}

// collectLoad measures the load since the last call, calibrates the budget with it, and expires old state.
func (r *registry) collectLoad(now time.Time) *clusterpb.ForwarderLoad {
	coreCount := r.readCoreCount()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	interval := now.Sub(r.loadTime)
	sample := r.meter.measureWork(interval, r.system.ReadProcessCPUTime(), r.loops)
	r.loadTime, sample.CoreCount = now, coreCount
	for index := range sample.Loops {
		// A loop does not count the layers that Budget.IsBaseOnly withholds.
		sample.Loops[index].IsShedding = sample.Loops[index].IsShedding || r.budget.IsBaseOnly()
	}
	r.budget.Calibrate(sample)
	r.updatePreemptible()
	report := &clusterpb.ForwarderLoad{
		Incarnation: r.incarnation, Draining: r.isDraining, CapacityKbps: uint64(r.budget.GetCapacityKbps()), Starved: r.budget.IsStarved(),
	}
	var speakers budget.Speakers
	for _, m := range ordered.Entries(r.meetings) {
		load := r.collectMeetingLoad(m, now, max(interval, minMeasurementInterval))
		report.MeasuredKbps += load.MeasuredKbps
		report.Meetings = append(report.Meetings, load)
		speakers.AddMeeting(m.senders, m.collectRequestedLayers())
	}
	r.budget.SetSpeakers(speakers)
	report.CommittedKbps = uint64(r.budget.ConvertToKbps(r.budget.GetCommitted()))
	maps.DeleteFunc(r.closedMeetings, func(_ string, m closedMeeting) bool { return now.Sub(m.closeTime) > closedMeetingLifetime })
	for _, loop := range r.loops {
		loop.SetExpectedKbps(r.budget.GetLoopKbps())
		loop.SetBaseOnly(r.budget.IsBaseOnly())
		report.Shedding = report.Shedding || loop.GetStatistics().NeedsRelief
	}
	report.WithholdsTiles = r.withholdsTiles()
	report.Shedding = report.Shedding || report.Starved || r.budget.IsBaseOnly() || report.WithholdsTiles
	r.reportReachability(now, report)
	return report
}

func (r *registry) collectMeetingLoad(m *meeting, now time.Time, interval time.Duration) *clusterpb.MeetingLoad {
	for key := range ordered.SortEntries(m.pendingKeys, engine.SessionKey.Compare) {
		switch transport := m.transports[key]; {
		case transport == nil || transport.isCommitted && !transport.isLayoutRefused:
			delete(m.pendingKeys, key)
		case !transport.isCommitted && now.Sub(transport.admitTime) > commitTimeout:
			r.releaseTransport(m, key)
		default:
			r.retryRefusedLayout(m, key, transport)
		}
	}
	intervalMs := uint64(interval.Milliseconds())
	m.clientKbps = (m.clientKbps + m.usage.ClientBytes.Swap(0)*8/intervalMs) / 2
	m.relayKbps = (m.relayKbps + m.usage.RelayBytes.Swap(0)*8/intervalMs) / 2
	var signalingOnlyCount, recorderCount uint32
	for key, transport := range m.transports {
		if transport.isRecorder {
			recorderCount++
		}
		if key.TransportID == 0 {
			signalingOnlyCount++
		} else if transport.isCommitted {
			// updateSenders corrects this for the current publishers.
			r.setIdleCamera(transport, true)
		}
	}
	r.updateSenders(m)
	cost, measuredKbps := m.computeCost(), m.clientKbps+m.relayKbps
	// Placement also sees a meeting that sends more than it has reserved.
	cost.Full.Kbps = max(cost.Full.Kbps, int64(measuredKbps))
	committedKbps := r.budget.ConvertToKbps(cost)
	fixedKbps := committedKbps - r.budget.ConvertToKbps(cost.Subtract(m.senders.ComputeFixedCost()))
	return &clusterpb.MeetingLoad{
		MeetingId: m.id, Epoch: m.assignment, MemberCount: uint32(len(m.transports)), SignalingOnlyCount: signalingOnlyCount, RecorderCount: recorderCount,
		CommittedKbps: uint64(committedKbps), FixedKbps: uint64(fixedKbps), MeasuredKbps: measuredKbps,
	}
}
