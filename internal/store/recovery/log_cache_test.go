package recovery

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/knownbug"
)

func TestStoppedMemberParsesUnchangedLogOnce(t *testing.T) {
	s := startTestStore(t, 3)
	s.writeKeys(5)
	s.killMembers(0, 1, 2)
	manager := s.newManager(0)
	expected := manager.readStoppedStatus(false)
	require.False(t, expected.isUnusable)
	require.NotZero(t, expected.last.index)

	// Only a second parse can notice a change that keeps the size and the modification time.
	path, err := manager.directory.findLastLogFile(memberDirectory)
	require.NoError(t, err)
	file, err := os.OpenFile(path, os.O_WRONLY, fileMode)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("invalid record content"), 8)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	require.NoError(t, os.Chtimes(path, time.Time{}, expected.writeTime.latest))
	require.Equal(t, expected.last, manager.readStoppedStatus(false).last)
	require.NoError(t, manager.exportState(s.ctx, false, func(*clusterpb.ExportStateResponse) error { return nil }))

	require.NoError(t, os.Chtimes(path, time.Time{}, expected.writeTime.latest.Add(time.Second)))
	require.True(t, manager.readStoppedStatus(false).isUnusable)
}

// slowStatusClient answers as a running member without a leader whose log takes over statusTimeout to parse.
type slowStatusClient struct{ clusterpb.StoreRecoveryClient }

func (slowStatusClient) GetLogStatus(ctx context.Context, _ *clusterpb.GetLogStatusRequest, _ ...grpc.CallOption) (*clusterpb.GetLogStatusResponse, error) {
	clock.Sleep(ctx, statusTimeout+time.Second)
	return &clusterpb.GetLogStatusResponse{Running: true}, ctx.Err()
}

func TestStatusOfRunningMemberWithLargeLogIsCollected(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "large-log-blocks-start", "no status was collected", func(t *testing.T) {
		peers := []peer{{name: "survivor", client: slowStatusClient{}}}
		require.NotEmpty(t, collectStatuses(t.Context(), peers, &clusterpb.GetLogStatusRequest{}), "no status was collected")
	})
}
