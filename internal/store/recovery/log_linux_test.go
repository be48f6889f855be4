package recovery

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/wal"

	"github.com/galewood-learning/galemeet/internal/store"
)

func TestStoreRestartsAfterDeletingLogSegmentsAndCompacting(t *testing.T) {
	const valueBytes = 1 << 20
	s := startTestStore(t, 3)
	for range wal.SegmentSizeBytes/valueBytes + 1 {
		// A deletion of an absent key fills only the log.
		s.applyOperations(clientv3.OpDelete(strings.Repeat("x", valueBytes)))
	}
	// etcd holds a segment until its next snapshot.
	leader, _ := s.findLeader()
	s.truncateLeaderLog(leader)
	for member := range 3 {
		require.Eventually(t, func() bool {
			names, err := dataDirectory(s.getDirectory(member)).listSegmentNames(memberDirectory)
			_, readErr := s.memberClients[member].ReadAtVersion(s.ctx, keyPrefix, store.NewVersion(store.FirstGeneration, 2), 1)
			return err == nil && len(names) == 1 && readErr != nil && s.ctx.Err() == nil
		}, testTimeout, retryInterval)
	}
	s.writeKeys(5)
	s.killMembers(0, 1, 2)
	s.startMembers(startWithRecovery, 0, 1, 2)
	s.requireKeysOn(0, 1, 2)
}
