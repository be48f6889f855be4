package core_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/knownbug"
)

// One of two home zones cannot tell a partition from the loss of the other, so its forwarders keep serving a minority.
func TestMembersWhoStillReachAPartitionedZoneStayWithTheirClass(t *testing.T) {
	knownbug.ExpectFailure(t, "zone-partition-splits-class", "9 members still use the old forwarder", func(t *testing.T) {
		f := newZoneLossFixture(t)
		f.SetUnresponsiveNodes(f.north)
		for index := range 11 {
			request := &clusterpb.ResolveMeetingRequest{MeetingId: "math", LookupOnly: true, SilentForwarder: f.oldForwarder, SilentParticipantId: fmt.Sprint(index)}
			f.ResolveMeeting(f.now, request, new(answer).receive)
		}
		f.commitAll()
		require.Len(t, f.assignments["math"].Forwarders, 1, "9 members still use the old forwarder, which relays nothing")
	})
}
