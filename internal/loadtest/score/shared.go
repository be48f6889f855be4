package score

import (
	"math"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

const (
	// sharedBinWidth is the resolution of a group's selected rate and of its recovery.
	sharedBinWidth = 100 * time.Millisecond
	// phaseSettling is the start of a constant-rate phase that its metrics omit.
	phaseSettling = 5 * time.Second
	// recoveredViewerShare is the share of viewers at their reference that completes a recovery.
	recoveredViewerShare = 0.95
)

// sharedUsage sums what the viewers of one shared link received.
type sharedUsage struct {
	// renderedKbps has bins of one second, and the others bins of sharedBinWidth.
	renderedKbps                                        Series
	selectedKbps, sentKbps, viewerCount, recoveredCount Series
}

// SharedLinkSeries is the per-second history of one provider's shared link, in kbps at the IP level.
type SharedLinkSeries struct {
	Provider                                             string
	CapacityKbps, OfferedKbps, DroppedKbps, RenderedKbps Series
}

func (t *Tally) ensureSharedUsage(provider int) *sharedUsage {
	if t.sharedUsages[provider] == nil {
		secondCount := t.scorer.GetSecondCount()
		binCount := secondCount * int(time.Second/sharedBinWidth)
		t.sharedUsages[provider] = &sharedUsage{make(Series, secondCount), make(Series, binCount), make(Series, binCount), make(Series, binCount), make(Series, binCount)}
	}
	return t.sharedUsages[provider]
}

func (u *sharedUsage) merge(other *sharedUsage) {
	u.renderedKbps.addSeries(other.renderedKbps)
	u.selectedKbps.addSeries(other.selectedKbps)
	u.sentKbps.addSeries(other.sentKbps)
	u.viewerCount.addSeries(other.viewerCount)
	u.recoveredCount.addSeries(other.recoveredCount)
}

// convertToBin returns the index of the first bin that starts at or after at.
func convertToBin(at time.Duration) int { return int((at + sharedBinWidth - 1) / sharedBinWidth) }

func (t *Tally) addSharedLinkUsage(v *viewer) {
	if v.link.shared == nil || !v.isAdmitted || v.Participant.Meeting.Group.MediaMode != scenario.MediaFull {
		return
	}
	usage := t.ensureSharedUsage(v.Participant.Provider.Index)
	usage.addSentRates(v)
	for _, pictures := range v.pictures {
		for _, current := range pictures {
			if current.isRendered {
				usage.renderedKbps.addAt(current.completedAt, float64(current.payloadBytes+uint32(current.packetCount)*scenario.PacketOverheadBytes)*8/1000)
			}
		}
	}
	// The record of a screen's picture has no size, so each has the mean one.
	screenKilobits := v.meeting.screenKbps * v.meeting.Plan.Scenario.Media.GetScreen().GetFrameInterval().Seconds()
	for _, current := range v.ScreenPictures {
		if current.CompletedAt <= current.CapturedAt+screenDeadline {
			usage.renderedKbps.addAt(current.CompletedAt, screenKilobits)
		}
	}
	v.visitAllocations(0, func(part interval, spans []*span, layers []int) {
		for bin := convertToBin(part.Start); bin < convertToBin(part.End) && len(spans) > 0; bin++ {
			at, isRecovered := time.Duration(bin)*sharedBinWidth, true
			usage.selectedKbps[bin] += v.meeting.getPriorityKbps(v.Participant, at)
			for index, s := range spans {
				usage.selectedKbps[bin] += v.getSelectedKbps(s, at)
				isRecovered = isRecovered && v.getRenderedLayer(s, at) >= layers[index]
			}
			usage.viewerCount[bin]++
			if isRecovered {
				usage.recoveredCount[bin]++
			}
		}
	})
}

// getSelectedKbps returns the nominal rate of the tile's last complete picture, so that a paused
// tile keeps its rate. A suspended one has none.
func (v *viewer) getSelectedKbps(s *span, at time.Duration) float64 {
	pictures := v.pictures[s.source.ID].selectCompleted(makeInterval(s.Start, at+1))
	if len(pictures) == 0 || v.isSuspended(s.source.ID, at) {
		return 0
	}
	return v.meeting.videoKbps[pictures[len(pictures)-1].layer]
}

// completeSharedShifts sets the duration of each shared downshift, once the group's total is known.
func (t *Tally) completeSharedShifts() {
	type changeKey struct {
		provider *scenario.Provider
		at       time.Duration
	}
	fitTimes := map[changeKey]time.Duration{}
	for index := range t.Shifts {
		shift := &t.Shifts[index]
		if !shift.IsShared {
			continue
		}
		t.completeSharedSentRate(shift)
		key := changeKey{t.scorer.Plan.Sessions[shift.Session].Participant.Provider, shift.At}
		if _, isKnown := fitTimes[key]; !isKnown {
			fitTimes[key] = t.findGroupFit(key.provider, shift.At)
		}
		if ready, _ := slices.BinarySearch(shift.readyTimes, fitTimes[key]); ready < len(shift.readyTimes) {
			shift.Duration = shift.readyTimes[ready] - shift.At
		} else {
			shift.Duration = Never
		}
		shift.readyTimes = nil
	}
}

// findGroupFit returns the first time after from at which the group's selected layers fit the
// shared link and keep fitting for fitWindow.
func (t *Tally) findGroupFit(provider *scenario.Provider, from time.Duration) time.Duration {
	selectedKbps, fitSince := t.ensureSharedUsage(provider.Index).selectedKbps, from
	for bin := convertToBin(from); bin < len(selectedKbps); bin++ {
		if at := time.Duration(bin) * sharedBinWidth; selectedKbps[bin] > provider.GetSharedKbps(at) {
			fitSince = at + sharedBinWidth
		} else if at-fitSince >= fitWindow {
			return fitSince
		}
	}
	return Never
}

// summarizeSharedLink adds the metrics of one shared link and returns its series.
func (t *Tally) summarizeSharedLink(link *sharedLink) SharedLinkSeries {
	usage, secondCount := t.ensureSharedUsage(link.provider.Index), t.scorer.GetSecondCount()
	series := SharedLinkSeries{link.provider.Name, make(Series, secondCount), make(Series, secondCount), make(Series, secondCount), usage.renderedKbps}
	for bin := range usage.selectedKbps {
		at := time.Duration(bin) * sharedBinWidth
		series.CapacityKbps.addAt(at, link.provider.GetSharedKbps(at+sharedBinWidth/2)*sharedBinWidth.Seconds())
	}
	for _, sample := range t.scorer.Run.SharedLinkSamples {
		if at := time.Duration(sample.Second) * time.Second; sample.Provider == link.provider.Index {
			series.OfferedKbps.addAt(at, float64(sample.OfferedBytes)*8/1000)
			series.DroppedKbps.addAt(at, float64(sample.DroppedBytes)*8/1000)
		}
	}
	firstPhase := makeInterval(0, t.scorer.Plan.Scenario.Duration)
	for _, change := range link.changes {
		firstPhase.End = min(firstPhase.End, change.Start)
		hold := makeInterval(change.End, change.holdEnd)
		t.summarizePhase(link, series, hold)
		if !change.isReduction && hold.GetDuration() >= sustainedChange {
			t.raiseMaximum("recovery_to_reference_s", usage.measureRecoverySeconds(hold))
		}
	}
	t.summarizePhase(link, series, firstPhase)
	return series
}

// summarizePhase judges the whole seconds of a constant-rate phase in which the shared link is the bottleneck.
func (t *Tally) summarizePhase(link *sharedLink, series SharedLinkSeries, constantPhase interval) {
	var capacity, offered, dropped, rendered float64
	var throughputs Series
	for second := int(math.Ceil((constantPhase.Start + phaseSettling).Seconds())); second < int(constantPhase.End.Seconds()); second++ {
		if series.CapacityKbps[second] > 0 && link.demandKbps.getValue(time.Duration(second)*time.Second) > series.CapacityKbps[second] {
			capacity += series.CapacityKbps[second]
			offered += series.OfferedKbps[second]
			dropped += series.DroppedKbps[second]
			rendered += series.RenderedKbps[second]
			throughputs = append(throughputs, (series.OfferedKbps[second]-series.DroppedKbps[second])/series.CapacityKbps[second])
		}
	}
	if capacity == 0 {
		return
	}
	t.lowerMinimum("shared_link_utilization", rendered/capacity)
	if mean := throughputs.getMean(); mean > 0 {
		variance := 0.0
		for _, throughput := range throughputs {
			variance += (throughput - mean) * (throughput - mean) / float64(len(throughputs))
		}
		t.raiseMaximum("shared_link_drop_share", dropped/offered)
		t.raiseMaximum("shared_link_throughput_variation", math.Sqrt(variance)/mean)
	}
}

func (u *sharedUsage) measureRecoverySeconds(hold interval) float64 {
	for bin := convertToBin(hold.Start); bin < convertToBin(hold.End); bin++ {
		if u.recoveredCount[bin] >= recoveredViewerShare*u.viewerCount[bin] {
			return (time.Duration(bin)*sharedBinWidth - hold.Start).Seconds()
		}
	}
	return math.Inf(1)
}
