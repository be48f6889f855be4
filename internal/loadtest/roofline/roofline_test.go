package roofline

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

func loadWorkload(t testing.TB, name string, scale float64) *Workload {
	parsed, err := scenario.Load("../../../scenarios/" + name + ".yaml")
	require.NoError(t, err)
	plan, err := scenario.NewPlan(parsed, parsed.Seed, scale)
	require.NoError(t, err)
	return NewWorkload(plan, parsed.Duration/2)
}

func TestClassOnCleanLinksGetsEveryRequestedLayer(t *testing.T) {
	workload := loadWorkload(t, "class-capacity", 0.1)
	require.Len(t, workload.Members, 25)
	for _, member := range workload.Members {
		require.Equal(t, 3, member.Tiles[0].LayerCount)
		require.Equal(t, 3, member.Tiles[0].Source.PublishedLayerCount)
		require.Equal(t, 1, member.Tiles[1].LayerCount)
		require.NotEqual(t, member.Speaks, member.Listens)
	}
}

func TestEveryFormCarriesTheWholePayloadInLegalMessages(t *testing.T) {
	workload := loadWorkload(t, "school-hour", 0.1)
	cycleSeconds, expectedBytes := CyclePictureCount/workload.Media.FrameRate, map[*Member]int{}
	for _, member := range workload.Members {
		for _, tile := range member.Tiles {
			for _, frames := range tile.Source.FrameBytes {
				for _, frameBytes := range frames[:tile.LayerCount] {
					expectedBytes[member] += frameBytes
				}
			}
		}
		if member.Listens {
			expectedBytes[member] += int(cycleSeconds * workload.Media.AudioKbps * 1000 / 8)
		}
	}
	for _, form := range []Form{{1, false, 0}, {3, false, 6000}, {1, true, 0}, {3, true, 1500}} {
		payloadBytes := map[*Member]int{}
		for _, tick := range workload.PlanTraffic(form) {
			for _, message := range tick.Output {
				require.LessOrEqual(t, message.SegmentBytes, workload.Media.MaxDatagramBytes)
				require.LessOrEqual(t, message.Bytes, udp.MaxMessageBytes)
				require.LessOrEqual(t, message.CountDatagrams(), udp.MaxSegmentCount)
				payloadBytes[message.Member] += message.Bytes - downlinkOverheadBytes*message.CountDatagrams()
			}
		}
		for member, byteCount := range expectedBytes {
			require.GreaterOrEqual(t, payloadBytes[member], byteCount, "form %+v, member %d", form, member.Index)
		}
	}
}
