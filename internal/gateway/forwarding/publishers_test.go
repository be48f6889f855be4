package forwarding

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// newPublishingMeeting returns a coordinator whose members 1 to publisherCount are unmuted.
func newPublishingMeeting(publisherCount uint32) *Coordinator {
	c := New(0, assignForwarders(0, 1), nil)
	for index := publisherCount; index > 0; index-- {
		c.CommitMember(Member{Index: index, Sources: signaling.MemberState{Microphone: true}})
		c.recoverTransport(c.members[index], 1, c.forwarders[0])
	}
	c.refreshPublishers()
	return c
}

func toggleMicrophone(c *Coordinator, index uint32) {
	c.CommitMember(Member{Index: index, Sources: signaling.MemberState{Microphone: !c.members[index].Sources.Microphone}})
	c.refreshPublishers()
}

func TestToggleRebuildsOnlyItsOwnPublisherEntry(t *testing.T) {
	c := newPublishingMeeting(1000)
	sentList := c.publishers.list
	toggleMicrophone(c, 500)
	require.Len(t, c.publishers.list, 999)
	require.EqualValues(t, 501, c.publishers.list[499].Transport.MemberIndex)
	require.EqualValues(t, 500, sentList[499].Transport.MemberIndex, "queued commands share the previous list")
	toggleMicrophone(c, 500)
	require.EqualValues(t, 500, c.publishers.list[499].Transport.MemberIndex)
	require.Less(t, testing.AllocsPerRun(10, func() { toggleMicrophone(c, 500) }), 10.0)
}

func BenchmarkToggleAmongThousandPublishers(b *testing.B) {
	c := newPublishingMeeting(1000)
	for b.Loop() {
		toggleMicrophone(c, 500)
	}
}
