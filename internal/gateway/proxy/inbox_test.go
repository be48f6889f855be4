package proxy

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestBlockedUpstreamDelaysNoOtherConnection(t *testing.T) {
	runWithOwner(t, func(t *testing.T, pool *Pool, owner *fakeOwner) {
		openConnection := func(upstream recorder) (Upstream, recorder) {
			owner.upstream = upstream
			client := newRecorder()
			opened, err := pool.Open(t.Context(), ownerNode, nil, client, []byte("owned"), 0)
			require.NoError(t, err)
			return opened, client
		}
		blockedUpstream, otherUpstream := make(recorder), newRecorder()
		blocked, blockedClient := openConnection(blockedUpstream)
		other, _ := openConnection(otherUpstream)
		blocked.Deliver([]byte("first"))
		blocked.Deliver([]byte("second"))
		other.Deliver([]byte("request"))
		synctest.Wait()
		require.Len(t, otherUpstream, 1)

		for range 2 {
			blocked.Deliver(make([]byte, maxInboxBytes/2))
			synctest.Wait()
		}
		require.Contains(t, <-blockedClient, errInboxFull.Message)
		require.Equal(t, []string{"first", "second"}, []string{<-blockedUpstream, <-blockedUpstream})
		require.Len(t, <-blockedUpstream, maxInboxBytes/2)
		require.Equal(t, "detach", <-blockedUpstream)
	})
}
