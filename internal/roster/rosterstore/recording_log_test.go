package rosterstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

func TestNewOwnerLoadsRecordingLogUntilItsDeletion(t *testing.T) {
	s := startStore(t)
	ownerEpoch := storetest.SetOwner(t, s.client, meetingID, "owner")
	makePeriods := func(startVersion uint64) []roster.RecordedPeriod {
		return []roster.RecordedPeriod{{StartVersion: startVersion, EndVersion: startVersion + 1, StartUnixMs: 1000, EndUnixMs: 2000, HasStoredNotices: true}}
	}
	var expected roster.State
	for _, commit := range []*roster.Commit{
		{RecordingLog: roster.RecordingLog{TeacherPeriods: makePeriods(1), NoticeIDs: map[uint32]uint64{1: 10, 2: 10}}},
		{RecordingLog: roster.RecordingLog{TeacherPeriods: makePeriods(3), StudentPeriods: makePeriods(5)}},
		{RecordingLog: roster.RecordingLog{NoticeIDs: map[uint32]uint64{2: 10, 3: 20, 4: 20}}},
		{Head: &roster.Head{}, DeletesRecordingLog: true},
	} {
		commit.ExpectedVersion = expected.Version
		status, version := attemptCommit(s, ownerEpoch, commit)
		require.Equal(t, roster.StatusApplied, status)
		expected.Version, expected.RecordingLog = version, commit.ApplyRecordingLog(expected.RecordingLog)
		state, err := loadState(s, ownerEpoch)
		require.NoError(t, err)
		require.Equal(t, expected.RecordingLog, state.RecordingLog)
		require.Equal(t, commit.DeletesRecordingLog, len(state.RecordingLog.NoticeIDs) == 0)
	}
}
