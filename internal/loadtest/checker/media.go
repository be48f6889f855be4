package checker

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/loadtest/score"
)

// maxCleanRepairShare is the share of the bytes on clean links from which repair counts as duplicates.
const maxCleanRepairShare = 0.01

// checkOrder runs check 6. Within a run the sequence numbers increase, so only its ends matter.
func (c *Checker) checkOrder(session *history.Session) {
	delivered := map[history.Stream]uint64{}
	for _, run := range session.DeliveredRuns {
		c.countObservations(CheckOrder, run.PacketCount)
		if last, hasPrevious := delivered[run.Stream]; hasPrevious && run.FirstSequence <= last {
			c.reportViolation(CheckOrder, run.At, describeSession(session.ID), "the client delivered sequence number %#x of %s after %#x", run.FirstSequence, describeStream(run.Stream), last)
		}
		delivered[run.Stream] = run.LastSequence
	}
	type wireKey struct {
		history.Stream
		transportID uint16
	}
	sent := map[wireKey]uint64{}
	for _, run := range session.WireRuns {
		if run.PacketCount == 0 {
			continue
		}
		key := wireKey{run.Stream, run.TransportID}
		if last, hasPrevious := sent[key]; hasPrevious && run.FirstSequence <= last {
			c.reportViolation(CheckOrder, run.At, describeSession(session.ID), "the forwarder of transport %d sent sequence number %#x of %s after %#x, outside RTX", run.TransportID, run.FirstSequence, describeStream(run.Stream), last)
		}
		sent[key] = run.LastSequence
	}
	for _, duplicates := range session.Duplicates {
		if duplicates.ReplayCount > 0 {
			c.reportViolation(CheckOrder, duplicates.At, describeSession(session.ID), "the forwarder of transport %d sent %d packets of %s twice; SRTP's replay filter discarded them", duplicates.TransportID, duplicates.ReplayCount, describeStream(duplicates.Stream))
		}
		if duplicates.OverlapCount > 0 {
			c.reportViolation(CheckOrder, duplicates.At, describeSession(session.ID), "transport %d carried %d packets of %s that another transport of the client had covered", duplicates.TransportID, duplicates.OverlapCount, describeStream(duplicates.Stream))
		}
	}
}

// checkRepair runs the part of check 6 that tells repair from duplicates.
func (c *Checker) checkRepair(summary *score.Summary) {
	if share := summary.Metrics["clean_link_repair_share"]; share >= maxCleanRepairShare {
		c.reportViolation(CheckOrder, 0, "all sessions on clean links", "retransmissions and redundancy are %.1f percent of the received bytes", 100*share)
	}
	if share := summary.Metrics["clean_uplink_repair_share"]; share >= maxCleanRepairShare {
		c.reportViolation(CheckOrder, 0, "all sessions on clean links", "retransmissions and redundancy are %.1f percent of the sent bytes", 100*share)
	}
}

func describeStream(stream history.Stream) string {
	if stream.IsAudio {
		return "the audio of " + describeSession(stream.Source)
	}
	if stream.IsScreen {
		return "the screen of " + describeSession(stream.Source)
	}
	return "the video of " + describeSession(stream.Source)
}

// checkSwitches runs check 7, and the part of check 6 that concerns whole pictures. The link may
// have lost the first pictures at a new layer, so any keyframe since the last picture at the old
// layer can be the switch.
func (c *Checker) checkSwitches(meeting *history.Meeting, session *history.Session) {
	for id, pictures := range session.Pictures {
		c.countObservations(CheckKeyframeSwitch, len(pictures))
		source, previousIndex, previousLayer := meeting.FindSession(id), -1, uint8(0)
		var frameRate frameRateEvidence
		for _, picture := range pictures {
			if picture.IsCorrupt {
				continue
			}
			index, isSent := 0, false
			if source != nil {
				index, isSent = source.FindSentPicture(picture.Number)
			}
			switch {
			case !isSent || picture.TopLayer >= source.SentPictures[index].LayerCount:
				c.reportViolation(CheckKeyframeSwitch, picture.CompletedAt, describeSession(session.ID), "picture %d of session %d, with top layer %d, is not in the record of any sender of the meeting", picture.Number, id, picture.TopLayer)
				continue
			case index <= previousIndex:
				c.reportViolation(CheckOrder, picture.CompletedAt, describeSession(session.ID), "picture %d of session %d was delivered after picture %d", picture.Number, id, source.SentPictures[previousIndex].Number)
			case previousIndex >= 0 && picture.TopLayer != previousLayer && !slices.ContainsFunc(source.SentPictures[previousIndex+1:index+1], isKeyframe):
				c.reportViolation(CheckKeyframeSwitch, picture.CompletedAt, describeSession(session.ID), "session %d switched from layer %d to %d at picture %d, which is not a keyframe", id, previousLayer, picture.TopLayer, picture.Number)
			}
			if index > previousIndex && frameRate.addPicture(source.SentPictures[previousIndex+1:index+1]) {
				c.reportViolation(CheckKeyframeSwitch, picture.CompletedAt, describeSession(session.ID), "session %d changed its frame rate before picture %d, without a keyframe", id, picture.Number)
			}
			previousIndex, previousLayer = index, picture.TopLayer
		}
	}
}

// minReducedPeriodCount consecutive periods without a picture above the lowest temporal layer are not the link's loss.
const minReducedPeriodCount = 3

// frameRateEvidence describes the received pictures of one source since its latest keyframe.
type frameRateEvidence struct {
	reducedPeriodCount          int
	hasFullRate, hasReducedRate bool
}

// addPicture takes the sent pictures from after the previous received one up to the next. It reports whether both frame rates have
// now occurred since the keyframe.
func (e *frameRateEvidence) addPicture(sent []history.SentPicture) (hasSwitched bool) {
	isTemporalBase := sent[len(sent)-1].ReferenceDistance == scenario.TemporalPeriod
	switch {
	case slices.ContainsFunc(sent, isKeyframe):
		*e = frameRateEvidence{}
	case isTemporalBase && len(sent) == scenario.TemporalPeriod:
		e.reducedPeriodCount++
	default:
		e.reducedPeriodCount = 0
	}
	e.hasFullRate, e.hasReducedRate = e.hasFullRate || !isTemporalBase, e.hasReducedRate || e.reducedPeriodCount >= minReducedPeriodCount
	if hasSwitched = e.hasFullRate && e.hasReducedRate; hasSwitched {
		*e = frameRateEvidence{}
	}
	return hasSwitched
}

func isKeyframe(picture history.SentPicture) bool { return picture.IsKeyframe }

// checkBaseLayers runs check 9: a freeze that no link, fault or move explains is due to the servers.
// While a forwarder on its path is loaded, only the media's own links, a move or the degradation beyond the failover reserve explain it.
func (c *Checker) checkBaseLayers(summary *score.Summary) {
	c.countObservations(CheckBaseLayer, int(summary.Metrics["admitted_session_count"]+summary.Metrics["late_admitted_session_count"]))
	loads := map[string]*score.ForwarderLoad{}
	for _, load := range summary.Forwarders {
		loads[load.Name] = load
	}
	unaffectedCount, explainedCounts := 0, maps.Clone(summary.ExplainedFreezeCounts)
	c.getResult(CheckBaseLayer).ExplainedCounts = explainedCounts
	for _, freeze := range summary.UnexplainedFreezes {
		onset := scenario.Interval{Start: freeze.Start - time.Second, End: min(freeze.End, freeze.Start+time.Second)}
		subject, milliseconds := describeSession(freeze.Session), freeze.GetDuration().Milliseconds()
		previousCount := c.getResult(CheckBaseLayer).ViolationCount
		switch index := slices.IndexFunc(freeze.Forwarders, func(name string) bool { return loads[name] != nil && loads[name].IsLoaded(onset) }); {
		case index >= 0 && freeze.IsDegradedInOrder:
			explainedCounts["announced degradation"]++
		case index >= 0:
			c.reportViolation(CheckBaseLayer, freeze.Start, subject, "the tile of session %d froze for %d ms on unimpaired links while forwarder %s was loaded: %s", freeze.Source, milliseconds, freeze.Forwarders[index], describeFreeze(&freeze, loads))
		case freeze.IndirectCause != "":
			explainedCounts[freeze.IndirectCause]++
		case freeze.IsSuspended:
			c.reportViolation(CheckBaseLayer, freeze.Start, subject, "the reference tile of session %d was suspended for %d ms on unimpaired links, with no fault or move, on forwarders %v: %s", freeze.Source, milliseconds, freeze.Forwarders, describeFreeze(&freeze, loads))
		default:
			c.reportViolation(CheckBaseLayer, freeze.Start, subject, "the tile of session %d froze for %d ms on unimpaired links, with no fault or move, on forwarders %v: %s", freeze.Source, milliseconds, freeze.Forwarders, describeFreeze(&freeze, loads))
		}
		if !summary.Sessions[freeze.Session].IsFaulted && !freeze.IsSourceFaulted {
			unaffectedCount += c.getResult(CheckBaseLayer).ViolationCount - previousCount
		}
	}
	c.checkDegradationOrder(summary.Degradations)
	summary.Metrics["unaffected_base_layer_freeze_count"] = float64(unaffectedCount)
}

// describeFreeze adds the CPU use of its forwarders, and a cause that load has overruled, to the context of freeze.
func describeFreeze(freeze *score.UnexplainedFreeze, loads map[string]*score.ForwarderLoad) string {
	parts, second := []string{freeze.Context}, int(freeze.Start/time.Second)
	for _, name := range freeze.Forwarders {
		if load := loads[name]; load != nil && second < len(load.CPUCores) {
			parts = append(parts, fmt.Sprintf("%s at %.2f cores", name, load.CPUCores[second]))
		}
	}
	if freeze.IndirectCause != "" {
		parts = append(parts, "possible cause: "+freeze.IndirectCause)
	}
	return strings.Join(parts, ", ")
}

// checkDownshifts runs check 10 for capacity reductions.
func (c *Checker) checkDownshifts(summary *score.Summary) {
	for _, shift := range summary.Shifts {
		if !shift.IsDown {
			continue
		}
		c.countObservations(CheckLayerFit, 1)
		if shift.Duration > score.ShiftDeadline {
			change := strings.TrimSpace("capacity fell from %.0f to %.0f kbps " + shift.Circumstance)
			c.reportViolation(CheckLayerFit, shift.At, describeSession(shift.Session), change+"; time until the layers fit: %s", shift.FromKbps, shift.ToKbps, score.FormatDuration(shift.Duration))
		}
	}
}

// checkSentLayers runs check 12. It judges what entered the link, so no queue and no lost picture delays it.
func (c *Checker) checkSentLayers(summary *score.Summary) {
	for _, shift := range summary.Shifts {
		sent := shift.Sent
		if sent.Kbps == 0 {
			continue
		}
		c.countObservations(CheckSentLayers, 1)
		if sent.Kbps > sent.CapacityKbps {
			c.reportViolation(CheckSentLayers, shift.At, describeSession(shift.Session), "2 s after feedback could show the reduction, layers of %.0f kbps were sent into %.0f kbps", sent.Kbps, sent.CapacityKbps)
		}
	}
	summary.Metrics["sent_layer_violation_count"] = float64(c.getResult(CheckSentLayers).ViolationCount)
}
