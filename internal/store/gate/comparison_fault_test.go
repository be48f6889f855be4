package gate

import (
	"context"
	"encoding/binary"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/knownbug"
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
	t.Parallel()
	t.Run("start", func(t *testing.T) {
		knownbug.ExpectFailure(t, "comparison-timeout-discards-copy", "its comparison is incomplete", func(t *testing.T) {
			s, directory := startTestStore(t, 3), dataDirectory(t.TempDir())
			require.NoError(t, stageBackup(directory, s.writeBackup()))
			s.killMembers(2)
			s.eraseDisk(2)
			peers, closePeers, err := dialGates(s.operator, s.cluster.GlobalControllers[2].Name)
			require.NoError(t, err)
			defer closePeers()
			peers[1].client = &singleTimeoutClient{StoreGateClient: peers[1].client}
			require.NoError(t, s.newGate(2).compareCopy(s.ctx, directory.getDatabasePath(stagingDirectory), peers[0].name, peers))
		})
	})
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
