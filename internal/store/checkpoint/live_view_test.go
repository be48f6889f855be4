package checkpoint_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/pkg/v3/traceutil"

	"github.com/galewood-learning/galemeet/internal/store/checkpoint"
	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

// A write ends under the watchers' lock, which a progress notification holds. Neither may therefore wait for a view.
func TestViewThatWaitsForWriteBlocksNoProgressNotification(t *testing.T) {
	server := storetest.StartMember(t).GetServer()
	stream := server.Watchable().NewWatchStream()
	defer stream.Close()
	write := server.KV().Write(traceutil.TODO())
	viewErrs, notified := make(chan error, 1), make(chan struct{})
	go func() { viewErrs <- checkpoint.ViewServer(server, func(checkpoint.View) error { return nil }) }()
	go func() {
		defer close(notified)
		for range 200 {
			stream.RequestProgressAll()
			time.Sleep(time.Millisecond)
		}
	}()
	select {
	case <-notified:
	case <-time.After(20 * time.Second):
		t.Error("a progress notification waits for the view")
	}
	write.End()
	require.NoError(t, <-viewErrs)
}
