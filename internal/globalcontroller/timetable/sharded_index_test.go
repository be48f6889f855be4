package timetable

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

func TestShardedIndexListsAsOneIndexDoes(t *testing.T) {
	whole, sharded := NewIndex(), NewShardedIndex(3)
	for index := range int64(300) {
		schedule := &clusterpb.Schedule{MeetingId: fmt.Sprint("school-", index%7, ".class-", index%11), StartUnixMs: 1 + index%13, LessonId: 1 + index%13}
		whole.Put(schedule)
		sharded.SelectIndex(schedule.MeetingId).Put(schedule)
	}
	for _, request := range []*clusterpb.ListSchedulesRequest{
		nil, {Limit: 40}, {MeetingIdPrefix: "school-2", FromUnixMs: 4, UntilUnixMs: 9}, {MeetingId: "school-1.class-1"},
		{Limit: 5, After: &clusterpb.Schedule{MeetingId: "school-3", StartUnixMs: 6}},
	} {
		expected := slices.Collect(whole.ScanListed(request))
		require.NotEmpty(t, expected)
		require.Equal(t, expected, slices.Collect(sharded.ScanListed(request)))
	}
}
