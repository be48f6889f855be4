package store_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

func TestInProcessClientReadsNoFlippedValue(t *testing.T) {
	t.Parallel()
	member := storetest.StartMember(t)
	require.NoError(t, member.GetClient().Attempt(t.Context(), func(_ context.Context, etcd *clientv3.Client) error {
		// The installation of the checksums runs beside the start, so the first value may precede it.
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			value := rand.Text()
			_, err := etcd.Put(t.Context(), "key", value)
			require.NoError(collect, err)
			member.GetServer().Backend().ForceCommit()
			content, err := os.ReadFile(member.GetServer().Cfg.BackendPath())
			require.NoError(collect, err)
			file, err := os.OpenFile(member.GetServer().Cfg.BackendPath(), os.O_WRONLY, 0)
			require.NoError(collect, err)
			defer file.Close()
			_, err = file.WriteAt([]byte{value[0] ^ 1}, int64(bytes.Index(content, []byte(value))))
			require.NoError(collect, err)
			_, err = etcd.Get(t.Context(), "key")
			require.ErrorIs(collect, err, rpctypes.ErrCorrupt)
			_, err = etcd.Txn(t.Context()).Then(clientv3.OpGet("key")).Commit()
			require.ErrorIs(collect, err, rpctypes.ErrCorrupt)
		}, 20*time.Second, 50*time.Millisecond)
		return nil
	}))
}
