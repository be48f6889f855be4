package opus

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestJoinedPacketHoldsEveryFrame(t *testing.T) {
	joined := AppendJoined(nil, [][]byte{{SpeechTOC, 1, 2}, {SpeechTOC, 3}, {SpeechTOC, 4, 5, 6}})
	require.Equal(t, []byte{0x7b, 0x83, 2, 1, 1, 2, 3, 4, 5, 6}, joined)
	require.Equal(t, [][]byte{{1, 2}, {3}, {4, 5, 6}}, slices.Collect(IterateFrames(joined)))
	require.Equal(t, [][]byte{{7, 8}}, slices.Collect(IterateFrames([]byte{SpeechTOC, 7, 8})))
}

func TestOnlyEqualModesOfTwentyMillisecondsJoin(t *testing.T) {
	var configurations []byte
	for configuration := range byte(32) {
		if packet := []byte{configuration << 3, 0}; CanJoin(packet, packet) {
			configurations = append(configurations, configuration)
		}
	}
	require.Equal(t, []byte{1, 5, 9, 13, 15, 19, 23, 27, 31}, configurations)
	for _, next := range [][]byte{{SpeechTOC | 4, 0}, {SpeechTOC}, append([]byte{SpeechTOC}, make([]byte, 252)...)} {
		require.False(t, CanJoin([]byte{SpeechTOC, 0}, next))
	}
}

func FuzzIterateFrames(f *testing.F) {
	f.Add([]byte{0x7b, 0x83, 2, 1, 1, 2, 3, 4})
	f.Fuzz(func(t *testing.T, packet []byte) {
		require.LessOrEqual(t, len(slices.Collect(IterateFrames(packet))), CountFrames(packet))
	})
}
