package burst

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

var pictureWithThumbnails = []Packet{
	{Bytes: 128, Lane: 9, Short: true}, {Bytes: 128, Lane: 9, Short: true},
	{Bytes: 670}, {Bytes: 700, Lane: 1}, {Bytes: 640, Lane: 2},
	{Bytes: 778}, {Bytes: 777}, {Bytes: 1020}, {Bytes: 1020}, {Bytes: 1019},
}

func TestPictureWithThumbnailsAndAudioNeedsTwoMessages(t *testing.T) {
	var planner Planner
	plan := planner.PlanBurst(pictureWithThumbnails, 500)
	require.Equal(t, []Run{{6, 778}, {4, 1020}}, plan.Runs)
	require.Equal(t, []uint8{4, 2, 3, 5, 6, 0, 7, 8, 9, 1}, plan.Order)
	require.Zero(t, planner.PlanBurst(pictureWithThumbnails, 0).PaddingBytes)
}

func TestPadAudioOnlyIfThatCostsLessThanAMessage(t *testing.T) {
	var planner Planner
	packets := []Packet{{Bytes: 128, Lane: 9, Short: true}, {Bytes: 128, Lane: 9, Short: true}, {Bytes: 800}, {Bytes: 800}}
	require.Equal(t, &Plan{Order: []uint8{2, 3, 0, 1}, Runs: []Run{{4, 800}}, PaddingBytes: 672}, planner.PlanBurst(packets, 700))
	plan := planner.PlanBurst(packets, 650)
	require.Len(t, plan.Runs, 2)
	require.Zero(t, plan.PaddingBytes)
}

func TestEndEachMessageWithASmallerPacketThatEndsItsLane(t *testing.T) {
	var planner Planner
	packets := []Packet{{Bytes: 500, Lane: 1}, {Bytes: 600, Lane: 2}, {Bytes: 700}, {Bytes: 900, Lane: 3}}
	require.Equal(t, &Plan{Order: []uint8{1, 0, 3, 2}, Runs: []Run{{2, 600}, {2, 900}}}, planner.PlanBurst(packets, 0))
	// A packet cannot pass a later one of its own lane.
	require.Len(t, planner.PlanBurst([]Packet{{Bytes: 500}, {Bytes: 600}}, 0).Runs, 2)
}

func TestSplitRunsAtTheLimitsOfAMessage(t *testing.T) {
	var planner Planner
	require.Equal(t, []Run{{64, 700}, {11, 700}}, planner.PlanBurst(slices.Repeat([]Packet{{Bytes: 700}}, 75), 0).Runs)
	require.Equal(t, []Run{{52, 1250}, {23, 1250}}, planner.PlanBurst(slices.Repeat([]Packet{{Bytes: 1250}}, 75), 0).Runs)
}

func TestPlanKeepsLaneOrderAndSegmentRules(t *testing.T) {
	var planner Planner
	rapid.Check(t, func(t *rapid.T) {
		packets := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Packet {
			lane := rapid.Uint8Range(0, 5).Draw(t, "lane")
			return Packet{Bytes: rapid.IntRange(48, 1500).Draw(t, "bytes"), Lane: lane, Short: lane > 3}
		}), 0, MaxPacketCount).Draw(t, "packets")
		plan := planner.PlanBurst(packets, rapid.IntRange(0, 1000).Draw(t, "cost"))

		require.Len(t, plan.Order, len(packets))
		order, nextIndexes := plan.Order, map[uint8]uint8{}
		lastShortIndex, paddingBytes := -1, 0
		for index, packet := range packets {
			if packet.Short {
				lastShortIndex = index
			}
		}
		for _, run := range plan.Runs {
			require.LessOrEqual(t, run.PacketCount*run.SegmentBytes, 65000)
			require.LessOrEqual(t, run.PacketCount, 64)
			for position, index := range order[:run.PacketCount] {
				packet := packets[index]
				require.GreaterOrEqual(t, index, nextIndexes[packet.Lane])
				nextIndexes[packet.Lane] = index + 1
				require.LessOrEqual(t, packet.Bytes, run.SegmentBytes)
				if position < run.PacketCount-1 {
					require.NotEqual(t, lastShortIndex, int(index), "RTCP cannot be padded")
					paddingBytes += run.SegmentBytes - packet.Bytes
				}
			}
			order = order[run.PacketCount:]
		}
		require.Empty(t, order)
		require.Equal(t, paddingBytes, plan.PaddingBytes)
	})
}

func BenchmarkPlanBurst(b *testing.B) {
	var planner Planner
	for count := 0; b.Loop(); count++ {
		// A changed cost prevents the reuse of a plan.
		planner.PlanBurst(pictureWithThumbnails, 1000+count%1000)
	}
}
