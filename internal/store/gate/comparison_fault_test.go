package gate

import (
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/knownbug"
	"github.com/galewood-learning/galemeet/internal/store"
)

// singleTimeoutClient fails its first ReadChecksums request with codes.DeadlineExceeded.
type singleTimeoutClient struct {
	clusterpb.StoreGateClient
	hasTimedOut atomic.Bool
}

func (c *singleTimeoutClient) ReadChecksums(ctx context.Context, request *clusterpb.ReadChecksumsRequest, options ...grpc.CallOption) (*clusterpb.ReadChecksumsResponse, error) {
	if !c.hasTimedOut.Swap(true) {
		return nil, status.Error(codes.DeadlineExceeded, "injected timeout")
	}
	return c.StoreGateClient.ReadChecksums(ctx, request, options...)
}

func (*singleTimeoutClient) GetLogStatus(context.Context, *clusterpb.GetLogStatusRequest, ...grpc.CallOption) (*clusterpb.GetLogStatusResponse, error) {
	return &clusterpb.GetLogStatusResponse{Running: true}, nil
}

func TestOneComparisonTimeoutDiscardsNoCopy(t *testing.T) {
	s, directory := startTestStore(t, 3), dataDirectory(t.TempDir())
	require.NoError(t, stageBackup(directory, s.writeBackup()))
	s.killMembers(2)
	s.eraseDisk(2)
	peers, closePeers, err := dialGates(s.operator, s.cluster.GlobalControllers[2].Name)
	require.NoError(t, err)
	defer closePeers()
	peers[1].client = &singleTimeoutClient{StoreGateClient: peers[1].client}
	require.NoError(t, s.newGate(2).compareCopy(s.ctx, directory.getDatabasePath(stagingDirectory), peers[0].name, peers))
}

// batchTimeoutClient fails the first ReadChecksums request of each batch. Its requests must be sequential.
type batchTimeoutClient struct {
	clusterpb.StoreGateClient
	failedStarts      map[string]bool
	answeredRevisions map[string]bool
}

func (c *batchTimeoutClient) ReadChecksums(ctx context.Context, request *clusterpb.ReadChecksumsRequest, options ...grpc.CallOption) (*clusterpb.ReadChecksumsResponse, error) {
	if start := string(request.GetScope().GetStart()); !c.failedStarts[start] {
		c.failedStarts[start] = true
		return nil, status.Error(codes.DeadlineExceeded, "injected timeout")
	}
	for _, revision := range request.GetRevisions() {
		c.answeredRevisions[string(revision)] = true
	}
	return c.StoreGateClient.ReadChecksums(ctx, request, options...)
}

func TestComparisonResumesAtEachFailedBatch(t *testing.T) {
	s, directory := startTestStore(t, 3), dataDirectory(t.TempDir())
	const putCount = 512
	for round := range maxBatchFailureCount * comparisonBatchSize / putCount {
		var puts []clientv3.Op
		for index := range putCount {
			puts = append(puts, clientv3.OpPut(fmt.Sprint("batch/", round, "/", index), ""))
		}
		require.NoError(t, s.client.Retry(s.ctx, func(ctx context.Context, etcd *clientv3.Client) error {
			// An attempt that has timed out may still be applied. Without the guard, each retry would enlarge the database.
			_, err := etcd.Txn(ctx).If(store.GuardVersion(string(puts[0].KeyBytes()), 0)...).Then(puts...).Commit()
			return err
		}))
	}
	require.NoError(t, stageBackup(directory, s.writeBackup()))
	s.requireKeysOn(1)
	s.killMembers(2)
	s.eraseDisk(2)
	peers, closePeers, err := dialGates(s.operator, s.cluster.GlobalControllers[2].Name)
	require.NoError(t, err)
	defer closePeers()
	client := &batchTimeoutClient{peers[1].client, map[string]bool{}, map[string]bool{}}
	peers[1].client = client
	path := directory.getDatabasePath(stagingDirectory)
	require.NoError(t, s.newGate(2).compareCopy(s.ctx, path, peers[0].name, peers))
	require.NoError(t, viewDatabase(path, func(transaction *bbolt.Tx) error {
		require.Equal(t, transaction.Bucket(schema.Key.Name()).Stats().KeyN, len(client.answeredRevisions))
		return nil
	}))
}

func TestRunningMemberWithCyclicBranchPageAnswersComparison(t *testing.T) {
	t.Parallel()
	t.Run("first child", func(t *testing.T) {
		knownbug.ExpectFailure(t, "page-cycle-crashes-running-member", "stack overflow", func(t *testing.T) {
			s := startTestStore(t, 3)
			s.writeLargeRecord()
			s.writeKeys(5)
			s.writeUncheckedEntries(0)
			file, err := os.OpenFile(s.getDatabasePath(0), os.O_WRONLY, 0)
			require.NoError(t, err)
			defer file.Close()
			peers, closePeers, err := dialGates(s.operator, "")
			require.NoError(t, err)
			defer closePeers()
			// After this export, no pending commit can replace the branch page.
			for receiveExport(s.ctx, peers[0].client, false, func(*clusterpb.ExportStateResponse) error { return nil }) != nil {
				require.NoError(t, waitForPoll(s.ctx))
			}
			content, err := os.ReadFile(s.getDatabasePath(0))
			require.NoError(t, err)
			for offset := 0; offset < len(content); offset += os.Getpagesize() {
				if page := content[offset:]; binary.NativeEndian.Uint16(page[8:]) == branchPageType {
					_, err := file.WriteAt(page[:pageIDBytes], int64(offset+pageHeaderBytes+8))
					require.NoError(t, err)
				}
			}
			_, err = peers[0].client.ReadChecksums(s.ctx, &clusterpb.ReadChecksumsRequest{Revisions: [][]byte{encodeRevision(2)}})
			require.NoError(t, err)
		})
	})
}
