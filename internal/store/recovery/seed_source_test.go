package recovery

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/node/nodetest"
	"github.com/galewood-learning/galemeet/internal/store"
)

func TestSeedAvoidsSourceMembersWithFlippedBit(t *testing.T) {
	s := startTestStore(t, 3)
	const movedKey, movedValue = store.SchedulePrefix + "math", "stored-schedule"
	revision := s.applyOperations(clientv3.OpPut(movedKey, movedValue), clientv3.OpPut(store.SchedulePrefix+"deleted", ""))
	// The later keys keep a member from rewriting the corrupt page.
	s.writeKeys(200)
	s.waitForCheckpoint()
	// A further checkpoint would stop the corrupt members.
	s.restartWithoutCheckpoints(0, 1, 2)
	s.cluster.Shards = []config.Shard{{Members: nodetest.NewCluster(t, 3, "north").GlobalControllers}}
	record, err := encodeShardRecord(s.cluster.Shards[0])
	require.NoError(t, err)
	s.applyOperations(clientv3.OpDelete(store.SchedulePrefix + "deleted"))
	recordRevision := s.applyOperations(clientv3.OpPut(store.GetShardKey(1), record), clientv3.OpPut(store.ShardAdditionKey, store.AdditionCopying))
	leader, followers := s.findLeader()
	s.flipBit(leader, movedValue)
	s.flipBit(followers[0], movedValue)

	seed, err := readShardSeed(s.ctx, s.operator, 1, s.cluster.Shards[0].Members, filepath.Join(t.TempDir(), "database"))
	require.NoError(t, err)
	require.Equal(t, store.NewVersion(store.FirstGeneration, recordRevision+1), seed.version)
	require.Equal(t, []any{movedKey, movedValue, revision}, []any{string(seed.pairs[0].Key), string(seed.pairs[0].Value), seed.pairs[0].ModRevision})
	require.Equal(t, store.ShardOriginKey, string(seed.pairs[1].Key))
}

// delayedSource reports a leader after statusDelay, and fails each export after a call of recordExport.
type delayedSource struct {
	clusterpb.StoreRecoveryClient
	statusDelay  time.Duration
	recordExport func()
}

func (s delayedSource) GetLogStatus(ctx context.Context, _ *clusterpb.GetLogStatusRequest, _ ...grpc.CallOption) (*clusterpb.GetLogStatusResponse, error) {
	clock.Sleep(ctx, s.statusDelay)
	return &clusterpb.GetLogStatusResponse{Running: true, HasLeader: true}, ctx.Err()
}

func (s delayedSource) ExportState(context.Context, *clusterpb.ExportStateRequest, ...grpc.CallOption) (clusterpb.StoreRecovery_ExportStateClient, error) {
	s.recordExport()
	return nil, errors.New("the export is refused")
}

func TestSeedStartsWithSourceMemberThatAnswersFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var peers []peer
		var exportedNames []string
		addPeer := func(name string, statusDelay time.Duration) {
			recordExport := func() { exportedNames = append(exportedNames, name) }
			peers = append(peers, peer{name: name, client: delayedSource{statusDelay: statusDelay, recordExport: recordExport}})
		}
		addPeer("silent", time.Hour)
		addPeer("remote", 80*time.Millisecond)
		addPeer("local", time.Millisecond)
		startTime := time.Now()
		_, err := copyMovedKeys(t.Context(), slog.New(slog.DiscardHandler), peers, 1, filepath.Join(t.TempDir(), "database"))
		require.ErrorIs(t, err, errExportFailed)
		require.Equal(t, []string{"local", "silent", "remote"}, exportedNames)
		require.Equal(t, time.Millisecond, time.Since(startTime))
	})
}
