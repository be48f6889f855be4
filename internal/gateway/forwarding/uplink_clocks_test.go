package forwarding

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestSuccessorGetsNoClockOfDisabledSource(t *testing.T) {
	for sources, expectedSSRCs := range map[signaling.MemberState][]uint32{{Microphone: true}: {100}, {Camera: true}: {200, 202}, {Screen: true}: nil} {
		f := newMoveFixture(true)
		association := f.members[speakerIndex].adoption.association
		association.UplinkClocks = map[uint32]*clusterpb.UplinkClock{100: {}, 200: {}, 202: {}}
		association.Parameters.UplinkStreams = []*clusterpb.UplinkStream{
			{Kind: uint32(signaling.SourceMicrophone), Ssrc: 100},
			{Kind: uint32(signaling.SourceCamera), Ssrc: 200, UpperEncodings: []*clusterpb.UplinkStream{{Ssrc: 202}}},
		}
		f.CommitMember(Member{Index: speakerIndex, HasMedia: true, Sources: sources})
		f.setAssignment(assignForwarders(0, 2))
		adopted := findCommand(f, speakerIndex, (*clusterpb.Command).GetAdmit).Adopted
		require.Equal(t, expectedSSRCs, slices.Sorted(maps.Keys(adopted.UplinkClocks)))
	}
}
