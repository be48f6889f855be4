// Package storetest runs a real single-member store for other packages' tests.
package storetest

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/internal/store"
)

// RequestTimeout is long enough for a loaded machine with the race detector.
const RequestTimeout = 30 * time.Second

// StartMember starts a member on loopback, without TLS, and stops it when the test
// ends. Its GetClient method gives an in-process client.
func StartMember(t testing.TB) *store.Member {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), RequestTimeout)
	defer cancel()
	member, err := store.StartMember(ctx, store.MemberOptions{
		Name:           "test",
		DataDirectory:  t.TempDir(),
		ClientAddress:  "127.0.0.1:0",
		Peers:          []store.Peer{{Name: "test", Address: "127.0.0.1:0"}},
		Mode:           store.StartModeBootstrap,
		RequestTimeout: RequestTimeout,
	})
	require.NoError(t, err)
	t.Cleanup(member.Close)
	return member
}

// Connect returns a client that calls member over the network, as a gateway does.
func Connect(t testing.TB, member *store.Member) *store.Client {
	t.Helper()
	client, err := store.NewClient(store.ClientOptions{Addresses: []string{member.GetClientAddress()}, RequestTimeout: RequestTimeout})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, client.Close()) })
	return client
}

// SetOwner makes gatewayName the owner of a meeting, as the global leader does, and
// returns the new owner epoch.
func SetOwner(t testing.TB, client *store.Client, meetingID, gatewayName string) uint64 {
	t.Helper()
	committer := store.NewCommitter(client, store.CommitterOptions{})
	defer committer.Close()
	result, err := committer.Commit(t.Context(), store.Transaction{
		Operations:    []clientv3.Op{clientv3.OpPut(store.GetOwnerKey(meetingID), gatewayName)},
		RaisesBarrier: true,
	})
	require.NoError(t, err)
	return result.Version
}
