package eventlog

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/roster/eventstore"
	"github.com/galewood-learning/galemeet/internal/store"
)

func applyOperations(t *testing.T, client *store.Client, operations ...clientv3.Op) {
	assert.NoError(t, client.Attempt(t.Context(), func(ctx context.Context, etcd *clientv3.Client) error {
		_, err := etcd.Txn(ctx).Then(operations...).Commit()
		return err
	}))
}

func commitLeave(t *testing.T, client *store.Client, meetingID string) {
	events := []roster.Event{{Kind: roster.EventLeft, UnixMs: time.Now().UnixMilli()}}
	eventstore.Options{HasLog: true, HasOutbox: true}.AddRecords(meetingID, store.NewVersion(store.FirstGeneration, 1), events, time.Time{}, func(key string, record proto.Message) {
		value, err := store.EncodeRecord(record)
		require.NoError(t, err)
		applyOperations(t, client, clientv3.OpPut(key, value))
	})
}

func runEachStep(t *testing.T, steps ...step) {
	for _, runStep := range steps {
		_, err := runStep(t.Context())
		require.NoError(t, err)
	}
}

func TestConfirmationFromBeforeRestoreSkipsNoNewEvent(t *testing.T) {
	var client *store.Client
	receiver := &limitedReceiver{}
	receiver.maxBodyBytes.Store(maxBatchBytes)
	restoreEmptyQueue := sync.OnceFunc(func() {
		applyOperations(t, client, clientv3.OpPut(store.GenerationKey, store.FormatGeneration(2)),
			clientv3.OpDelete("q/", clientv3.WithPrefix()), clientv3.OpDelete("events/", clientv3.WithPrefix()))
	})
	worker, client, _ := newTestWorker(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		restoreEmptyQueue()
		receiver.ServeHTTP(writer, request)
	}))
	for _, meetingID := range []string{"before", "after"} {
		commitLeave(t, client, meetingID)
		runEachStep(t, worker.queueOutbox, worker.delivery.deliverBatch)
	}
	require.EqualValues(t, 2, receiver.eventCount.Load())
}

func TestRetryUsesNewConnection(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	addresses := make(chan string, 2)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		assert.Equal(t, 2, request.ProtoMajor)
		if addresses <- request.RemoteAddr; ctx.Err() == nil {
			cancel()
			<-request.Context().Done()
		}
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	worker, _, _ := newTestWorker(t, nil)
	sender := worker.delivery.webhook
	sender.url, sender.client.Transport = server.URL, server.Client().Transport
	require.Error(t, sender.postBody(ctx, nil))
	require.NoError(t, sender.postBody(t.Context(), nil))
	require.NotEqual(t, <-addresses, <-addresses)
}

// startGatewayWorker runs a copy of worker that posts to the path name, and returns the function that stops it.
func startGatewayWorker(t *testing.T, original *Worker, name string, isEligible bool) func() {
	worker, sender, receiver := *original, *original.delivery, *original.delivery.webhook
	worker.delivery, sender.webhook, receiver.url, receiver.client = &sender, &receiver, receiver.url+"/"+name, new(*receiver.client)
	ctx, cancel := context.WithCancel(t.Context())
	var runner sync.WaitGroup
	runner.Go(func() { worker.Run(ctx, func() bool { return isEligible }) })
	t.Cleanup(runner.Wait)
	return func() { cancel(); runner.Wait() }
}

func TestExactlyOneGatewayDelivers(t *testing.T) {
	requestCounts := map[string]*atomic.Int32{"first": {}, "drained": {}, "beside-earlier-release": {}, "newest": {}}
	worker, client, _ := newTestWorker(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requestCounts[strings.TrimPrefix(request.URL.Path, "/")].Add(1)
		writer.WriteHeader(http.StatusInternalServerError)
	}))
	waitForRequests := func(name string, count int32) {
		require.Eventually(t, func() bool { return requestCounts[name].Load() >= count }, testTimeout, 10*time.Millisecond, name)
	}
	commitLeave(t, client, "math")
	stopFirst := startGatewayWorker(t, worker, "first", true)
	waitForRequests("first", 1)
	stopDrained := startGatewayWorker(t, worker, "drained", true)
	waitForRequests("first", 5)
	assert.Zero(t, requestCounts["drained"].Load())
	stopDrained()
	stopFirst()

	startGatewayWorker(t, worker, "beside-earlier-release", false)
	assert.Never(t, func() bool { return requestCounts["beside-earlier-release"].Load() > 0 }, 4*renewalInterval, 10*time.Millisecond)
	applyOperations(t, client, clientv3.OpPut("events/worker", "crashed/1"))
	startGatewayWorker(t, worker, "newest", true)
	waitForRequests("newest", 1)
}

func TestWrongClockDeletesNoEvent(t *testing.T) {
	worker, client, _ := newTestWorker(t, nil)
	commitLeave(t, client, "math")
	worker.readWallTime = func() time.Time { return time.Now().AddDate(0, 1, 0) }
	require.NoError(t, client.ReportClock(t.Context(), "same-machine", worker.readWallTime()))
	runEachStep(t, worker.queueOutbox, worker.expireQueue, worker.archiveLog, worker.deleteArchive)
	logged, err := worker.events.ReadLog(t.Context(), "math", time.Now())
	require.NoError(t, err)
	assert.Len(t, logged, 1)
	backlog, err := worker.events.ReadBacklog(t.Context(), 0)
	require.NoError(t, err)
	assert.Len(t, backlog.Events, 1)
}
