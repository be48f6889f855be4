package migration

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/store"
)

func TestSchedulesOfEachReleaseGetLessonIDs(t *testing.T) {
	policy := &clusterpb.LessonPolicy{Lobby: true, BannedIds: []string{"s1"}}
	addKeyHasStart := func(schedule *clusterpb.Schedule) *clusterpb.Schedule {
		schedule.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 6, protowire.VarintType), 1))
		return schedule
	}
	target := runSteps(t, newTestSource(t,
		newRecordEntry(t, "c/schedules/art", &clusterpb.Schedule{MeetingId: "art", StartUnixMs: 100, DeclaredSize: 9, OriginZone: "north"}, 8),
		newRecordEntry(t, "c/schedules/art/100", addKeyHasStart(&clusterpb.Schedule{MeetingId: "art", StartUnixMs: 100, DeclaredSize: 1}), 3),
		newRecordEntry(t, "c/schedules/math", &clusterpb.Schedule{MeetingId: "math", StartUnixMs: 300, DeclaredSize: 20}, 4),
		newRecordEntry(t, "c/schedules/math/200", addKeyHasStart(&clusterpb.Schedule{MeetingId: "math", StartUnixMs: 200, Policy: policy, CallerPrefix: "ma"}), 5),
	), migrateSchedules)
	expectedByRevision := map[int64]*clusterpb.Schedule{
		8: {MeetingId: "art", LessonId: 100, StartUnixMs: 100, DeclaredSize: 9, OriginZone: "north"},
		4: {MeetingId: "math", LessonId: 300, StartUnixMs: 300, DeclaredSize: 20},
		5: {MeetingId: "math", LessonId: 200, StartUnixMs: 200, Policy: policy, CallerPrefix: "ma"},
	}
	var keys []string
	for entry := range target.List(store.SchedulePrefix) {
		schedule := &clusterpb.Schedule{}
		require.NoError(t, store.DecodeRecord(entry.Value, schedule))
		require.True(t, proto.Equal(expectedByRevision[store.GetRevision(entry.Version)], schedule), "%s is %v", entry.Key, schedule)
		keys = append(keys, entry.Key)
	}
	require.Equal(t, []string{"c/schedules/art/100", "c/schedules/math/200", "c/schedules/math/300"}, keys)
}
