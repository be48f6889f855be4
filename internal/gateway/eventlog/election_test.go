package eventlog

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSenderThatTheReceiverRefusesHandsOverToAnotherGateway(t *testing.T) {
	receiver := &limitedReceiver{}
	receiver.maxBodyBytes.Store(maxBatchBytes)
	working, metrics := startWorker(t, receiver, 3, 0)
	firewall := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(firewall.Close)
	refused, refusedDelivery := *working, *working.delivery
	refused.delivery, refusedDelivery.senderTimeout = &refusedDelivery, minRetryInterval
	var err error
	refusedDelivery.webhook, err = newWebhook(firewall.URL, working.delivery.webhook.secretPath)
	require.NoError(t, err)

	var runners sync.WaitGroup
	t.Cleanup(runners.Wait)
	runners.Go(func() { refused.Run(t.Context(), func() bool { return true }) })
	require.Eventually(t, func() bool { return readMetric(t, metrics, "webhook_failures_total") > 0 }, testTimeout, 20*time.Millisecond)
	runners.Go(func() { working.Run(t.Context(), func() bool { return true }) })
	require.Eventually(t, func() bool { return receiver.eventCount.Load() == 3 }, testTimeout, 20*time.Millisecond)
}

func TestSenderWhoseRequestsTimeOutResignsAfterSenderTimeout(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int32
	worker, client, _ := newTestWorker(t, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		_, _ = io.Copy(io.Discard, request.Body)
		<-request.Context().Done()
	}))
	queueEvents(t, worker, client, 500, 0)
	ctx, cancel := context.WithTimeout(t.Context(), 2*testTimeout)
	defer cancel()
	worker.runSteps(ctx)
	require.LessOrEqual(t, requestCount.Load(), int32(maxRetryInterval/requestTimeout))
	require.NoError(t, ctx.Err())
}

func TestBackoffEndsAtSenderTimeout(t *testing.T) {
	const remainingTime = 5 * time.Second
	worker, _ := startWorker(t, &limitedReceiver{}, 1, 0)
	worker.delivery.pacer.retryInterval = maxRetryInterval
	worker.delivery.outage.startTime = time.Now().Add(remainingTime - maxRetryInterval)
	pause, err := worker.delivery.deliverBatch(t.Context())
	require.NoError(t, err)
	require.LessOrEqual(t, pause, remainingTime)
}

func TestSenderKeepsHalvingIfOnlyLargeBodiesTimeOut(t *testing.T) {
	const eventCount = 500
	receiver := &limitedReceiver{}
	receiver.maxBodyBytes.Store(2000)
	worker, _ := startWorker(t, receiver, eventCount, 0)
	for stepCount := 0; receiver.eventCount.Load() < eventCount; stepCount++ {
		require.Less(t, stepCount, eventCount/2)
		runEachStep(t, worker.delivery.deliverBatch)
		if current := &worker.delivery.outage; !current.startTime.IsZero() {
			current.startTime = current.startTime.Add(-requestTimeout)
			require.False(t, current.needsOtherSender(maxRetryInterval))
		}
	}
}

func TestGatewayWithWebhookTakesLeaseFromGatewayWithoutOne(t *testing.T) {
	receiver := &limitedReceiver{}
	receiver.maxBodyBytes.Store(maxBatchBytes)
	sender, _ := startWorker(t, receiver, 3, 0)
	withoutWebhook := *sender
	withoutWebhook.delivery = nil

	var runners sync.WaitGroup
	t.Cleanup(runners.Wait)
	runners.Go(func() { withoutWebhook.Run(t.Context(), func() bool { return true }) })
	require.Eventually(t, func() (isHeld bool) {
		_, _ = sender.events.SwapWorkerLease(t.Context(), "", func(value string) bool { isHeld = value != ""; return false })
		return isHeld
	}, testTimeout, 20*time.Millisecond)
	runners.Go(func() { sender.Run(t.Context(), func() bool { return true }) })
	require.Eventually(t, func() bool { return receiver.eventCount.Load() == 3 }, testTimeout, 20*time.Millisecond)
}
