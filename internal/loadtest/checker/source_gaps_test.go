package checker

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/history/historytest"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

func TestGapOfTheSourceUplinkExcusesNoDownshift(t *testing.T) {
	const (
		step                    = "{type: step, at_s: 10, hold_s: 10, downlink_kbps: 800}"
		nearSource              = "link_changes: [" + step + "]"
		distantSource           = "link_changes: [{type: step, target: 'host:classes', at_s: 0, rtt_ms: 520}, " + step + "]"
		sourceID, undisturbedID = 0, 4
		roundTripTime           = 520 * time.Millisecond
	)
	freezeAllViewers := func(f *fixture) {
		for _, session := range f.Meetings[0].Sessions {
			f.DropPictures(session.ID, sourceID, makePeriod(10, 13))
		}
	}
	impairUplink := func(period scenario.Interval, counters history.LinkCounters) func(*fixture) {
		return func(f *fixture) {
			f.GetSession(sourceID).LinkSamples = []history.LinkSample{{Interval: period, Uplink: counters}}
		}
	}
	keepOneLink := func(f *fixture) {
		participant := f.GetSession(undisturbedID).Participant
		participant.LinkPhases = participant.LinkPhases[:1]
	}
	combineEdits := func(edits ...func(*fixture)) func(*fixture) {
		return func(f *fixture) {
			for _, edit := range edits {
				edit(f)
			}
		}
	}
	randomLoss := history.LinkCounters{LostPacketCount: 1}
	losePackets := impairUplink(makePeriod(10, 13), randomLoss)
	freezeSource := combineEdits(freezeAllViewers, losePackets, keepOneLink)
	listLateDownshifts := func(sections string, edits ...func(*fixture)) []Violation {
		f := historytest.Synthesize(t, historytest.Class+sections)
		combineEdits(edits...)(f)
		checks, _ := runChecks(f)
		return checks.getResult(CheckLayerFit).Examples
	}
	// loseTransmissions loses a packet of each picture captured in period, at its capture and then retransmissionCount times
	// at retransmissionInterval. With isRepaired, the transmission after those passes.
	loseTransmissions := func(period scenario.Interval, retransmissionInterval time.Duration, retransmissionCount int, isRepaired bool) func(*fixture) {
		return func(f *fixture) {
			source := f.GetSession(sourceID)
			for _, sent := range source.SentPictures {
				if !period.Contains(sent.CapturedAt) {
					continue
				}
				transmission := history.UplinkTransmission{Number: sent.Number, SentAt: sent.CapturedAt}
				for range 1 + retransmissionCount {
					source.UplinkTransmissions = append(source.UplinkTransmissions, transmission)
					transmission.SentAt += retransmissionInterval
				}
				if transmission.ArrivedAt = transmission.SentAt + roundTripTime/2; isRepaired {
					source.UplinkTransmissions = append(source.UplinkTransmissions, transmission)
				}
			}
		}
	}
	removeKeyframes := func(f *fixture) {
		pictures := f.GetSession(sourceID).SentPictures
		for index := range pictures {
			pictures[index].IsKeyframe = pictures[index].IsKeyframe && !makePeriod(10.1, 13).Contains(pictures[index].CapturedAt)
		}
	}
	firstPicture := makePeriod(10, 10.01)
	loseEveryPicture, loseEveryRepair := loseTransmissions(makePeriod(10, 13), 0, 0, false), loseTransmissions(firstPicture, roundTripTime, 6, false)
	for _, edit := range []func(*fixture){loseEveryPicture, combineEdits(removeKeyframes, loseEveryRepair)} {
		violations := listLateDownshifts(distantSource, freezeSource, edit)
		require.NotEmpty(t, violations)
		require.Contains(t, violations[0].Type, "beyond timely repair")
	}

	requireLateDownshift := func(name, sections string, edits ...func(*fixture)) {
		require.True(t, slices.ContainsFunc(listLateDownshifts(sections, edits...), func(violation Violation) bool {
			return violation.Subject == describeSession(viewer)
		}), name)
	}
	requireLateDownshift("one lost packet cannot explain the gap", distantSource, freezeSource)
	requireLateDownshift("other viewer has a queue", distantSource, freezeSource, func(f *fixture) {
		f.GetSession(undisturbedID).LinkSamples = []history.LinkSample{{Interval: makePeriod(10, 11), Downlink: history.LinkCounters{DroppedPacketCount: 1}}}
	})
	requireLateDownshift("uplink loses nothing", distantSource, freezeAllViewers, keepOneLink)
	requireLateDownshift("repair could have been in time", nearSource, freezeSource)
	requireLateDownshift("publisher overloads its uplink", distantSource, freezeSource, impairUplink(makePeriod(10, 16), history.LinkCounters{DroppedPacketCount: 1}))
	requireLateDownshift("gap outlasts the loss", distantSource, freezeSource, impairUplink(makePeriod(10, 12), randomLoss))
	requireLateDownshift("gap precedes the loss", distantSource, freezeSource, impairUplink(makePeriod(12, 13), randomLoss))
	requireLateDownshift("every viewer has a reduction", distantSource, freezeAllViewers, losePackets)
	requireLateDownshift("other viewers render the source", distantSource, losePackets, keepOneLink, func(f *fixture) { f.DropPictures(viewer, sourceID, makePeriod(10, 13)) })
	requireLateDownshift("tile resumes later than the source", distantSource, freezeSource, func(f *fixture) { f.DropPictures(viewer, sourceID, makePeriod(13, 13.1)) })
	requireLateDownshift("tile resumes above the capacity", distantSource, freezeSource, func(f *fixture) { f.SetLayer(viewer, sourceID, makePeriod(13, 15), 2) })

	requireLateDownshift("every picture could have been repaired in time", nearSource, freezeSource, loseEveryPicture)
	for name, edit := range map[string]func(*fixture){
		"forwarder requests no repair":           combineEdits(removeKeyframes, loseTransmissions(firstPicture, 0, 0, false)),
		"forwarder requests the repair late":     combineEdits(removeKeyframes, loseTransmissions(firstPicture, 3400*time.Millisecond, 0, true)),
		"forwarder repeats its requests late":    combineEdits(removeKeyframes, loseTransmissions(firstPicture, roundTripTime+150*time.Millisecond, 5, false)),
		"keyframe passes the uplink":             loseEveryRepair,
		"copies pass the uplink in time":         loseTransmissions(makePeriod(10, 13), 50*time.Millisecond, 0, true),
		"tile resumes 200 ms after the losses":   combineEdits(loseEveryPicture, func(f *fixture) { f.DropPictures(viewer, sourceID, makePeriod(13, 13.2)) }),
		"tile exceeds the link after the losses": combineEdits(loseEveryPicture, func(f *fixture) { f.SetLayer(viewer, sourceID, makePeriod(13, 15), 2) }),
	} {
		requireLateDownshift(name, distantSource, freezeSource, edit)
	}
}

func TestAudioOfSpeakerWithoutUplinkUsesNoCapacity(t *testing.T) {
	for outageS, isLate := range map[string]bool{"10": false, "0.4": true} {
		// Two base layers fit 480 kbps with audio, and 390 kbps only without it.
		f := historytest.Synthesize(t, historytest.Class+`link_changes:
- {type: step, at_s: 10, hold_s: 10, downlink_kbps: 480}
- {type: step, target: 'host:classes', at_s: 10, uplink_kbps: 0, hold_s: `+outageS+"}")
		f.GetSession(viewer).Participant.LinkPhases[1].DownlinkKbps = 390
		checks, _ := runChecks(f)
		require.Equal(t, isLate, slices.ContainsFunc(checks.getResult(CheckLayerFit).Examples, func(violation Violation) bool {
			return violation.Subject == describeSession(viewer)
		}), "outage of %s s", outageS)
	}
}

func TestAudioOfRefusedSpeakerUsesNoCapacity(t *testing.T) {
	// 660 kbps carry the speaker's tile and two others. Those two fit 390 kbps only without audio.
	f := historytest.Synthesize(t, historytest.Class+"link_changes: [{type: step, at_s: 10, hold_s: 10, downlink_kbps: 660}]")
	f.GetSession(viewer).Participant.LinkPhases[1].DownlinkKbps = 390
	f.GetSession(0).Attempts = nil
	checks, _ := runChecks(f)
	require.Empty(t, checks.getResult(CheckLayerFit).Examples)
}

func TestQueueExplainsOnlyFreezesThatItAccompanies(t *testing.T) {
	freezeWithQueues := func(periods ...scenario.Interval) func(*fixture) {
		return func(f *fixture) {
			f.DropPictures(viewer, 0, makePeriod(10, 20))
			for _, period := range periods {
				f.GetSession(viewer).LinkSamples = append(f.GetSession(viewer).LinkSamples, history.LinkSample{Interval: period, Downlink: history.LinkCounters{DroppedPacketCount: 1}})
			}
		}
	}
	runInjections(t, []injection{
		{name: "queue throughout", edit: freezeWithQueues(makePeriod(10, 14), makePeriod(15, 19))},
		{name: "queue only at the end", check: CheckBaseLayer, message: "froze for", edit: freezeWithQueues(makePeriod(19, 20))},
		{name: "queue only at both ends", check: CheckBaseLayer, message: "froze for", edit: freezeWithQueues(makePeriod(10, 11), makePeriod(19, 20))},
	})
}
