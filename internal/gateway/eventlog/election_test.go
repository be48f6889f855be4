package eventlog

import (
	"net/http"
	"net/http/httptest"
	"sync"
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
	refused.delivery, refused.senderTimeout = &refusedDelivery, minRetryInterval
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
