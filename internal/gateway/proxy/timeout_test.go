package proxy

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/gateway/meeting"
)

func TestTimeoutAfterOwnersFirstMessageClosesConnection(t *testing.T) {
	runWithOwner(t, func(t *testing.T, pool *Pool, owner *fakeOwner) {
		_, err := pool.Open(t.Context(), ownerNode, newRecorder(), []byte("owned"), 0)
		require.NoError(t, err)
		ownerEnd := (<-owner.connections).(proxiedConnection)
		// The full channel delays the owner's KIND_ACCEPT.
		for range cap(owner.connections) {
			owner.connections <- meeting.Connection(nil)
		}
		ctx, cancel := context.WithCancel(t.Context())
		client, result := newRecorder(), make(chan error)
		go func() {
			_, err := pool.Open(ctx, ownerNode, client, []byte("owned"), 0)
			result <- err
		}()
		synctest.Wait()
		proxiedConnection{ownerEnd.server, ownerEnd.id + 1}.Send([]byte("joined"))
		require.Equal(t, "joined", <-client)
		cancel()
		err = <-result
		synctest.Wait()
		<-owner.connections

		require.NoError(t, err, "an error makes the relay refuse a join that the owner has acknowledged")
		require.Contains(t, <-client, `close {"error":{"code":"outcome_unknown"`)
		require.Equal(t, "detach", <-owner.upstream)
	})
}
