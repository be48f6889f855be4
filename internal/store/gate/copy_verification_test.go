package gate

import (
	"bytes"
	"context"
	"encoding/binary"
	"log/slog"
	"math"
	"net/netip"
	"os"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/store"
)

// newGate returns a gate in this process for the stopped member.
func (s *testStore) newGate(member int) *Gate {
	controller := s.cluster.GlobalControllers[member]
	identity := node.Identity{Role: pki.RoleGlobalController, Name: controller.Name, Zone: controller.Zone, Address: netip.MustParseAddrPort(controller.Address).Addr()}
	environment, err := node.NewEnvironment(identity, s.cluster, nil, slog.New(slog.DiscardHandler))
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = environment.Close() })
	gate, err := New(environment, store.MemberOptions{DataDirectory: s.getDirectory(member)})
	require.NoError(s.t, err)
	return gate
}

// timeoutClient fails its next remainingFailureCount calls of ReadChecksums.
type timeoutClient struct {
	clusterpb.StoreGateClient
	remainingFailureCount atomic.Int32
}

func (c *timeoutClient) ReadChecksums(ctx context.Context, request *clusterpb.ReadChecksumsRequest, _ ...grpc.CallOption) (*clusterpb.ReadChecksumsResponse, error) {
	if c.remainingFailureCount.Add(-1) >= 0 {
		return nil, context.DeadlineExceeded
	}
	return c.StoreGateClient.ReadChecksums(ctx, request)
}

func TestOneTimeoutDoesNotSkipComparison(t *testing.T) {
	s := startTestStore(t, 3)
	s.writeUncheckedEntries(0, 1, 2)
	s.killMembers(2)
	s.eraseDisk(2)
	s.flipBit(0, "text-value")
	gate := s.newGate(2)
	peers, closePeers, err := dialGates(gate.environment, gate.options.Name)
	require.NoError(t, err)
	defer closePeers()
	client := &timeoutClient{StoreGateClient: peers[1].client}
	peers[1].client = client
	copyFrom := func(member int) error {
		return gate.copyState(s.ctx, gate.readStoppedStatus(false), decision{action: actionCopyHighestLog, source: memberStatus{name: peers[member].name}}, peers)
	}
	client.remainingFailureCount.Store(math.MaxInt32)
	require.ErrorContains(t, copyFrom(0), "comparison is incomplete")
	client.remainingFailureCount.Store(1)
	require.ErrorContains(t, copyFrom(0), `key "unchecked/revocation"`)
	require.ErrorContains(t, copyFrom(0), `key "unchecked/revocation"`)
	s.killMembers(0)
	require.NoError(t, copyFrom(1), "a member that is down must not block the start")
}

// copyEditedDatabase lets the stopped member copy its own state after edit, and then restores its disk.
func (s *testStore) copyEditedDatabase(member int, edit func(*bbolt.Tx) error) error {
	defer s.saveDisk(member)()
	database, err := bbolt.Open(s.getDatabasePath(member), fileMode, nil)
	require.NoError(s.t, err)
	require.NoError(s.t, database.Update(edit))
	require.NoError(s.t, database.Close())
	gate := s.newGate(member)
	own := gate.readStoppedStatus(false)
	return gate.copyState(s.ctx, own, decision{action: actionCopyHighestLog, source: own}, nil)
}

func TestFlippedBitInEtcdMetadataIsDetected(t *testing.T) {
	s := startTestStore(t, 3)
	s.writeKeys(3)
	require.NoError(t, s.memberClients[0].Retry(s.ctx, func(ctx context.Context, etcd *clientv3.Client) error {
		response, err := etcd.Put(ctx, "compacted", "")
		if err == nil {
			_, err = etcd.Compact(ctx, response.Header.Revision, clientv3.WithCompactPhysical())
		}
		return err
	}))
	s.writeUncheckedEntries(0)
	s.killMembers(0, 1, 2)
	for _, test := range []struct {
		bucket, key []byte
		// The flipped byte is the fourth after the first occurrence of prefix.
		prefix string
	}{
		{schema.Members.Name(), nil, `"id":`},
		{schema.Members.Name(), nil, "https://"},
		{schema.Meta.Name(), schema.MetaConfStateName, `"voters":[`},
		{schema.Meta.Name(), schema.ScheduledCompactKeyName, ""},
		{schema.Meta.Name(), schema.FinishedCompactKeyName, ""},
	} {
		require.ErrorIs(t, s.copyEditedDatabase(0, func(transaction *bbolt.Tx) error {
			key, value := transaction.Bucket(test.bucket).Cursor().Seek(test.key)
			value = bytes.Clone(value)
			value[bytes.Index(value, []byte(test.prefix))+len(test.prefix)+3] ^= 1
			return transaction.Bucket(test.bucket).Put(key, value)
		}), errDamaged, "%s", test)
	}
	require.NoError(t, s.copyEditedDatabase(0, func(*bbolt.Tx) error { return nil }))
}

func TestDatabaseIndexOfAnotherLogEntryIsDetected(t *testing.T) {
	s := startTestStore(t, 3)
	s.writeKeys(5)
	// The copy ends with entries that write nothing: a transaction whose guard fails, and the backup's barrier.
	for range 2 {
		require.NoError(t, s.client.Retry(s.ctx, func(ctx context.Context, etcd *clientv3.Client) error {
			_, err := etcd.Txn(ctx).If(store.GuardVersion("last-write", 0)...).Then(clientv3.OpPut("last-write", "")).Commit()
			return err
		}))
	}
	backupPath := s.writeBackup()
	s.writeUncheckedEntries(0)
	s.killMembers(0, 1, 2)
	directory := dataDirectory(s.getDirectory(0))
	require.NoError(t, stageBackup(directory, backupPath))
	require.NoError(t, os.Rename(directory.getDatabasePath(stagingDirectory), s.getDatabasePath(0)))
	state, _, err := directory.readState()
	require.NoError(t, err)
	log, err := directory.readLog()
	require.NoError(t, err)
	copyAt := func(index uint64) error {
		return s.copyEditedDatabase(0, func(transaction *bbolt.Tx) error {
			bucket := transaction.Bucket(schema.Meta.Name())
			require.NoError(t, bucket.Put(schema.MetaTermKeyName, binary.BigEndian.AppendUint64(nil, log.entries[index-1].GetTerm())))
			return bucket.Put(schema.MetaConsistentIndexKeyName, binary.BigEndian.AppendUint64(nil, index))
		})
	}
	findIndex := func(text string) uint64 {
		return log.entries[slices.IndexFunc(log.entries, func(entry *raftpb.Entry) bool { return bytes.Contains(entry.GetData(), []byte(text)) })].GetIndex()
	}
	require.NoError(t, copyAt(state.base.index))
	require.ErrorIs(t, copyAt(findIndex("unchecked/")), errDamaged, "one write would be skipped")
	require.ErrorIs(t, copyAt(findIndex("last-write")-1), errDamaged, "one write would be repeated")
}
