//go:build !race

// The race detector multiplies the processor time of this transaction, and etcd's request timeout stays 6 s.

package store_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

func TestLargestTransactionCommitsBesideFullGroup(t *testing.T) {
	committer := startCommitter(t, storetest.StartMember(t).GetClient(), store.CommitterOptions{GroupInterval: 200 * time.Millisecond})
	var transactions []store.Transaction
	for index := range 1000 {
		transactions = append(transactions, newPut(fmt.Sprint("small/", index), "v"))
	}
	large := store.Transaction{ConflictKey: "large"}
	for index := range store.MaxTransactionOperationCount {
		large.Operations = append(large.Operations, clientv3.OpPut(fmt.Sprint("large/", index), "v"))
	}
	require.True(t, commitAll(t, committer, append(transactions, large))[1000].IsApplied)

	large.Operations = append(large.Operations, clientv3.OpPut("excess", "v"))
	_, err := committer.Commit(t.Context(), large)
	require.ErrorIs(t, err, store.ErrNotSubmitted)
}
