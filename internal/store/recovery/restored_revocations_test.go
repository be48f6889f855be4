package recovery

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/internal/store"
)

func TestRestoreKeepsRevocationsOfReplacedStore(t *testing.T) {
	s := startTestStore(t, 3)
	s.applyOperations(clientv3.OpPut(store.GenerationKey, store.FormatGeneration(store.FirstGeneration)))
	path := s.writeBackup()
	const revokedKey = store.RevocationPrefix + "math/0123456789abcdef"
	s.applyOperations(clientv3.OpPut(revokedKey, "portal"), clientv3.OpPut(store.MeetingTokenCutoffKey, "1 2"))
	s.requireKeysOn(0)
	s.killMembers(0, 1, 2)
	s.restoreBackup(0, path)
	s.restoreBackup(0, path)
	s.startMembers(startWithRecovery, 0, 1, 2)
	snapshot, err := s.client.Read(s.ctx, store.RevocationPrefix)
	require.NoError(t, err)
	require.Len(t, snapshot.Entries, 3)
	require.Equal(t, []string{store.CorrectedTokenCutoffKey, store.TokenCutoffKey, revokedKey, "portal"},
		[]string{snapshot.Entries[0].Key, snapshot.Entries[1].Key, snapshot.Entries[2].Key, string(snapshot.Entries[2].Value)})
}

func TestRestoreWithSlowClockRevokesTokensUntilTheLastReport(t *testing.T) {
	s := startTestStore(t, 3)
	s.applyOperations(clientv3.OpPut(store.GenerationKey, store.FormatGeneration(store.FirstGeneration)))
	backupTime, stopTime := time.Now().Add(time.Hour), time.Now().Add(2*time.Hour)
	require.NoError(t, s.client.ReportClock(s.ctx, "global-1", backupTime))
	path := s.writeBackup()
	require.NoError(t, s.client.ReportClock(s.ctx, "global-1", stopTime))
	s.requireKeysOn(0)
	// The second restore replaces a store that has only the backup's report.
	for _, reportedTime := range []time.Time{stopTime, backupTime} {
		s.killMembers(0, 1, 2)
		s.restoreBackup(0, path)
		s.startMembers(startWithRecovery, 0, 1, 2)
		entry, err := s.client.ReadEntry(s.ctx, store.TokenCutoffKey)
		require.NoError(t, err)
		require.Equal(t, strconv.FormatInt(reportedTime.Add(store.ClockReportInterval).Unix()+1, 10), string(entry.Value))
	}
}

func TestSlowControllerLowersNoCutoffOfRestoreOnEmptyDisk(t *testing.T) {
	s := startTestStore(t, 3)
	s.applyOperations(clientv3.OpPut(store.GenerationKey, store.FormatGeneration(store.FirstGeneration)))
	backupTime := time.Now().Add(-time.Hour)
	require.NoError(t, s.client.ReportClock(s.ctx, "global-1", backupTime))
	path := s.writeBackup()
	s.killMembers(0, 1, 2)
	s.eraseDisk(0)
	restoreTime := time.Now()
	s.restoreBackup(0, path)
	s.startMembers(startWithRecovery, 0, 1, 2)
	require.NoError(t, s.client.CorrectTokenCutoff(s.ctx, backupTime))
	entry, err := s.client.ReadEntry(s.ctx, store.CorrectedTokenCutoffKey)
	require.NoError(t, err)
	cutoff, err := store.ParseTokenCutoff(entry.Value)
	require.NoError(t, err)
	require.GreaterOrEqual(t, cutoff.Current, restoreTime.Unix())
}

func TestRestoreKeepsReportedTimeOfReplacedStore(t *testing.T) {
	s := startTestStore(t, 3)
	s.applyOperations(clientv3.OpPut(store.GenerationKey, store.FormatGeneration(store.FirstGeneration)))
	stopTime := time.UnixMilli(time.Now().UnixMilli())
	require.NoError(t, s.client.ReportClock(s.ctx, "global-1", stopTime.AddDate(0, 0, -30)))
	path := s.writeBackup()
	require.NoError(t, s.client.ReportClock(s.ctx, "global-1", stopTime))
	s.requireKeysOn(0)
	s.killMembers(0, 1, 2)
	s.restoreBackup(0, path)
	s.startMembers(startWithRecovery, 0, 1, 2)
	peakTime, err := s.client.ReadPeakTime(s.ctx)
	require.NoError(t, err)
	require.Equal(t, stopTime, peakTime)
}
