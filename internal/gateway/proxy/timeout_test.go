package proxy

import (
	"context"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/gateway/meeting"
	"github.com/galewood-learning/galemeet/internal/lease/leasetest"
)

func TestTimeoutAfterOwnersFirstMessageClosesConnection(t *testing.T) {
	runWithOwner(t, func(t *testing.T, pool *Pool, owner *fakeOwner) {
		_, err := pool.Open(t.Context(), ownerNode, nil, newRecorder(), []byte("owned"), 0)
		require.NoError(t, err)
		ownerEnd := (<-owner.connections).(proxiedConnection)
		// The full channel delays the owner's KIND_ACCEPT.
		for range cap(owner.connections) {
			owner.connections <- meeting.Connection(nil)
		}
		ctx, cancel := context.WithCancel(t.Context())
		client, result := newRecorder(), make(chan error)
		go func() {
			_, err := pool.Open(ctx, ownerNode, nil, client, []byte("owned"), 0)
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

func TestOwnerThatReceivesNothingClosesConnectionInTime(t *testing.T) {
	runWithOwner(t, func(t *testing.T, pool *Pool, owner *fakeOwner) {
		client := newRecorder()
		_, err := pool.Open(t.Context(), ownerNode, nil, client, []byte("owned"), 0)
		require.NoError(t, err)
		time.Sleep(heartbeatInterval / 2)
		owner.isDroppingInput.Store(true)
		time.Sleep(1600 * time.Millisecond)
		owner.isDroppingInput.Store(false)
		time.Sleep(time.Minute)
		require.Empty(t, client, "a shorter fault has closed the connection")
		require.Zero(t, owner.failedPathCount.Load(), "the owner's heartbeats have arrived")

		owner.isDroppingInput.Store(true)
		startTime := time.Now()
		require.Contains(t, <-client, `close {"error":{"code":"outcome_unknown"`)
		require.LessOrEqual(t, time.Since(startTime), 2500*time.Millisecond)
	})
}

// batchSource is a stream that delivers the batches of the channel.
type batchSource chan *clusterpb.ProxyBatch

func (s batchSource) Send(*clusterpb.ProxyBatch) error { return nil }

func (s batchSource) Recv() (*clusterpb.ProxyBatch, error) {
	if len(s) == 0 {
		return nil, io.EOF
	}
	return <-s, nil
}

func TestTimeSpentOnABatchIsNoSilenceOfThePeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, stream := newEndpoint(t.Context(), func() {}), make(batchSource, 1)
		stream <- &clusterpb.ProxyBatch{Frames: slices.Repeat([]*clusterpb.ProxyFrame{{ConnectionIds: []uint64{1}}}, 5000)}
		require.ErrorIs(t, e.receiveFrames(stream, func(*clusterpb.ProxyFrame, uint64) { time.Sleep(time.Millisecond) }), io.EOF)
		require.NoError(t, context.Cause(e.ctx))
	})
}

func TestSlowPeerIsNotReportedAsOneLastingFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reportTimes, stream := make(chan time.Time, 1000), make(batchSource, 1)
		e := newEndpoint(t.Context(), func() { reportTimes <- time.Now() })
		for range 30 {
			time.Sleep(time.Second + time.Millisecond)
			stream <- &clusterpb.ProxyBatch{}
			require.ErrorIs(t, e.receiveFrames(stream, nil), io.EOF)
		}
		require.NoError(t, context.Cause(e.ctx))
		require.Less(t, leasetest.MeasureLongestFailure(reportTimes), time.Second)

		time.Sleep(time.Minute)
		require.ErrorIs(t, context.Cause(e.ctx), errPeerSilent)
	})
}
