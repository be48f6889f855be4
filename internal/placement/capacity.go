package placement

import "time"

// journal/fleet-capacity.md has the measurements behind these values.
const (
	// capacityTimeConstant smooths a capacity that is measured from CPU time. One report
	// is too low during handshakes, and too high before new members receive media.
	capacityTimeConstant = 5 * time.Second
	// maxCapacityLagFactor bounds the smoothed capacity by the latest report, so that a real loss shows at once.
	maxCapacityLagFactor = 1.25
	// minMeasuredCPUUtilization is the utilization below which a forwarder only assumes its CPU capacity.
	minMeasuredCPUUtilization = 0.3
	// baselineReportCount is the memory of a forwarder's baseline, about 10 s.
	baselineReportCount = 20

	// Beyond these utilizations of its measured or assumed capacity, a CPU-bound zone
	// is no longer preferred: handshakes and keyframes need the rest of its CPU.
	measuredSpillUtilization = 0.6
	assumedSpillUtilization  = 0.35
)

// baseline holds the means of a forwarder's recent reports without shedding.
type baseline struct {
	kbps, cpuUtilization float64
}

func (w *Forwarder) recordCapacity(report Report) {
	if report.CapacityKbps > 0 {
		w.reportedCapacityKbps = report.CapacityKbps
		w.capacityKbps = min(w.capacityKbps, scaleKbps(report.CapacityKbps, maxCapacityLagFactor))
	}
	if !w.IsCPUBound {
		w.capacityKbps = w.reportedCapacityKbps
	}
	if !report.IsShedding {
		w.baseline.kbps += (float64(w.reportedKbps) - w.baseline.kbps) / baselineReportCount
		w.baseline.cpuUtilization += (report.CPUUtilization - w.baseline.cpuUtilization) / baselineReportCount
	}
}

// smoothCapacity ignores the reports of a shedding forwarder, whose CPU time is not that of its committed load.
func (w *Forwarder) smoothCapacity(elapsed time.Duration) {
	if !w.isShedding && w.capacityKbps != w.reportedCapacityKbps {
		w.capacityKbps += scaleKbps(w.reportedCapacityKbps-w.capacityKbps, min(1, float64(elapsed)/float64(capacityTimeConstant)))
	}
}

// predictCPUUtilization scales the baseline by the growth of the load since then.
func (w *Forwarder) predictCPUUtilization() float64 {
	return w.baseline.cpuUtilization * max(1, float64(w.load.Present+w.leavingKbps)/max(w.baseline.kbps, 1))
}

// isCPUBusy reports whether the forwarder's own load explains a saturated CPU.
func (w *Forwarder) isCPUBusy() bool { return w.predictCPUUtilization() >= healthyCPUUtilization }

// isSpilling reports whether the zone is CPU-bound and too full to be preferred.
func (z *Zone) isSpilling() bool {
	var freeKbps int64
	for _, forwarder := range z.forwarders {
		if !forwarder.IsActive() {
			continue
		}
		if !forwarder.IsCPUBound {
			return false
		}
		utilization := measuredSpillUtilization
		if forwarder.cpuUtilization < minMeasuredCPUUtilization {
			utilization = assumedSpillUtilization
		}
		freeKbps += scaleKbps(forwarder.capacityKbps, utilization) - forwarder.load.get(horizonExpected)
	}
	return freeKbps < 0
}
