package main

import (
	"strings"
	"testing"
	"time"

	"github.com/pion/rtp/codecs"
	"github.com/pion/rtp/codecs/vp9"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/loadtest/generator"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/loadtest/score"
	"github.com/galewood-learning/galemeet/internal/loadtest/synthetic"
)

func loadPlan(t *testing.T, name string) *scenario.Plan {
	parsed, err := scenario.Load("../scenarios/" + name + ".yaml")
	require.NoError(t, err)
	plan, err := scenario.NewPlan(parsed, 1, 1)
	require.NoError(t, err)
	return plan
}

// packetCollector is a synthetic.Session that keeps the packets of the latest picture.
type packetCollector struct {
	publisher
	packets []mediaPacket
}

func (c *packetCollector) GetEncoderTarget(time.Duration, signaling.SourceKind) client.EncoderTarget {
	return client.EncoderTarget{Connected: true, LayerCount: signaling.LayerCount}
}

func (c *packetCollector) PublishPicture(_ time.Duration, _ signaling.SourceKind, picture *client.Picture) error {
	c.packets = packetizePicture(picture, 1, 1170)
	return nil
}

func TestPacketizedPicturesDecodeAndLookLikeVP9(t *testing.T) {
	plan := loadPlan(t, "lecture-capacity")
	collector := &packetCollector{publisher: publisher{session: &session{plan: plan.Sessions[7]}}}
	encoder := synthetic.NewEncoder(generator.NewEncoderConfig(&plan.Scenario.Media), 1)
	var decoder synthetic.Decoder
	for index := range 3 {
		sent, isEncoded := encoder.PublishPicture(time.Duration(index)*plan.Scenario.Media.GetFrameInterval(), collector)
		require.True(t, isEncoded)

		// The peers parse packets with pion.
		var first codecs.VP9Packet
		frame, err := first.Unmarshal(collector.packets[0].payload)
		require.NoError(t, err)
		var header vp9.Header
		if isKeyframe := index == 0; isKeyframe {
			require.Equal(t, []uint16{320, 640, 1280}, first.Width)
			require.EqualValues(t, keyframeHeader, frame[0])
		} else {
			require.NoError(t, header.Unmarshal(frame))
			require.True(t, header.NonKeyFrame)
		}

		var picture *synthetic.Picture
		for _, received := range collector.packets {
			packet, stamp, isValid := depacketizeVideo(received)
			require.True(t, isValid)
			require.Equal(t, plan.Sessions[7].ID, getSessionID(stamp.MemberIndex))
			picture = decoder.DecodePacket(0, &packet)
		}
		require.NotNil(t, picture)
		require.True(t, picture.Decodable)
		require.Equal(t, sent.LayerBytes[0]+sent.LayerBytes[1]+sent.LayerBytes[2], picture.PayloadBytes)
	}
}

func TestPaddingAndTruncatedPacketsAreNotVideo(t *testing.T) {
	packets := packetizePicture(&client.Picture{Frames: [][]byte{make([]byte, synthetic.StampBytes)}, Keyframe: true}, 1, 1170)
	for length := range len(packets[0].payload) {
		_, _, isValid := depacketizeVideo(mediaPacket{payload: packets[0].payload[:length]})
		require.False(t, isValid, "length %d", length)
	}
}

func TestOnlyMainTileSourcesKeepUpperLayers(t *testing.T) {
	plan := loadPlan(t, "class-capacity")
	for _, meeting := range plan.Meetings {
		for index, participant := range meeting.Publishers {
			ends := findDemandEnds(participant.Sessions[0])
			require.Equal(t, plan.Scenario.Duration, ends[0])
			// The members watch the host, and the host watches the next publisher.
			require.Equal(t, index < 2, ends[2] == plan.Scenario.Duration, "publisher %d of %s", index, meeting.ID)
		}
	}
}

func TestScenariosThatTheDriverCannotEmulateAreRefused(t *testing.T) {
	require.NoError(t, validatePlan(loadPlan(t, "lecture-capacity")))
	require.NoError(t, validatePlan(loadPlan(t, "class-capacity")))
	require.ErrorContains(t, validatePlan(loadPlan(t, "forwarder-crash")), "faults")

	source := loadPlan(t, "class-capacity").Scenario.Source
	source.Text = strings.Replace(source.Text, "loss_rate: 0,", "loss_rate: 0.01,", 1)
	lossy, err := history.Manifest{Scenario: source, Scale: 1}.BuildPlan()
	require.NoError(t, err)
	require.ErrorContains(t, validatePlan(lossy), "link class clean")
}

func TestVerdictAppliesSmoothnessCriteriaAndDriverLimits(t *testing.T) {
	scorer := score.NewScorer(history.Manifest{}, loadPlan(t, "class-capacity"), &history.Run{})
	judgeWith := func(name string, value float64) *result {
		metrics := map[string]float64{
			"refused_session_share": 0, "smooth_session_share": 1, "aggregate_enhancement_ratio": 1,
			"picture_delay_p99_ms": 50, "generator_scheduling_delay_p99_ms": 2,
		}
		metrics[name] = value
		return judgeSummary(scorer, &score.Summary{Metrics: metrics})
	}
	require.True(t, judgeWith("picture_delay_p99_ms", 100).Passed)
	require.Equal(t, []string{"max_picture_delay_p99_ms"}, judgeWith("picture_delay_p99_ms", 101).MissedCriteria)
	require.False(t, judgeWith("smooth_session_share", 0.98).Passed)
	require.False(t, judgeWith("generator_scheduling_delay_p99_ms", 11).Passed)
	require.False(t, judgeWith("generator_socket_drop_count", 1).Passed)
}
