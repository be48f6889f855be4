package score

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/history/historytest"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

type fixture = historytest.Fixture

var makePeriod = historytest.MakePeriod

const (
	// viewerID is a session of historytest.Class that publishes nothing. Its main tile shows session 0.
	viewerID = 5

	forwarderKill = "faults: [{at_s: 20, type: kill, target: forwarder_with_most_viewers}]\n"
	ramp          = "link_changes: [{type: shared_capacity_curve, target: 'provider:only', kbps_per_active_member: [[10, 3000], [30, 1000]]}]"
	screenShare   = "events: [{at_s: 10, type: share_screen, duration_s: 20}]\n"
	promotion     = "events: [{at_s: 20.1, type: promote_viewer_to_speaker}]\n"
)

func summarize(f *fixture) *Summary {
	scorer := NewScorer(f.Manifest, f.Plan, f.Run)
	var tallies []*Tally
	for _, records := range f.Meetings {
		tally := scorer.NewTally()
		tally.AddMeeting(records)
		tallies = append(tallies, tally)
	}
	return scorer.Summarize(tallies...)
}

func delayPictures(delay time.Duration) func(*history.ReceivedPicture) {
	return func(picture *history.ReceivedPicture) { picture.CompletedAt += delay - historytest.PictureDelay }
}

func delayAudio(f *fixture, delay time.Duration) {
	frames := f.GetSession(viewerID).Audio[0]
	for index := range frames {
		frames[index].ArrivedAt = frames[index].CapturedAt + delay
	}
}

func delayScreen(f *fixture, delay time.Duration) {
	pictures := f.GetSession(viewerID).ScreenPictures
	for index := range pictures {
		pictures[index].CompletedAt = pictures[index].CapturedAt + delay + time.Millisecond
	}
}

func TestNoisyMicrophonesAndScreenPrecedeTilesInReference(t *testing.T) {
	text := strings.Replace(historytest.Class, "publisher_share", "open_microphone_share: 1, noisy_microphone_share: 1, publisher_share", 1)
	f := historytest.Synthesize(t, text+screenShare)
	scorer, viewer := NewScorer(f.Manifest, f.Plan, f.Run), f.Plan.Sessions[viewerID].Participant
	require.InDelta(t, 3*62.4, scorer.getPriorityKbps(viewer, 5*time.Second), 1e-9)
	require.InDelta(t, 3*62.4+300+7*5*0.608, scorer.getPriorityKbps(viewer, 15*time.Second), 1e-9)
}

func TestFlawlessRunWithChurnAndLinkStepsIsSmooth(t *testing.T) {
	text := strings.NewReplacer("meeting_count: 1", "meeting_count: 5", "[6, 6, 6]", "[4, 10, 16]").Replace(historytest.Class) + `
churn: {rejoins_per_participant_minute: 1, rejoin_delay_s: [1, 5], camera_toggles_per_participant_minute: 1, mean_speaker_change_interval_s: 8, page_changes_per_participant_minute: 2}
link_changes: [{type: random_steps, start_s: 5, end_s: 30, downlink_kbps: [120, 2500], hold_s: [4, 8], restore_hold_s: [4, 8]}]
`
	summary := summarize(historytest.Synthesize(t, text))
	for _, session := range summary.Sessions {
		require.Empty(t, session.Reasons, "session %d: %+v", session.ID, session.Quality)
	}
	require.InDelta(t, 1, summary.Metrics["smooth_session_share_per_cohort"], 0)
	require.Zero(t, summary.Metrics["thumbnail_freeze_share"])
	require.Greater(t, summary.Metrics["aggregate_enhancement_ratio"], 0.99)
	require.InDelta(t, 1, summary.Metrics["downswitch_share_within_2s"], 0)
	require.InDelta(t, 1, summary.Metrics["upswitch_share_within_2s"], 0)
	require.InDelta(t, 50, summary.Metrics["picture_delay_p99_ms"], 1)
	require.InDelta(t, 40, summary.Metrics["join_acknowledgement_p99_ms"], 1e-9)
	require.InDelta(t, 20, summary.Metrics["publisher_keyframes_per_10s"], 0)
}

func TestEachConditionOfSmoothness(t *testing.T) {
	const slowLink = "link_changes: [{type: step, at_s: 10, hold_s: 10, downlink_kbps: 500}]"
	for _, current := range []struct {
		name, sections string
		edit           func(f *fixture)
		expected       []Reason
	}{
		{"refused", "", func(f *fixture) { f.GetSession(viewerID).Attempts[0].Outcome = history.OutcomeRefused }, []Reason{ReasonNotAdmitted}},
		{"evicted at the very end", "", func(f *fixture) {
			f.GetSession(viewerID).Evictions = []history.Eviction{{At: 39900 * time.Millisecond, Code: signaling.CodeSessionEnded}}
		}, []Reason{ReasonEvicted}},
		{"first picture after 3.5 s", "", func(f *fixture) { f.DropPictures(viewerID, 0, makePeriod(0, 3.5)) }, nil},
		{"first picture after 6.5 s", "", func(f *fixture) { f.DropPictures(viewerID, 0, makePeriod(0, 6.5)) }, []Reason{ReasonLateFirstPicture, ReasonLongMainFreeze, ReasonMainFreezes}},
		{"gap of 167 ms is no freeze", "", func(f *fixture) {
			for second := 10.0; second < 15; second++ {
				f.DropPictures(viewerID, 0, makePeriod(second+0.35, second+0.5))
			}
		}, nil},
		{"two gaps of 200 ms", "", func(f *fixture) {
			f.DropPictures(viewerID, 0, makePeriod(10.31, 10.5))
			f.DropPictures(viewerID, 0, makePeriod(15.31, 15.5))
		}, []Reason{ReasonMainFreezes}},
		{"one lost picture breaks the chain until the keyframe", "", func(f *fixture) { f.DropPictures(viewerID, 0, makePeriod(10.02, 10.05)) }, []Reason{ReasonMainFreezes}},
		{"one corrupt picture breaks the chain", "", func(f *fixture) {
			f.EditPictures(viewerID, 0, makePeriod(10.02, 10.05), func(picture *history.ReceivedPicture) { picture.IsCorrupt = true })
		}, []Reason{ReasonMainFreezes}},
		{"late pictures keep the chain", "", func(f *fixture) {
			f.EditPictures(viewerID, 0, makePeriod(10.02, 10.05), delayPictures(421*time.Millisecond))
			f.EditPictures(viewerID, 0, makePeriod(10.05, 11), delayPictures(419*time.Millisecond))
		}, nil},
		{"late pictures are not rendered", "", func(f *fixture) {
			f.EditPictures(viewerID, 0, makePeriod(38, 41), delayPictures(421*time.Millisecond))
		}, []Reason{ReasonLongMainFreeze, ReasonMainFreezes}},
		{"thumbnail freezes for 2 s", "", func(f *fixture) { f.DropPictures(viewerID, 1, makePeriod(10, 12)) }, []Reason{ReasonThumbnailFreezes}},
		{"short gaps lose 13% of the pictures", "", func(f *fixture) {
			for start := 0.0; start < 40; start += 0.5 {
				f.DropPictures(viewerID, 1, makePeriod(start+0.39, start+0.5))
				f.DropPictures(viewerID, 2, makePeriod(start+0.39, start+0.5))
			}
		}, []Reason{ReasonMissingPictures}},
		{"median delay of 171 ms", "", func(f *fixture) {
			f.EditPictures(viewerID, 0, makePeriod(0, 41), delayPictures(171*time.Millisecond))
			f.EditPictures(viewerID, 1, makePeriod(0, 41), delayPictures(171*time.Millisecond))
		}, []Reason{ReasonMedianDelay}},
		{"middle layer instead of the top one", "", func(f *fixture) { f.SetLayer(viewerID, 0, makePeriod(20, 41), 1) }, []Reason{ReasonLowEnhancement}},
		{"top layer with half of its bytes", "", func(f *fixture) {
			f.EditPictures(viewerID, 0, makePeriod(0, 41), func(picture *history.ReceivedPicture) { picture.PayloadBytes /= 2 })
		}, []Reason{ReasonLowEnhancement}},
		{"no audio", "", func(f *fixture) { f.DropAudio(viewerID, makePeriod(0, 41)) }, []Reason{ReasonMissingAudio}},
		{"scenario without audio", "media: {audio_kbps: 0}", func(f *fixture) { f.DropAudio(viewerID, makePeriod(0, 41)) }, nil},
		{"2.6% of the audio is lost", "", func(f *fixture) { f.DropAudio(viewerID, makePeriod(10, 11)) }, nil},
		{"3.4% of the audio is lost, and the rest arrives twice", "", func(f *fixture) {
			f.DropAudio(viewerID, makePeriod(10, 11.3))
			audio := f.GetSession(viewerID).Audio
			audio[0] = append(audio[0], audio[0]...)
		}, []Reason{ReasonMissingAudio}},
		{"audio arrives after 219 ms", "", func(f *fixture) { delayAudio(f, 219*time.Millisecond) }, nil},
		{"audio arrives after 221 ms", "", func(f *fixture) { delayAudio(f, 221*time.Millisecond) }, []Reason{ReasonMissingAudio}},
		{"audio is lost within 2 s of a reduction", slowLink, func(f *fixture) { f.DropAudio(viewerID, makePeriod(10, 12)) }, nil},
		{"audio is lost in an outage", "link_changes: [{type: step, at_s: 10, hold_s: 10, downlink_kbps: 0}]", func(f *fixture) { f.DropAudio(viewerID, makePeriod(10, 20)) }, nil},
		{"audio is lost while every tile is suspended", "link_changes: [{type: step, downlink_kbps: 150}]", func(f *fixture) {
			f.DropAudio(viewerID, makePeriod(10, 20))
		}, []Reason{ReasonMissingAudio}},
		{"audio is lost within a fault exclusion", forwarderKill, func(f *fixture) {
			f.InjectFault(0, historytest.FirstForwarder.Name)
			f.DropAudio(viewerID, makePeriod(20, 23))
		}, nil},
		{"screen is 1 s old", screenShare, func(f *fixture) { delayScreen(f, 800*time.Millisecond) }, nil},
		{"screen is 1.4 s old", screenShare, func(f *fixture) { delayScreen(f, 1200*time.Millisecond) }, []Reason{ReasonStaleScreen}},
		{"screen is 1.4 s old where a slide takes 0.6 s", screenShare + "link_changes: [{type: step, downlink_kbps: 800}]", func(f *fixture) {
			delayScreen(f, 1200*time.Millisecond)
		}, nil},
		{"screen never arrives", screenShare, func(f *fixture) { f.GetSession(viewerID).ScreenPictures = nil }, []Reason{ReasonStaleScreen}},
		{"freeze on a ramp before the reference changes", ramp, func(f *fixture) { f.DropPictures(viewerID, 0, makePeriod(12, 12.5)) }, []Reason{ReasonMainFreezes}},
		{"freeze on a ramp after the reference changes", ramp, func(f *fixture) { f.DropPictures(viewerID, 0, makePeriod(21, 22.5)) }, nil},
		{"freeze within 2 s of a reduction", slowLink, func(f *fixture) { f.DropPictures(viewerID, 0, makePeriod(10, 12)) }, nil},
		{"freeze after the exclusion of a reduction", slowLink, func(f *fixture) { f.DropPictures(viewerID, 0, makePeriod(10, 12.5)) }, []Reason{ReasonMainFreezes}},
		{"tiles outside the reference for 5 s after a recovery", slowLink, func(f *fixture) { f.DropPictures(viewerID, 2, makePeriod(10, 25)) }, nil},
		{"recovery has no exclusion", slowLink, func(f *fixture) { f.DropPictures(viewerID, 0, makePeriod(20, 20.5)) }, []Reason{ReasonMainFreezes}},
		{"publisher's uplink limits the reference", "link_changes: [{type: step, target: 'host:classes', uplink_kbps: 800}]", func(f *fixture) {
			f.SetLayer(viewerID, 0, makePeriod(0, 41), 1)
		}, nil},
		{"freeze within a fault exclusion", forwarderKill, func(f *fixture) {
			f.InjectFault(0, historytest.FirstForwarder.Name)
			f.DropPictures(viewerID, 0, makePeriod(20, 23))
		}, nil},
		{"fault of another forwarder excludes nothing", forwarderKill, func(f *fixture) {
			f.InjectFault(0, historytest.SecondForwarder.Name)
			f.DropPictures(viewerID, 0, makePeriod(20, 20.5))
		}, []Reason{ReasonMainFreezes}},
	} {
		t.Run(current.name, func(t *testing.T) {
			f := historytest.Synthesize(t, historytest.Class+current.sections)
			current.edit(f)
			session := summarize(f).Sessions[viewerID]
			require.Equal(t, current.expected, session.Reasons, "%+v", session.Quality)
		})
	}
}

func TestBaseOnlyDeliveryScoresZero(t *testing.T) {
	f := historytest.Synthesize(t, historytest.Class)
	f.SetLayer(viewerID, 0, makePeriod(0, 41), 0)
	summary := summarize(f)
	require.Zero(t, summary.Sessions[viewerID].GetEnhancementRatio())
	require.InDelta(t, 5.0/6, summary.Metrics["aggregate_enhancement_ratio"], 0.01)
}

func TestShortSessionIsScoredOnlyOnAdmission(t *testing.T) {
	f := historytest.Synthesize(t, strings.Replace(historytest.Class, "duration_s: 40", "duration_s: 4.9", 1))
	clear(f.GetSession(viewerID).Pictures)
	require.Empty(t, summarize(f).Sessions[viewerID].Reasons)
}

func TestUnannouncedSpeakerCountsAgainstTheServers(t *testing.T) {
	f := historytest.Synthesize(t, historytest.Class+promotion)
	require.InDelta(t, 450, summarize(f).Metrics["speaker_switch_ms"], 1)
	session := f.GetSession(1)
	session.Subscriptions = session.Subscriptions[:len(session.Subscriptions)-1]
	summary := summarize(f)
	require.Contains(t, summary.Sessions[1].Reasons, ReasonLongMainFreeze)
	require.Equal(t, math.Inf(1), summary.Metrics["speaker_switch_ms"])
	require.InDelta(t, 1, summary.Metrics["admitted_smooth_session_share_before_event"], 0)
}

func TestHostIsExpectedUntilAnotherSpeakerIsDetected(t *testing.T) {
	f := historytest.Synthesize(t, historytest.Class+promotion)
	m := NewScorer(f.Manifest, f.Plan, f.Run).newMeeting(f.Meetings[0])
	host := m.records.Members[0]
	m.spokenTurns = nil
	require.Same(t, host, m.findSpeaker(30*time.Second))

	for _, session := range f.Meetings[0].Sessions {
		session.Subscriptions = nil
	}
	subscriptions := []history.Subscription{{}, {At: 10 * time.Second, Tiles: []history.Tile{{Source: 1}}}}
	f.GetSession(0).Subscriptions, f.GetSession(viewerID).Subscriptions = subscriptions, subscriptions[1:]
	require.False(t, m.wasSelected(1, 10*time.Second, host))
	f.GetSession(viewerID).Subscriptions = subscriptions
	require.True(t, m.wasSelected(1, 10*time.Second, host))
}

func TestShortTurnCountsOnlyIfItWasAnnouncedInTime(t *testing.T) {
	f := historytest.Synthesize(t, historytest.Class)
	meeting, start := f.Meetings[0], 10*time.Second
	host, speaker, nextSpeaker := meeting.Members[0], meeting.Members[1], meeting.Members[2]
	meeting.SpeakerChanges = []scenario.SpeakerChange{{Speaker: host}, {At: start, Speaker: speaker}, {At: start + minCertainTurn/2, Speaker: nextSpeaker}}
	findSpeakerAfterView := func(view history.SpeakerView) *scenario.Participant {
		f.GetSession(viewerID).SpeakerViews = []history.SpeakerView{view}
		return NewScorer(f.Manifest, f.Plan, f.Run).newMeeting(meeting).findSpeaker(start)
	}
	require.Same(t, speaker, findSpeakerAfterView(history.SpeakerView{At: start + minCertainTurn/3, ParticipantIndex: speaker.Index}))
	require.Same(t, host, findSpeakerAfterView(history.SpeakerView{At: start + minCertainTurn, ParticipantIndex: nextSpeaker.Index}))
	require.Same(t, host, findSpeakerAfterView(history.SpeakerView{At: start - 1, ParticipantIndex: speaker.Index}))
	require.Same(t, host, findSpeakerAfterView(history.SpeakerView{At: start + changeExclusion, ParticipantIndex: speaker.Index}))
}

func TestFaultFreezeSumsFreezesUntilTwoSecondsOfRendering(t *testing.T) {
	f := historytest.Synthesize(t, historytest.Class+forwarderKill)
	f.InjectFault(0, historytest.FirstForwarder.Name)
	f.DropPictures(viewerID, 0, makePeriod(20.01, 21))
	f.DropPictures(viewerID, 0, makePeriod(22.01, 22.5))
	f.DropPictures(viewerID, 0, makePeriod(25.01, 26))
	f.GetSession(0).LinkSamples = []history.LinkSample{{Interval: makePeriod(21, 22), Uplink: history.LinkCounters{OfferedPacketCount: 200, DroppedPacketCount: 10}}}
	metrics := summarize(f).Metrics
	require.InDelta(t, 1500, metrics["fault_freeze_ms"], 1)
	require.InDelta(t, 0, metrics["fault_freeze_p50_ms"], 0)
	require.InDelta(t, 6, metrics["faulted_viewer_count"], 0)
	require.InDelta(t, 10, metrics["recovery_keyframes_per_publisher_p99"], 0)
	require.InDelta(t, 0.05, metrics["recovery_uplink_drop_share"], 1e-9)
	require.NotContains(t, metrics, "unaffected_smooth_session_share")

	f.DropPictures(4, 0, makePeriod(20, 41))
	require.Equal(t, math.Inf(1), summarize(f).Metrics["fault_freeze_ms"])
}

func TestFaultFreezeIsSubtractedOnlyFromTheDownshiftThatItInterrupts(t *testing.T) {
	for stepSeconds, expectedMilliseconds := range map[float64]float64{19: 1550, 12: 2550} {
		f := historytest.Synthesize(t, historytest.Class+forwarderKill+fmt.Sprintf("\nlink_changes: [{type: step, at_s: %g, hold_s: 15, downlink_kbps: 1500}]", stepSeconds))
		f.InjectFault(0, historytest.FirstForwarder.Name)
		f.SetLayer(viewerID, 0, makePeriod(stepSeconds, stepSeconds+2.5), 2)
		f.DropPictures(viewerID, 0, makePeriod(20.01, 21))
		metrics := summarize(f).Metrics
		require.InDelta(t, 2550, metrics["downswitch_ms"], 50)
		require.InDelta(t, expectedMilliseconds, metrics["downswitch_less_fault_freeze_ms"], 50)
	}
}

func TestUpshiftAndReversals(t *testing.T) {
	f := historytest.Synthesize(t, historytest.Class+"link_changes: [{type: step, at_s: 5, hold_s: 5, downlink_kbps: 800}]")
	f.SetLayer(viewerID, 0, makePeriod(10, 13), 1)
	f.SetLayer(4, 0, makePeriod(25, 26), 1)
	f.SetLayer(4, 0, makePeriod(28, 29), 1)
	metrics := summarize(f).Metrics
	require.InDelta(t, 5, metrics["upswitch_count"], 0)
	require.InDelta(t, 3050, metrics["upswitch_ms"], 1)
	require.InDelta(t, 0.8, metrics["upswitch_share_within_2s"], 1e-9)
	require.InDelta(t, 1, metrics["upswitch_share_within_5s"], 0)
	require.InDelta(t, 3/f.Plan.Sessions[4].GetDuration().Minutes(), metrics["layer_reversals_per_subscription_minute"], 0.01)
	require.InDelta(t, 0, metrics["layer_reversals_per_subscription_minute_p50"], 0)
}

func TestChangeThatIsBriefOrKeepsTheReferenceIsNotCounted(t *testing.T) {
	metrics := summarize(historytest.Synthesize(t, historytest.Class+`link_changes:
- {type: step, at_s: 5, hold_s: 3.9, downlink_kbps: 800}
- {type: step, at_s: 20, hold_s: 10, downlink_kbps: 5000}
`)).Metrics
	require.Zero(t, metrics["downswitch_count"])
	require.NotContains(t, metrics, "downswitch_share_within_2s")
}

func TestSharedLinkMetrics(t *testing.T) {
	f := historytest.Synthesize(t, historytest.Class+"link_changes: [{type: shared_capacity_curve, target: 'provider:only', kbps_per_active_member: [[10, 3000], [10, 800], [25, 800], [25, 3000]]}]")
	for second := range 40 {
		f.Run.SharedLinkSamples = append(f.Run.SharedLinkSamples, history.SharedLinkSample{Second: second, OfferedBytes: 400_000, DroppedBytes: int64(second%2) * 80_000})
	}
	f.SetLayer(viewerID, 0, makePeriod(25, 29), 1)
	metrics := summarize(f).Metrics
	// Three members watch three publishers, and two members watch two. None has room for layer 1.
	require.InDelta(t, (3*3+2*2)*168.24/(5*800), metrics["shared_link_utilization"], 0.01)
	require.InDelta(t, 0.1, metrics["shared_link_drop_share"], 1e-9)
	require.InDelta(t, 1.0/9, metrics["shared_link_throughput_variation"], 1e-9)
	require.InDelta(t, 4.1, metrics["recovery_to_reference_s"], 1e-9)
	require.InDelta(t, 5, metrics["downswitch_count"], 0)
	require.Zero(t, metrics["upswitch_count"])
}

func TestPlannedMoveAndFinalPlacement(t *testing.T) {
	f := historytest.Synthesize(t, historytest.Class)
	remote := history.Forwarder{Incarnation: 200, Name: "spare-forwarder-1", Zone: "spare"}
	for _, id := range []history.SessionID{4, viewerID} {
		session := f.GetSession(id)
		session.AssignmentViews = append(session.AssignmentViews, history.AssignmentView{At: 20 * time.Second, Epoch: 11, Forwarders: []history.Forwarder{remote}})
		session.OpenedTransports = append(session.OpenedTransports, history.TransportOpened{At: 20 * time.Second, TransportID: 2, Forwarder: remote.Incarnation, IsPlanned: true})
		session.ClosedTransports = []history.TransportClosed{{At: 21 * time.Second, TransportID: 1}}
	}
	f.DropPictures(viewerID, 0, makePeriod(20.21, 20.5))
	f.DropPictures(viewerID, 0, makePeriod(30, 31))
	metrics := summarize(f).Metrics
	require.InDelta(t, 300, metrics["migration_freeze_p99_ms"], 1)
	require.InDelta(t, 1, metrics["moved_meeting_count"], 0)
	require.InDelta(t, 1, metrics["moves_per_meeting"], 0)
	require.InDelta(t, 1, metrics["split_small_meeting_share"], 0)
	require.InDelta(t, 4.0/6, metrics["origin_zone_share"], 1e-9)
}

func TestViewersPerCoreAndForwarderLoad(t *testing.T) {
	f := historytest.Synthesize(t, historytest.Class)
	require.NotContains(t, summarize(f).Metrics, "smooth_viewers_per_core")
	f.Manifest.ForwarderCoreCount, f.Manifest.ControlCoreCount = 2, 3
	f.DropPictures(viewerID, 0, makePeriod(10, 12))
	f.Run.EgressSamples = append(f.Run.EgressSamples, history.EgressSample{Second: 3, Forwarder: historytest.SecondForwarder.Name, OfferedBytes: 12_500_001})
	metrics := summarize(f).Metrics
	require.InDelta(t, 5.0/5, metrics["smooth_viewers_per_core"], 1e-9)
	require.InDelta(t, 5.0/2, metrics["viewers_per_forwarder_core"], 1e-9)
	require.InDelta(t, 0.2, metrics["forwarder_cpu_cores"], 1e-9)
	require.InDelta(t, 1, metrics["overloaded_forwarder_count"], 0)
	require.InDelta(t, 2, metrics["forwarder_peak_to_mean_load"], 1e-9)
}

func TestReservationsCountAsLoadWithoutMedia(t *testing.T) {
	text := strings.NewReplacer("publisher_share", "media_mode: none, publisher_share", "limit_mbps: 100", "limit_mbps: 12").Replace(historytest.Class)
	summary := summarize(historytest.Synthesize(t, text))
	require.InDelta(t, 6*(62.4+1309.44+4*168.24), summary.Forwarders[0].EgressKbps[20], 1e-6)
	require.InDelta(t, 1, summary.Metrics["overloaded_forwarder_count"], 0)
	require.NotContains(t, summary.Metrics, "join_to_first_frame_ms")
}

func TestLateAdmissionIsRefusedAndScoredFromItsAcceptedAttempt(t *testing.T) {
	f := historytest.Synthesize(t, historytest.Class)
	session := f.GetSession(viewerID)
	refusal := history.Attempt{End: time.Second, Outcome: history.OutcomeRefused, Code: signaling.CodeOverloaded}
	session.Attempts[0].Start, session.Attempts[0].End = 7*time.Second, 7100*time.Millisecond
	session.Attempts = append([]history.Attempt{refusal}, session.Attempts...)
	for source := range session.Pictures {
		f.DropPictures(viewerID, source, makePeriod(0, 8))
	}
	summary := summarize(f)
	require.Equal(t, []Reason{ReasonNotAdmitted}, summary.Sessions[viewerID].Reasons)
	require.InDelta(t, 1.0/6, summary.Metrics["refused_session_share"], 1e-9)
	require.InDelta(t, 1, summary.Metrics["late_admitted_session_count"], 0)
	require.InDelta(t, 1, summary.Metrics["admitted_smooth_session_share"], 0)
	require.InDelta(t, 5, summary.Metrics["peak_smooth_viewers"], 1e-9)

	overload := historytest.Synthesize(t, historytest.Class+"pass_criteria: {min_admitted_smooth_session_share: 0.99}")
	f.Plan.Scenario.PassCriteria = overload.Plan.Scenario.PassCriteria
	require.InDelta(t, 6, summarize(f).Metrics["peak_smooth_viewers"], 1e-9)

	f.DropPictures(viewerID, 0, makePeriod(20, 22))
	require.InDelta(t, 5.0/6, summarize(f).Metrics["admitted_smooth_session_share"], 1e-9)
}

func TestRefusalMetrics(t *testing.T) {
	f := historytest.Synthesize(t, historytest.Class)
	f.GetSession(viewerID).Attempts[0].Outcome = history.OutcomeRefused
	f.GetSession(4).Attempts[0].End += 5 * time.Second
	metrics := summarize(f).Metrics
	require.InDelta(t, 2.0/6, metrics["refused_session_share"], 1e-9)
	require.InDelta(t, 4, metrics["admitted_session_count"], 0)
	require.InDelta(t, 1, metrics["admitted_smooth_session_share"], 0)
	require.InDelta(t, 1, metrics["unanswered_join_count"], 0)
	require.InDelta(t, 40, metrics["explicit_refusal_p99_ms"], 1e-9)
	require.InDelta(t, 4.0/6, metrics["admission_share_for_members_of_active_classes"], 1e-9)
}
