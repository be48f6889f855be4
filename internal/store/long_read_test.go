package store_test

import (
	"context"
	"fmt"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

func TestReadThatOutlastsEachCompactionReturnsOneVersion(t *testing.T) {
	t.Parallel()
	const keyCount = 3000
	member := storetest.StartMember(t)
	formatKey := func(number int) string { return fmt.Sprintf("test/%06d", number) }
	commitStep := func(ctx context.Context, operations ...clientv3.Op) error {
		return member.GetClient().Retry(ctx, func(ctx context.Context, etcd *clientv3.Client) error {
			response, err := etcd.Txn(ctx).Then(operations...).Commit()
			if err == nil && response.Header.Revision%10 == 0 {
				_, _ = etcd.Compact(ctx, response.Header.Revision-5) // A retry may repeat it.
			}
			return err
		})
	}
	operations := []clientv3.Op{clientv3.OpPut("test/", "0")}
	for number := range keyCount {
		operations = append(operations, clientv3.OpPut(formatKey(number), ""))
	}
	require.NoError(t, commitStep(t.Context(), operations...))
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	var writer errgroup.Group
	// Each step replaces the lowest key by a higher one, and stores the lowest number in the first key.
	writer.Go(func() (err error) {
		for number := 0; err == nil; number++ {
			err = commitStep(ctx, clientv3.OpDelete(formatKey(number)), clientv3.OpPut(formatKey(number+keyCount), ""), clientv3.OpPut("test/", strconv.Itoa(number+1)))
		}
		return err
	})
	snapshot, err := store.ReadInPages(storetest.Connect(t, member), ctx, "test/", 10)
	cancel()
	require.ErrorIs(t, writer.Wait(), context.Canceled)
	require.NoError(t, err)
	require.Len(t, snapshot.Entries, 1+keyCount)
	lowestNumber, err := strconv.Atoi(string(snapshot.Entries[0].Value))
	require.NoError(t, err)
	for index, entry := range snapshot.Entries[1:] {
		require.Equal(t, formatKey(lowestNumber+index), entry.Key)
	}
}
