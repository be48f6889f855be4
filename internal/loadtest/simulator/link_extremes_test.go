//go:build !race

package simulator_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/simulator"
)

// simulateMeeting runs a scenario with one meeting, and returns its records and metrics.
func simulateMeeting(t *testing.T, text string) (*history.Meeting, map[string]float64) {
	directory := t.TempDir()
	result := runPackets(t, simulator.Options{Scenario: parseScenario(t, text), Seed: *seed}, directory)
	reader, err := history.Open(directory)
	require.NoError(t, err)
	defer reader.Close()
	meeting, err := reader.ReadMeeting(reader.Plan.Meetings[0])
	require.NoError(t, err)
	return meeting, result.Metrics
}

const oneSecondRoundTripScenario = `
name: one-second-round-trip
duration_s: 50
cluster: {zones: [{name: north, role: home, forwarder_count: 3, origin_share: 1}]}
meeting_groups: [{name: classes, meeting_count: 1, size: [12, 12, 12], publisher_share: 0.3, layout_shares: {speaker_with_strip: 1}, arrival_cdf: [[0, 0], [2, 1]]}]
churn: {mean_speaker_change_interval_s: 10, camera_toggles_per_participant_minute: 1}
link_classes:
  satellite: {share: 1, downlink_kbps: 10000, uplink_kbps: 3000, rtt_ms: 1000, jitter_ms: 15, queue_ms: 400}
faults: [%s]
`

func TestNoTimeoutExpiresAtOneSecondRoundTrip(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]string{
		"steady": "",
		"kill":   "{at_s: 25, type: kill, target: forwarder_with_most_viewers}",
		"drain":  "{at_s: 25, type: rolling_restart, target: 'zone:north', target_count: 2, interval_s: 8, termination_timeout_s: 8}",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			meeting, metrics := simulateMeeting(t, fmt.Sprintf(oneSecondRoundTripScenario, fault))
			for _, session := range meeting.Sessions {
				require.Len(t, session.Connections, 2, "session %d opens and closes one WebSocket", session.ID)
				for _, attempt := range session.Attempts {
					require.Equal(t, history.OutcomeAcknowledged, attempt.Outcome, "%s of session %d", attempt.Operation, session.ID)
				}
				transports := session.OpenedTransports
				require.Equal(t, fault != "", len(transports) > 1, "session %d", session.ID)
				for index := 1; index < len(transports); index++ {
					require.NotEqual(t, transports[index-1].Forwarder, transports[index].Forwarder, "session %d replaced a working transport", session.ID)
					require.Equal(t, name == "drain", transports[index].IsPlanned, "session %d", session.ID)
				}
			}
			require.Greater(t, metrics["rendered_picture_share"], 0.95)
		})
	}
}

const randomMediaScenario = `
name: random-media
duration_s: 24
cluster: {zones: [{name: north, role: home, forwarder_count: 1, origin_share: 1}]}
media: {frame_rate: %.0f, keyframe_size_ratio: %.1f}
meeting_groups: [{name: classes, meeting_count: 1, size: [16, 16, 16], publisher_share: 0.01, layout_shares: {speaker_only: 1}, arrival_cdf: [[0, 0], [6, 1]]}]
link_changes: [{type: step, at_s: 12, participant_share: 0.7, downlink_kbps: [350, 1300]}]
`

// The scorer counts each gap of 183 ms as a freeze, which fails every run at 5 pictures per second. This
// test therefore reads the pictures themselves.
func TestLayersFitAtRandomFrameRatesAndKeyframeSizes(t *testing.T) {
	t.Parallel()
	const fitTime, lastCaptureTime, renderDeadline = 14 * time.Second, 23 * time.Second, 400 * time.Millisecond
	random := rand.New(rand.NewPCG(*seed, 0))
	frameRates := []float64{5, 60}
	for range 14 {
		frameRates = append(frameRates, math.Round(5*math.Pow(12, random.Float64())))
	}
	for _, frameRate := range frameRates {
		// A keyframe is 100 to 450 ms of the stream larger than a mean picture.
		keyframeSizeRatio := 1 + frameRate*(0.1+0.35*random.Float64())
		t.Run(fmt.Sprintf("%.0f-fps-ratio-%.1f", frameRate, keyframeSizeRatio), func(t *testing.T) {
			t.Parallel()
			meeting, metrics := simulateMeeting(t, fmt.Sprintf(randomMediaScenario, frameRate, keyframeSizeRatio))
			require.Positive(t, metrics["downswitch_count"])
			host := meeting.Sessions[0]
			captureTimes := map[uint32]time.Duration{}
			for _, sent := range host.SentPictures {
				if sent.CapturedAt >= fitTime && sent.CapturedAt < lastCaptureTime {
					captureTimes[sent.Number] = sent.CapturedAt
				}
			}
			require.InEpsilon(t, frameRate*(lastCaptureTime-fitTime).Seconds(), len(captureTimes), 0.05)
			for _, viewer := range meeting.Sessions[1:] {
				link, timelyCount := viewer.Participant.GetLink(fitTime), 0
				for _, picture := range viewer.Pictures[host.ID] {
					if captureTime, isJudged := captureTimes[picture.Number]; isJudged {
						require.Less(t, []float64{150, 500, 1200}[picture.TopLayer], link.DownlinkKbps, "session %d at %v", viewer.ID, captureTime)
						if picture.CompletedAt-captureTime <= renderDeadline+(link.RTT+host.Participant.GetLink(fitTime).RTT)/2 {
							timelyCount++
						}
					}
				}
				require.GreaterOrEqual(t, float64(timelyCount), 0.9*float64(len(captureTimes)), "timely pictures of session %d at %.0f kbps", viewer.ID, link.DownlinkKbps)
			}
			require.Greater(t, metrics["aggregate_enhancement_ratio"], 0.6)
		})
	}
}
