package recovery

import (
	"testing"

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
	require.Len(t, snapshot.Entries, 2)
	require.Equal(t, []string{store.TokenCutoffKey, revokedKey, "portal"}, []string{snapshot.Entries[0].Key, snapshot.Entries[1].Key, string(snapshot.Entries[1].Value)})
}
