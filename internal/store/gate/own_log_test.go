package gate

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
)

func TestOfflineBackupComparesDatabaseWithItsLog(t *testing.T) {
	s, path := startTestStore(t, 3), filepath.Join(t.TempDir(), "backup")
	s.reportClock()
	s.writeUncheckedEntries(0, 1, 2)
	s.killMembers(0, 1, 2)
	for member, text := range []string{"revocation", "text-value", "old-record"} {
		require.NoError(t, WriteOfflineBackup(s.operator.Logger, s.getDirectory(member), path))
		s.flipBit(member, text)
		require.ErrorIs(t, WriteOfflineBackup(s.operator.Logger, s.getDirectory(member), path), errDamaged, text)
	}
	require.NoError(t, os.RemoveAll(dataDirectory(s.getDirectory(0)).getPath(memberDirectory, "wal")))
	var output strings.Builder
	require.NoError(t, WriteOfflineBackup(slog.New(slog.NewTextHandler(&output, nil)), s.getDirectory(0), path), "a database without its log is not compared")
	require.Contains(t, output.String(), "not compared with the write-ahead log")
}

// reportClock writes the same key and value in each call.
func (s *testStore) reportClock() {
	require.NoError(s.t, s.client.ReportClock(s.ctx, "global", time.Unix(1, 0)))
}

func TestOfflineBackupAcceptsIntactDatabaseAfterRestartsAndCompactions(t *testing.T) {
	s, path := startTestStore(t, 3), filepath.Join(t.TempDir(), "backup")
	for round := range 4 {
		for index := range 30 {
			s.reportClock()
			s.writeKeys(1)
			key := fmt.Sprint("guarded/", index%3)
			require.NoError(t, s.client.Retry(s.ctx, func(ctx context.Context, etcd *clientv3.Client) error {
				response, err := etcd.Txn(ctx).If(clientv3.Compare(clientv3.Version(key), "=", 0)).
					Then(clientv3.OpPut(key, fmt.Sprint(round))).Else(clientv3.OpDelete("guarded/", clientv3.WithPrefix())).Commit()
				if err == nil && round%2 == 0 && index%10 == 0 {
					_, err = etcd.Compact(ctx, response.Header.Revision)
				}
				return err
			}))
		}
		s.killMembers(0)
		require.NoError(t, WriteOfflineBackup(s.operator.Logger, s.getDirectory(0), path), "round %d", round)
		s.startMembers(startGated, 0)
		s.requireKeysOn(0)
	}
}
