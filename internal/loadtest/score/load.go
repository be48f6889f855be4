package score

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

const (
	// loadedShare is the share of its egress limit or of its cores at which a forwarder counts as loaded.
	loadedShare = 0.9
	// balanceSecondCount is the end of the run over which forwarders' loads are compared.
	balanceSecondCount = 10
)

// ForwarderLoad is the per-second history of one forwarder.
type ForwarderLoad struct {
	Name, Zone string
	// EgressKbps is the offered IP egress, with the nominal load of sessions without continuous media.
	EgressKbps Series
	CPUCores   Series
	// The flags have one entry for each second.
	isRunning, isLoaded []bool
}

// IsLoaded reports whether the forwarder was near or beyond a limit at any time of period.
func (l *ForwarderLoad) IsLoaded(period scenario.Interval) bool {
	return containsSecond(l.isLoaded, period)
}

// IsRunning reports whether the forwarder's process existed at any time of period.
func (l *ForwarderLoad) IsRunning(period scenario.Interval) bool {
	return containsSecond(l.isRunning, period)
}

func selectSeconds(flags []bool, period interval) []bool {
	end := min(len(flags), max(0, int(period.End/time.Second)+1))
	return flags[min(end, max(0, int(period.Start/time.Second))):end]
}

func containsSecond(flags []bool, period interval) bool {
	return slices.Contains(selectSeconds(flags, period), true)
}

func markSeconds(flags []bool, period interval) {
	selected := selectSeconds(flags, makeInterval(period.Start, period.End-1))
	for index := range selected {
		selected[index] = true
	}
}

// addLoad adds what the viewer received, and what it was due, to the per-second series.
func (t *Tally) addLoad(v *viewer) {
	s, media := t.scorer, t.scorer.Plan.Scenario.Media
	payloadBytes, mediaPackets := t.getSeries(SeriesPayloadBytes), t.getSeries(SeriesMediaPackets)
	for _, pictures := range v.pictures {
		for index := range pictures {
			payloadBytes.addAt(pictures[index].completedAt, float64(pictures[index].payloadBytes))
			mediaPackets.addAt(pictures[index].completedAt, float64(pictures[index].packetCount))
		}
	}
	for _, run := range v.DeliveredRuns {
		if run.IsAudio {
			period := makeInterval(run.At, run.At+time.Duration(run.PacketCount)*time.Second/scenario.AudioPacketsPerSecond)
			payloadBytes.addInterval(period, time.Second, media.AudioKbps*1000/8)
			mediaPackets.addInterval(period, time.Second, scenario.AudioPacketsPerSecond)
		}
	}
	for _, transport := range v.transports {
		name := v.meeting.forwarders[transport.Forwarder].Name
		layout := v.Participant.Layout
		if v.Participant.Meeting.Group.MediaMode != scenario.MediaFull {
			reservedKbps := s.audioKbps + s.videoKbps[layout.MainMaxLayer] + float64(layout.ThumbnailCount)*s.videoKbps[0]
			ensureSeries(t.nominalKbps, name, s.GetSecondCount()).addInterval(transport.Interval, time.Second, reservedKbps)
			continue
		}
		referenceKbps := ensureSeries(t.referenceKbps, name, s.GetSecondCount())
		for _, current := range v.spans {
			for _, period := range current.reference {
				referenceKbps.addInterval(period.Intersect(transport.Interval), time.Second, s.videoKbps[period.layer])
			}
		}
	}
}

// buildForwarderLoads combines the emulator's, the clients' and the operating system's records.
func (t *Tally) buildForwarderLoads() []*ForwarderLoad {
	run, secondCount := t.scorer.Run, t.scorer.GetSecondCount()
	loads := map[string]*ForwarderLoad{}
	ensureLoad := func(name string) *ForwarderLoad {
		if loads[name] == nil {
			loads[name] = &ForwarderLoad{name, "", make(Series, secondCount), make(Series, secondCount), make([]bool, secondCount), make([]bool, secondCount)}
		}
		return loads[name]
	}
	for _, node := range run.Nodes {
		if node.Role == history.RoleForwarder {
			ensureLoad(node.Name).Zone = node.Zone
		}
	}
	for _, sample := range run.NodeSamples {
		if load := loads[sample.Name]; load != nil && sample.GetDuration() > 0 {
			load.CPUCores.addInterval(sample.Interval, time.Second, sample.CPUTime.Seconds()/sample.GetDuration().Seconds())
			markSeconds(load.isRunning, sample.Interval)
		}
	}
	for _, sample := range run.EgressSamples {
		load, at := ensureLoad(sample.Forwarder), time.Duration(sample.Second)*time.Second
		load.EgressKbps.addAt(at, float64(sample.OfferedBytes)*8/1000)
		if sample.DroppedPacketCount > 0 {
			markSeconds(load.isLoaded, makeInterval(at, at+time.Second))
		}
	}
	hasFullMedia := len(t.referenceKbps) > 0
	for name, nominalKbps := range t.nominalKbps {
		egressKbps := ensureLoad(name).EgressKbps
		for second, kbps := range nominalKbps {
			if hasFullMedia {
				egressKbps[second] += kbps
			} else {
				// All that was offered is first frames, which the reservations already include.
				egressKbps[second] = max(egressKbps[second], kbps)
			}
		}
	}
	sorted := slices.SortedFunc(maps.Values(loads), func(a, b *ForwarderLoad) int { return cmp.Compare(a.Name, b.Name) })
	t.markLoadedSeconds(sorted)
	return sorted
}

func (t *Tally) markLoadedSeconds(loads []*ForwarderLoad) {
	s := t.scorer
	limitKbps := s.Plan.Scenario.Cluster.ForwarderEgressLimitMbps * 1000
	ownCoreCount, allCoreCount := float64(s.Plan.Scenario.Cluster.CoresPerForwarder), float64(s.Manifest.ForwarderCoreCount)
	allCores := make(Series, s.GetSecondCount())
	for _, load := range loads {
		allCores.addSeries(load.CPUCores)
	}
	for _, load := range loads {
		referenceKbps := ensureSeries(t.referenceKbps, load.Name, len(allCores))
		for second, egressKbps := range load.EgressKbps {
			// The reference reveals a forwarder that stays far below its limit by withholding media.
			isEgressLoaded := limitKbps > 0 && max(egressKbps, referenceKbps[second]) >= loadedShare*limitKbps
			isCPULoaded := allCoreCount > 0 && (allCores[second] >= loadedShare*allCoreCount || ownCoreCount > 0 && load.CPUCores[second] >= loadedShare*ownCoreCount)
			load.isLoaded[second] = load.isLoaded[second] || isEgressLoaded || isCPULoaded
		}
		for _, fault := range s.Faults {
			if fault.Type == scenario.FaultCPUThrottle && slices.Contains(fault.Nodes, load.Name) {
				markSeconds(load.isLoaded, fault.Active)
			}
		}
	}
}

func (t *Tally) summarizeForwarders(loads []*ForwarderLoad) {
	limitKbps := t.scorer.Plan.Scenario.Cluster.ForwarderEgressLimitMbps * 1000
	meansByZone := map[string]Series{}
	for _, load := range loads {
		t.sums["overloaded_forwarder_count"] += 0
		if limitKbps > 0 && slices.Max(load.EgressKbps) > limitKbps {
			t.sums["overloaded_forwarder_count"]++
		}
		first := max(0, len(load.EgressKbps)-balanceSecondCount)
		if mean := load.EgressKbps[first:].getMean(); mean > 0 || slices.Contains(load.isRunning[first:], true) {
			meansByZone[load.Zone] = append(meansByZone[load.Zone], mean)
		}
	}
	for _, means := range meansByZone {
		if mean := means.getMean(); mean > 0 {
			t.raiseMaximum("forwarder_peak_to_mean_load", slices.Max(means)/mean)
		}
	}
}

// summarizeServers reports the servers' mean CPU use during the peak window, and their peak memory.
func (t *Tally) summarizeServers(peakWindow interval) {
	roles, peakBytes := map[string]string{}, map[string]float64{}
	for _, node := range t.scorer.Run.Nodes {
		roles[node.Name] = node.Role
	}
	getPrefix := func(name string) string {
		if roles[name] == history.RoleForwarder {
			return "forwarder"
		}
		return "control"
	}
	for _, sample := range t.scorer.Run.NodeSamples {
		peakBytes[sample.Name] = max(peakBytes[sample.Name], float64(sample.ResidentBytes))
		if overlap := sample.Intersect(peakWindow).GetDuration(); overlap > 0 {
			cores := sample.CPUTime.Seconds() * overlap.Seconds() / sample.GetDuration().Seconds() / peakWindow.GetDuration().Seconds()
			t.sums["server_cpu_cores"] += cores
			t.sums[getPrefix(sample.Name)+"_cpu_cores"] += cores
		}
	}
	for name, bytes := range peakBytes {
		t.sums["server_memory_bytes"] += bytes
		t.sums[getPrefix(name)+"_memory_bytes"] += bytes
	}
}
