package recovery

import (
	"context"
	"encoding/binary"
	"io"
	"os"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/internal/knownbug"
	"github.com/galewood-learning/galemeet/internal/store"
)

// startStoreWithoutCheckpoints returns a store whose members read uncheckedEntries from their files, and never verify them.
func startStoreWithoutCheckpoints(t *testing.T) *testStore {
	s := startTestStore(t, 3, (*testStore).disableCheckpoints)
	s.putUncheckedEntries()
	// The later keys keep a member from rewriting that page.
	s.writeKeys(200)
	s.waitForDatabaseFiles()
	return s
}

func (s *testStore) readUncheckedEntries(member int) (actual map[string]string, _ error) {
	actual = map[string]string{}
	return actual, s.memberClients[member].Attempt(s.ctx, func(ctx context.Context, etcd *clientv3.Client) error {
		response, err := etcd.Get(ctx, "unchecked/", clientv3.WithPrefix())
		for index := 0; err == nil && index < len(response.Kvs); index++ {
			actual[string(response.Kvs[index].Key)] = string(response.Kvs[index].Value)
		}
		return err
	})
}

func TestRunningMemberServesNoFlippedKey(t *testing.T) {
	s := startStoreWithoutCheckpoints(t)
	s.flipBit(0, "revocation")
	if actual, err := s.readUncheckedEntries(0); err == nil {
		require.Equal(t, uncheckedEntries, actual, "the member has served a corrupt key")
	}
}

func TestRunningMemberUsesNoFlippedValue(t *testing.T) {
	const key = "unchecked/revocation"
	s, isUnchanged := startStoreWithoutCheckpoints(t), clientv3.Compare(clientv3.Value(key), "=", uncheckedEntries[key])
	s.flipBit(0, uncheckedEntries[key])
	s.flipBit(1, uncheckedEntries[key])
	useMember := func(member int, use func(context.Context, *clientv3.Client)) {
		ctx, cancel := context.WithTimeout(s.ctx, 2*time.Second)
		defer cancel()
		require.NoError(t, s.memberClients[member].Attempt(s.ctx, func(_ context.Context, etcd *clientv3.Client) error {
			use(ctx, etcd)
			return nil
		}))
	}
	useMember(0, func(ctx context.Context, etcd *clientv3.Client) {
		if response, err := etcd.Get(ctx, key); err == nil {
			assert.Equal(t, uncheckedEntries[key], string(response.Kvs[0].Value))
		}
		response, err := etcd.Txn(ctx).If(isUnchanged).Commit()
		assert.True(t, err != nil || response.Succeeded, "a read's guard")
	})
	// A refused read leaves the member running.
	s.requireKeysOn(0)
	useMember(0, func(ctx context.Context, etcd *clientv3.Client) {
		for _, event := range (<-etcd.Watch(ctx, key, clientv3.WithRev(1))).Events {
			assert.Equal(t, uncheckedEntries[key], string(event.Kv.Value))
		}
	})
	s.requireKeysOn(1)
	useMember(1, func(ctx context.Context, etcd *clientv3.Client) {
		response, err := etcd.Txn(ctx).If(isUnchanged).Then(clientv3.OpPut("guarded", "")).Commit()
		assert.True(t, err != nil || response.Succeeded, "a write's guard")
	})
}

func TestFollowerKeepsNoFlippedKey(t *testing.T) {
	s := startStoreWithoutCheckpoints(t)
	s.flipBit(0, "revocation")
	readFirstUpdate := func(ctx context.Context, member int) (entries []store.Entry) {
		require.Error(t, s.memberClients[member].Follow(ctx, "unchecked/", func(update store.Update) error {
			entries = update.Entries
			return io.EOF
		}))
		return entries
	}
	require.Len(t, readFirstUpdate(s.ctx, 1), len(uncheckedEntries))
	ctx, cancel := context.WithTimeout(s.ctx, time.Second)
	defer cancel()
	for _, entry := range readFirstUpdate(ctx, 0) {
		require.Contains(t, uncheckedEntries, entry.Key)
	}
}

func TestRunningMemberSurvivesCyclicBranchPage(t *testing.T) {
	knownbug.ExpectFailure(t, "page-cycle-crashes-running-member", "stack overflow", func(t *testing.T) {
		s := startStoreWithoutCheckpoints(t)
		content, err := os.ReadFile(s.getDatabasePath(0))
		require.NoError(t, err)
		file, err := os.OpenFile(s.getDatabasePath(0), os.O_WRONLY, 0)
		require.NoError(t, err)
		defer file.Close()
		const pageIDBytes = 8
		for offset := 0; offset < len(content); offset += os.Getpagesize() {
			if page := content[offset:]; binary.NativeEndian.Uint16(page[8:]) == branchPageType {
				_, err := file.WriteAt(page[:pageIDBytes], int64(offset+pageHeaderBytes+8))
				require.NoError(t, err)
			}
		}
		// The default of 1 GB takes seconds to overflow.
		const maxStackBytes = 16 << 20
		debug.SetMaxStack(maxStackBytes)
		require.NoError(t, s.memberClients[0].Attempt(s.ctx, func(_ context.Context, etcd *clientv3.Client) error {
			// The attempt's timeout could end the read while the member still recurses.
			_, _ = etcd.Get(s.ctx, "unchecked/", clientv3.WithPrefix()) // An error is a correct answer.
			return nil
		}))
		require.NoError(t, s.memberClients[0].Attempt(s.ctx, func(ctx context.Context, etcd *clientv3.Client) error {
			_, err := etcd.MemberList(ctx)
			return err
		}), "the member has exited")
	})
}
