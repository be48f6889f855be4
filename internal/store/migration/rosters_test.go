package migration

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/lesson"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/migration/format2pb"
)

const firstStartUnixMs, secondStartUnixMs, firstJoinUnixMs = 10_000_000, 13_600_000, 9_940_000

// newRosterEntry returns a record of the meeting "math" with the fields of both messages.
func newRosterEntry(t *testing.T, suffix string, record, oldRecord proto.Message, revision int64) store.Entry {
	oldFields, err := proto.Marshal(oldRecord)
	require.NoError(t, err)
	record.ProtoReflect().SetUnknown(oldFields)
	return newRecordEntry(t, store.GetRosterPrefix("math")+suffix, record, revision)
}

// migrateTestRoster adds the meeting's other keys, and two schedules of which the second is the nearest.
func migrateTestRoster(t *testing.T, entries ...store.Entry) *Target {
	for _, startUnixMs := range []int64{firstStartUnixMs, secondStartUnixMs} {
		schedule := &clusterpb.Schedule{MeetingId: "math", LessonId: startUnixMs, StartUnixMs: startUnixMs, Policy: &clusterpb.LessonPolicy{MuteAll: true}}
		entries = append(entries, newRecordEntry(t, store.GetScheduleKey(lesson.FormatKey("math", startUnixMs)), schedule, 2))
	}
	assignment := &format2pb.RosterAssignment{NearestSchedule: &format2pb.RosterAssignment_Schedule{StartUnixMs: secondStartUnixMs}}
	entries = append(entries, newRecordEntry(t, store.GetAssignmentKey("math"), assignment, 4),
		newTextEntry(store.GetOwnerKey("math"), "gateway", 3), newTextEntry(store.GetMemberCountKey("math"), "1", 20))
	return runSteps(t, newTestSource(t, entries...), migrateRosters)
}

func readRosterRecord[Record proto.Message](t *testing.T, target *Target, lessonID int64, suffix string, record Record) Record {
	entry, isFound := target.Get(store.GetRosterPrefix(lesson.FormatKey("math", lessonID)) + suffix)
	require.True(t, isFound, "lesson %d has no key %q", lessonID, suffix)
	require.NoError(t, store.DecodeRecord(entry.Value, record))
	return record
}

func TestRunningLessonKeepsItsIDAndVersionsUnderItsScheduleKey(t *testing.T) {
	target := migrateTestRoster(t,
		newRosterEntry(t, "head", &clusterpb.RosterHeadRecord{LessonId: firstJoinUnixMs, Generation: 1}, &format2pb.RosterHead{ScheduleStartUnixMs: firstStartUnixMs}, 5),
		newRosterEntry(t, "c/01", &clusterpb.ChatRecord{}, nil, 6),
		newRosterEntry(t, "p/waiting", &clusterpb.ParticipantRecord{LobbySessionId: "s", LobbyVersion: 7}, nil, 7),
		newRosterEntry(t, "p/removed", &clusterpb.ParticipantRecord{LobbySessionId: "s", LobbyVersion: 7, Stops: &clusterpb.StopVersionsRecord{Session: 8}}, nil, 8),
		newTextEntry(store.GetRosterPrefix("math")+chatGapSuffix, "", 9))
	revisions := map[string]int64{}
	for entry := range target.List("") {
		revisions[entry.Key] = store.GetRevision(entry.Version)
	}
	key := lesson.FormatKey("math", firstJoinUnixMs)
	prefix := store.GetRosterPrefix(key)
	require.Equal(t, map[string]int64{
		store.GenerationKey: 1, store.GetScheduleKey(key): 2, store.GetScheduleKey(lesson.FormatKey("math", secondStartUnixMs)): 2,
		store.GetOwnerKey(key): 3, store.GetAssignmentKey(key): 4, store.GetMemberCountKey(key): 20,
		prefix + "head": 5, prefix + "c/01": 6, prefix + "p/waiting": 7, prefix + "p/removed": 8,
	}, revisions)
	head := readRosterRecord(t, target, firstJoinUnixMs, "head", &clusterpb.RosterHeadRecord{})
	require.NotEmpty(t, head.ActionDigests, "the lifted mute_all counts as applied")
	require.Zero(t, head.Generation, "the chat has a gap")
	require.Len(t, readRosterRecord(t, target, firstJoinUnixMs, "p/waiting", &clusterpb.ParticipantRecord{}).Waits, 1)
	require.Empty(t, readRosterRecord(t, target, firstJoinUnixMs, "p/removed", &clusterpb.ParticipantRecord{}).Waits)
}

func TestBansBetweenLessonsBelongToNearestSchedule(t *testing.T) {
	for oldRecord, expected := range map[*format2pb.RosterParticipant]roster.Restriction{
		{Banned: true}:                                               {ImposedBy: roster.AuthorityAPI},
		{Banned: true, BannedByTeacher: true}:                        {ImposedBy: roster.AuthorityTeacher},
		{Banned: true, BannedByPolicy: true}:                         {ImposedBy: roster.AuthorityPolicy},
		{BannedAsTeacher: true}:                                      {ImposedBy: roster.AuthorityAPI, IsLiftedByTeacher: true},
		{Banned: true, BannedByTeacher: true, BannedAsTeacher: true}: {ImposedBy: roster.AuthorityAPI},
	} {
		target := migrateTestRoster(t,
			newRosterEntry(t, "head", &clusterpb.RosterHeadRecord{Ended: true, LessonNumber: 1}, &format2pb.RosterHead{ScheduleStartUnixMs: firstStartUnixMs}, 5),
			newRosterEntry(t, "p/a", &clusterpb.ParticipantRecord{LessonNumber: 1}, oldRecord, 5))
		require.False(t, readRosterRecord(t, target, secondStartUnixMs, "head", &clusterpb.RosterHeadRecord{}).Ended)
		restrictions := readRosterRecord(t, target, secondStartUnixMs, "p/a", &clusterpb.ParticipantRecord{}).Restrictions
		require.Len(t, restrictions, 1)
		require.Equal(t, expected, roster.Restriction{ImposedBy: roster.Authority(restrictions[0].ImposedBy), IsLiftedByTeacher: restrictions[0].LiftedByTeacher})
	}
}

func TestRosterWithoutLessonStartsAtItsFirstJoin(t *testing.T) {
	for joinUnixMs, keyLessonID := range map[int64]int64{firstJoinUnixMs: firstJoinUnixMs, firstStartUnixMs - time.Hour.Milliseconds(): 0} {
		target := migrateTestRoster(t,
			newRosterEntry(t, "head", &clusterpb.RosterHeadRecord{Locked: true}, nil, 5),
			newRosterEntry(t, "p/a", &clusterpb.ParticipantRecord{Permission: "muted", Session: &clusterpb.ParticipantRecord_Session{JoinUnixMs: joinUnixMs + 1}}, nil, 5),
			newRosterEntry(t, "p/b", &clusterpb.ParticipantRecord{EndedSessions: []*clusterpb.ParticipantRecord_Session{{JoinUnixMs: joinUnixMs}}}, nil, 5))
		head := readRosterRecord(t, target, keyLessonID, "head", &clusterpb.RosterHeadRecord{})
		require.Equal(t, joinUnixMs, head.LessonId)
		require.True(t, head.Locked)
		require.EqualValues(t, roster.RestrictionMute, readRosterRecord(t, target, keyLessonID, "p/a", &clusterpb.ParticipantRecord{}).Restrictions[0].Kind)
	}
}

func TestRecordWithoutLessonNumberIsValidOnlyIfWrittenDuringRunningLesson(t *testing.T) {
	for name, testCase := range map[string]struct {
		head           *clusterpb.RosterHeadRecord
		legacyRevision uint64
		recordRevision int64
		isValid        bool
	}{
		"ended":                {&clusterpb.RosterHeadRecord{Ended: true}, 0, 11, false},
		"before the head":      {&clusterpb.RosterHeadRecord{LessonId: 1, LessonNumber: 2}, 0, 9, false},
		"after the head":       {&clusterpb.RosterHeadRecord{LessonId: 1, LessonNumber: 2}, 0, 11, true},
		"from legacy_revision": {&clusterpb.RosterHeadRecord{LessonId: 1, LessonNumber: 2}, 9, 9, true},
	} {
		target := migrateTestRoster(t, newRosterEntry(t, "head", testCase.head, &format2pb.RosterHead{LegacyRevision: testCase.legacyRevision}, 10),
			newRosterEntry(t, "p/a", &clusterpb.ParticipantRecord{Admitted: true}, nil, testCase.recordRevision))
		lessonNumber := readRosterRecord(t, target, 0, "head", &clusterpb.RosterHeadRecord{}).LessonNumber
		require.Equal(t, testCase.isValid, readRosterRecord(t, target, 0, "p/a", &clusterpb.ParticipantRecord{}).LessonNumber == lessonNumber, name)
	}
}

func TestBanOfPreviousLessonHoldsUntilScheduledStart(t *testing.T) {
	for _, hasReachedStart := range []bool{false, true} {
		target := migrateTestRoster(t,
			newRosterEntry(t, "head", &clusterpb.RosterHeadRecord{LessonId: firstJoinUnixMs, LessonNumber: 1},
				&format2pb.RosterHead{ScheduleStartUnixMs: firstStartUnixMs, ReachedStart: hasReachedStart}, 5),
			newRosterEntry(t, "p/a", &clusterpb.ParticipantRecord{LessonNumber: 1}, &format2pb.RosterParticipant{PreviousBan: true, BannedByTeacher: true}, 5))
		restrictions := readRosterRecord(t, target, firstJoinUnixMs, "p/a", &clusterpb.ParticipantRecord{}).Restrictions
		if hasReachedStart {
			require.Empty(t, restrictions)
			continue
		}
		require.Len(t, restrictions, 1)
		require.EqualValues(t, roster.RestrictionEarlyJoin, restrictions[0].Kind)
		require.EqualValues(t, roster.AuthorityTeacher, restrictions[0].ImposedBy)
	}
}
