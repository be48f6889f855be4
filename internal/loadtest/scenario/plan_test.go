package scenario

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

const churnText = minimalText + `churn: {rejoins_per_participant_minute: 1, rejoin_delay_s: [1, 5], camera_toggles_per_participant_minute: 0.5, mean_speaker_change_interval_s: 10, page_changes_per_participant_minute: 1, address_changes_per_participant_minute: 1, abrupt_leave_share: 0.3}
`

func planText(t *testing.T, text string, seed uint64, scale float64) *Plan {
	t.Helper()
	plan, err := NewPlan(parseText(t, text), seed, scale)
	require.NoError(t, err)
	return plan
}

func acceptEverySession(*Session) bool { return true }

func TestScaleAddsMeetingsWithoutChangingTheOthers(t *testing.T) {
	small, large, reseeded := planText(t, churnText, 7, 0.5), planText(t, churnText, 7, 1), planText(t, churnText, 8, 0.5)
	require.Len(t, small.Meetings, 10)
	require.Len(t, large.Meetings, 20)
	for index, participant := range small.Participants {
		require.Equal(t, participant.LinkPhases, large.Participants[index].LinkPhases)
		require.Equal(t, participant.Camera, large.Participants[index].Camera)
		require.Equal(t, participant.Sessions[0].Interval, large.Participants[index].Sessions[0].Interval)
	}
	require.NotEqual(t, small.Sessions[0].Interval, reseeded.Sessions[0].Interval)
}

func TestInvalidScaleIsRejected(t *testing.T) {
	_, err := NewPlan(parseText(t, minimalText), 1, 0)
	require.ErrorContains(t, err, "scale must be")
	_, err = NewPlan(parseText(t, minimalText), 1, 1e9)
	require.ErrorContains(t, err, "the limit is")
}

func TestHostArrivesFirstPublishesAndIsExemptFromLinkChanges(t *testing.T) {
	plan := planText(t, minimalText+"link_changes: [{type: step, at_s: 20, hold_s: 10, downlink_kbps: 500, added_rtt_ms: 100}]", 1, 1)
	for _, meeting := range plan.Meetings {
		host := meeting.Members[0]
		require.Equal(t, "fiber", host.LinkClass.Name)
		require.Len(t, host.LinkPhases, 1)
		require.Len(t, meeting.Publishers, countPublishers(0.3, len(meeting.Members)))
		for _, member := range meeting.Members[1:] {
			require.GreaterOrEqual(t, member.Sessions[0].Start, host.Sessions[0].Start)
			base, changed := member.GetLink(19*time.Second), member.GetLink(20*time.Second)
			require.InDelta(t, 500, changed.DownlinkKbps, 1e-9)
			require.Equal(t, base.RTT+100*time.Millisecond, changed.RTT)
			require.Equal(t, base, member.GetLink(30*time.Second))
		}
	}
}

func TestDrawsFollowTheirDistributions(t *testing.T) {
	plan := planText(t, minimalText+"link_changes: [{type: random_steps, participant_share: 0.2, downlink_kbps: [100, 10000], hold_s: 5}]", 1, 50)
	var earlyCount, largeProviderCount, steppingCount, slowCount float64
	for _, participant := range plan.Participants {
		if participant.Sessions[0].Start < 3*time.Second {
			earlyCount++
		}
		if participant.Provider.Name == "large" {
			largeProviderCount++
		}
		if len(participant.LinkPhases) > 1 {
			steppingCount++
			if participant.LinkPhases[1].DownlinkKbps < 1000 {
				slowCount++
			}
		}
	}
	total := float64(len(plan.Participants))
	require.InDelta(t, 20, total/float64(len(plan.Meetings)), 0.5)
	require.InDelta(t, 0.3, earlyCount/total, 0.02)
	require.InDelta(t, 0.65, largeProviderCount/total, 0.02)
	require.InDelta(t, 0.2*0.95, steppingCount/total, 0.02)
	require.InDelta(t, 0.5, slowCount/steppingCount, 0.03, "rates are log-uniform")
}

func TestChurnKeepsSessionsCamerasAndAddressesConsistent(t *testing.T) {
	plan := planText(t, churnText, 3, 1)
	require.Greater(t, len(plan.Sessions), len(plan.Participants))
	addresses := map[netip.Addr]bool{}
	for _, participant := range plan.Participants {
		require.Same(t, participant, plan.FindParticipant(participant.GetIdentity()))
		for _, session := range participant.Sessions {
			require.GreaterOrEqual(t, session.GetDuration(), minSessionDuration)
		}
		for _, interval := range participant.Camera {
			require.LessOrEqual(t, interval.End, participant.FindSession(interval.Start).End)
		}
		for _, phase := range participant.Addresses {
			require.True(t, participant.Provider.Prefix.Contains(phase.Address))
			require.False(t, addresses[phase.Address])
			addresses[phase.Address] = true
		}
	}
	for _, meeting := range plan.Meetings {
		for index, change := range meeting.SpeakerChanges[1:] {
			require.True(t, change.Speaker.Camera.Contains(change.At))
			require.NotSame(t, meeting.SpeakerChanges[index].Speaker, change.Speaker)
		}
	}
}

func TestMainTileShowsSpeakerAndSpeakerSeesPreviousSpeaker(t *testing.T) {
	meeting := planText(t, minimalText+"events: [{at_s: 20, type: promote_viewer_to_speaker, duration_s: 10}]", 1, 1).Meetings[0]
	host, promoted := meeting.Members[0], meeting.GetSpeaker(25*time.Second)
	getMainSource := func(viewer *Participant, at time.Duration) *Participant {
		return viewer.SelectTiles(at, nil, acceptEverySession)[0].Source.Participant
	}
	require.False(t, promoted.Camera.Contains(19*time.Second))
	require.Same(t, host, getMainSource(promoted, 15*time.Second))
	require.Same(t, meeting.Members[1], getMainSource(host, 15*time.Second))
	require.Same(t, promoted, getMainSource(host, 25*time.Second))
	require.Same(t, host, getMainSource(promoted, 25*time.Second))
	require.Empty(t, host.SelectTiles(15*time.Second, nil, func(*Session) bool { return false }))
}

func TestEnableCamerasAndPageChangeAlterThumbnails(t *testing.T) {
	meeting := planText(t, minimalText+"events: [{at_s: 20, type: enable_cameras, publisher_share: 1, duration_s: 20}]", 1, 1).Meetings[0]
	require.Len(t, meeting.Publishers, len(meeting.Members))
	viewer := meeting.Members[len(meeting.Members)-1]
	viewer.PageChanges = []time.Duration{30 * time.Second}
	before, after := viewer.SelectTiles(29*time.Second, nil, acceptEverySession), viewer.SelectTiles(30*time.Second, nil, acceptEverySession)
	require.Len(t, before, 5)
	require.Equal(t, before[0], after[0])
	require.NotEqual(t, before[1:], after[1:])
}

func TestSharedCapacityScalesWithActiveMembers(t *testing.T) {
	plan := planText(t, minimalText+"link_changes: [{type: shared_capacity_curve, target: 'provider:large', kbps_per_active_member: [[20, 1000], [30, 500]]}]", 1, 1)
	memberCount := len(filterMembers(plan.Participants, (*Participant).UsesSharedLink))
	require.Positive(t, memberCount)
	require.InDelta(t, 750*float64(memberCount), plan.Providers[0].GetSharedKbps(25*time.Second), 1e-6)
}

func TestIntervalOperationsMatchPointwiseSets(t *testing.T) {
	generateIntervals := rapid.SliceOf(rapid.Custom(func(t *rapid.T) Interval {
		return Interval{time.Duration(rapid.IntRange(0, 30).Draw(t, "start")), time.Duration(rapid.IntRange(0, 30).Draw(t, "end"))}
	}))
	rapid.Check(t, func(t *rapid.T) {
		raw := generateIntervals.Draw(t, "left")
		left, right := MergeIntervals(raw...), MergeIntervals(generateIntervals.Draw(t, "right")...)
		bounds := Interval{10, 20}
		for at := range time.Duration(31) {
			isCovered := false
			for _, interval := range raw {
				isCovered = isCovered || interval.Contains(at)
			}
			require.Equal(t, isCovered, left.Contains(at))
			require.Equal(t, isCovered && !right.Contains(at), left.Subtract(right).Contains(at))
			require.Equal(t, isCovered && bounds.Contains(at), left.Intersect(bounds).Contains(at))
		}
	})
}

func BenchmarkPlanJoinStorm(b *testing.B) {
	parsed, err := Load("../../../scenarios/join-storm.yaml")
	require.NoError(b, err)
	b.ReportAllocs()
	for b.Loop() {
		_, err := NewPlan(parsed, parsed.Seed, 1)
		require.NoError(b, err)
	}
}
