package clusterpb

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSplitByMeetingKeepsTheOrderAndBoundsEachRun(t *testing.T) {
	commands := slices.Concat([]*Command{{MeetingId: "art"}}, slices.Repeat([]*Command{{MeetingId: "math"}}, maxRunLength+2), []*Command{{MeetingId: "art"}})
	var lengths []int
	for run := range SplitByMeeting(commands) {
		lengths = append(lengths, len(run))
	}
	require.Equal(t, []int{1, maxRunLength, 2, 1}, lengths)
	require.Empty(t, slices.Collect(SplitByMeeting([]*Event{})))
}
