package webhook

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/database/databasetest"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/events/eventstest"
	"github.com/galewood-learning/galemeet/internal/events/ingest"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

const testTimeout, testInterval = time.Minute, 20 * time.Millisecond

// fixture has a gateway without a webhook, which writes the database.
type fixture struct {
	t        testing.TB
	client   *store.Client
	tables   *eventdb.Tables
	ingester *ingest.Ingester
	// eventCount counts the events of the accepted requests.
	eventCount atomic.Int64
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	return newFixtureOn(t, &config.Cluster{Directory: t.TempDir()})
}

func newFixtureOn(t testing.TB, cluster *config.Cluster) *fixture {
	f := &fixture{t: t, client: storetest.Connect(t, storetest.StartMember(t)), tables: eventdb.New(databasetest.Open(t, cluster))}
	require.NoError(t, f.client.ReportClock(t.Context(), "global-1", time.Now()))
	f.ingester = ingest.New(f.client, f.tables, slog.Default(), nil)
	eventstest.StartWorker(t, f.ingester.Run)
	return f
}

// newSender returns a sender whose receiver answers with the status code of answerRequest.
func (f *fixture) newSender(answerRequest func(header http.Header, body string) int) *Sender {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil {
			return
		}
		var batch struct{ Events []json.RawMessage }
		assert.NoError(f.t, json.Unmarshal(body, &batch))
		assert.LessOrEqual(f.t, len(body), maxBatchBytes)
		statusCode := answerRequest(writer.Header(), string(body))
		if statusCode == http.StatusOK {
			f.eventCount.Add(int64(len(batch.Events)))
		}
		writer.WriteHeader(statusCode)
	}))
	f.t.Cleanup(server.Close)
	environment := &node.Environment{Config: config.NewCluster(), Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry()}
	settings := &environment.Config.Gateway
	settings.WebhookURL, settings.WebhookSecretFile = server.URL, filepath.Join(f.t.TempDir(), "secret")
	require.NoError(f.t, os.WriteFile(settings.WebhookSecretFile, []byte(strings.Repeat("s", minSecretBytes)), 0o600))
	sender, err := NewSender(environment, events.NewOutbox(f.client), f.tables, f.ingester)
	require.NoError(f.t, err)
	return sender
}

func answerWith(statusCode int) func(http.Header, string) int {
	return func(http.Header, string) int { return statusCode }
}

// queueEvents adds a leave of each participant from s0 on.
func (f *fixture) queueEvents(eventCount int) {
	leaves := make([]roster.Event, eventCount)
	for index := range leaves {
		leaves[index] = eventstest.NewSession(1, fmt.Sprint("s", index), time.Now(), time.Hour)[1]
	}
	eventstest.CommitEvents(f.t, f.client, "math", leaves...)
	require.NoError(f.t, f.ingester.WaitUntilCurrent(f.t.Context()))
}

// runSteps omits the pauses until eventCount events are delivered, and returns their sum.
func (f *fixture) runSteps(sender *Sender, maxStepCount int, eventCount int64) (totalPause time.Duration) {
	for stepCount := 0; f.eventCount.Load() < eventCount; stepCount++ {
		require.Less(f.t, stepCount, maxStepCount)
		pause, err := sender.runStep(f.t.Context())
		require.NoError(f.t, err)
		totalPause += pause
	}
	return totalPause
}

func (f *fixture) waitForEvents(eventCount int64) {
	require.Eventually(f.t, func() bool { return f.eventCount.Load() == eventCount }, testTimeout, testInterval)
}

func (f *fixture) waitForFailures(sender *Sender, failureCount float64) {
	require.Eventually(f.t, func() bool { return testutil.ToFloat64(sender.metrics.failureCount) >= failureCount }, testTimeout, testInterval)
}

func TestRejectedEventIsSetAsideAndResent(t *testing.T) {
	for _, statusCode := range []int{http.StatusBadRequest, http.StatusInternalServerError} {
		t.Run(fmt.Sprint(statusCode), func(t *testing.T) {
			f, isRepaired := newFixture(t), &atomic.Bool{}
			sender := f.newSender(func(_ http.Header, body string) int {
				if strings.Contains(body, `"s100"`) && !isRepaired.Load() {
					return statusCode
				}
				return http.StatusOK
			})
			f.queueEvents(500)
			require.Less(t, f.runSteps(sender, 100, 499), 2*time.Second)
			rejected, err := f.tables.ListRejected(t.Context(), "", 10)
			require.NoError(t, err)
			require.Len(t, rejected, 1)
			require.Equal(t, statusCode, rejected[0].StatusCode)
			require.Contains(t, rejected[0].JSON, `"s100"`)

			isRepaired.Store(true)
			sender.retry.dueTime = time.Now().Add(time.Hour)
			_, _, err = f.tables.ContinueCommand(t.Context(), eventdb.NewResendCommand(rejected[0].ID))
			require.NoError(t, err)
			eventstest.StartWorker(t, sender.Run)
			f.waitForEvents(500)
		})
	}
}

func TestRunOfRejectedEventsBeyondOneStepBlocksNoLaterEvent(t *testing.T) {
	f := newFixture(t)
	const rejectedCount = maxStepEventCount + 100
	sender := f.newSender(func(_ http.Header, body string) int {
		if strings.Contains(body, `"meeting_id":"math"`) {
			return http.StatusUnprocessableEntity
		}
		return http.StatusOK
	})
	f.queueEvents(rejectedCount)
	eventstest.CommitEvents(t, f.client, "art", eventstest.NewSession(1, "ada", time.Now(), time.Hour)...)
	require.NoError(t, f.ingester.WaitUntilCurrent(t.Context()))
	f.runSteps(sender, 30, 1)
	const setAsideCount = 100
	for range 4 * setAsideCount {
		_, err := sender.runStep(t.Context())
		require.NoError(t, err)
	}
	rejected, err := f.tables.ListRejected(t.Context(), "", setAsideCount)
	require.NoError(t, err)
	require.Len(t, rejected, setAsideCount)
}

func TestFrequentRejectionsNeedFewRequests(t *testing.T) {
	const eventCount = 1000
	isRejected := func(index int) bool { return index*index%97 < 5 }
	f, requestCount, rejectedCount := newFixture(t), &atomic.Int64{}, 0
	sender := f.newSender(func(_ http.Header, body string) int {
		requestCount.Add(1)
		for index := range eventCount {
			if isRejected(index) && strings.Contains(body, fmt.Sprintf(`"s%d"`, index)) {
				return http.StatusUnprocessableEntity
			}
		}
		return http.StatusOK
	})
	for index := range eventCount {
		if isRejected(index) {
			rejectedCount++
		}
	}
	f.queueEvents(eventCount)
	f.runSteps(sender, 2*eventCount, int64(eventCount-rejectedCount))
	require.Less(t, requestCount.Load(), int64(7*rejectedCount))
}

func TestOutageSetsNoEventAside(t *testing.T) {
	f := newFixture(t)
	sender := f.newSender(answerWith(http.StatusInternalServerError))
	sender.failureTimeout = time.Hour
	f.queueEvents(3)
	for range 20 {
		_, err := sender.runStep(t.Context())
		require.NoError(t, err)
	}
	backlogCount, err := f.tables.CountBacklog(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 3, backlogCount)
}

func TestEventsThatRateLimitedReceiverRejectsAreRetriedWithoutOperator(t *testing.T) {
	f, isRepaired, requestCount := newFixture(t), &atomic.Bool{}, &atomic.Int32{}
	sender := f.newSender(func(_ http.Header, body string) int {
		switch {
		case requestCount.Add(1)%2 == 0:
			return http.StatusTooManyRequests
		case !isRepaired.Load() && (strings.Contains(body, `"s0"`) || strings.Contains(body, `"s1"`)):
			return http.StatusUnprocessableEntity
		}
		return http.StatusOK
	})
	f.queueEvents(30)
	f.runSteps(sender, 200, 28)
	isRepaired.Store(true)
	eventstest.StartWorker(t, sender.Run)
	f.waitForEvents(30)
}

func TestRateLimitKeepsBatchSizeAndSetsPause(t *testing.T) {
	f, requestCount := newFixture(t), &atomic.Int32{}
	sender := f.newSender(func(header http.Header, _ string) int {
		if requestCount.Add(1)%4 == 0 {
			return http.StatusOK
		}
		header.Set("Retry-After", "60")
		return http.StatusTooManyRequests
	})
	f.queueEvents(400)
	require.Equal(t, 6*time.Minute, f.runSteps(sender, 100, 400))
	require.EqualValues(t, 8, requestCount.Load())
}

func TestBacklogGaugesAdvanceDuringRetryAfter(t *testing.T) {
	f, requestCount := newFixture(t), new(atomic.Int64)
	sender := f.newSender(func(header http.Header, _ string) int {
		requestCount.Add(1)
		header.Set("Retry-After", "3600")
		return http.StatusServiceUnavailable
	})
	f.queueEvents(1)
	eventstest.StartWorker(t, sender.Run)
	require.Eventually(t, func() bool { return requestCount.Load() > 0 }, testTimeout, testInterval)
	ageSeconds := testutil.ToFloat64(sender.metrics.backlogSeconds)
	require.Eventually(t, func() bool { return testutil.ToFloat64(sender.metrics.backlogSeconds) > ageSeconds }, testTimeout, testInterval)
	require.EqualValues(t, 1, requestCount.Load())
}

func TestParseRetryAfter(t *testing.T) {
	for value, expected := range map[string]time.Duration{"7": 7 * time.Second, "Mon, 02 Sep 2030 08:00:09 GMT": 9 * time.Second, "999999": maxRetryAfter, "-1": 0, "soon": 0, "": 0} {
		require.Equal(t, expected, parseRetryAfter(http.Header{"Retry-After": {value}, "Date": {"Mon, 02 Sep 2030 08:00:00 GMT"}}), value)
	}
}

func TestSenderHalvesBodyForReceiverWithSizeLimit(t *testing.T) {
	for _, statusCode := range []int{http.StatusRequestEntityTooLarge, http.StatusGatewayTimeout} {
		t.Run(fmt.Sprint(statusCode), func(t *testing.T) {
			f := newFixture(t)
			sender := f.newSender(func(_ http.Header, body string) int {
				if len(body) > 10_000 {
					return statusCode
				}
				return http.StatusOK
			})
			f.queueEvents(1000)
			_, err := sender.runStep(t.Context())
			require.NoError(t, err)
			require.EqualValues(t, 1000, testutil.ToFloat64(sender.metrics.backlogCount))
			f.runSteps(sender, 100, 1000)
		})
	}
}

func TestSenderResignsAfterMinimalBodyFailsAtFailureTimeout(t *testing.T) {
	f, bodies := newFixture(t), make(chan string, 2)
	sender := f.newSender(func(_ http.Header, body string) int {
		bodies <- body
		return http.StatusGatewayTimeout
	})
	f.queueEvents(300)
	backlog, err := f.tables.ListBacklog(t.Context(), 0, 300)
	require.NoError(t, err)
	sender.pacer.retryInterval, sender.failureStartTime = maxRetryInterval, time.Now().Add(-time.Second)
	pause, err := sender.deliverBacklog(t.Context(), backlog)
	require.NoError(t, err)
	require.Less(t, pause, sender.failureTimeout-time.Second)
	require.Greater(t, strings.Count(<-bodies, `"id"`), 100)
	sender.failureStartTime = time.Now().Add(-sender.failureTimeout)
	_, err = sender.deliverBacklog(t.Context(), backlog)
	require.ErrorIs(t, err, errResigned)
	require.Equal(t, 1, strings.Count(<-bodies, `"id"`))
}

func TestSenderThatTheReceiverRefusesHandsOverToAnotherGateway(t *testing.T) {
	for _, statusCode := range []int{http.StatusUnauthorized, http.StatusForbidden} {
		t.Run(fmt.Sprint(statusCode), func(t *testing.T) {
			f := newFixture(t)
			refused := f.newSender(answerWith(statusCode))
			refused.failureTimeout = time.Second
			f.queueEvents(3)
			eventstest.StartWorker(t, refused.Run)
			f.waitForFailures(refused, 1)
			eventstest.StartWorker(t, f.newSender(answerWith(http.StatusOK)).Run)
			f.waitForEvents(3)
		})
	}
}

func TestExactlyOneGatewayDelivers(t *testing.T) {
	f := newFixture(t)
	first, second := f.newSender(answerWith(http.StatusServiceUnavailable)), f.newSender(answerWith(http.StatusOK))
	f.queueEvents(1)
	eventstest.ApplyOperations(t, f.client, clientv3.OpPut("history/leases/webhook", "crashed/1"))
	stopFirst := eventstest.StartWorker(t, first.Run)
	f.waitForFailures(first, 1)
	eventstest.StartWorker(t, second.Run)
	f.waitForFailures(first, 5)
	require.Zero(t, f.eventCount.Load())
	stopFirst()
	f.waitForEvents(1)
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
	target := newFixture(t).newSender(nil).receiver
	target.url, target.client.Transport = server.URL, server.Client().Transport
	require.Error(t, target.postBody(ctx, nil))
	require.NoError(t, target.postBody(t.Context(), nil))
	require.NotEqual(t, <-addresses, <-addresses)
}

// A restart stands for a failover to a standby that lacks the erasure.
func TestSenderAppliesErasuresAfterServerChange(t *testing.T) {
	t.Parallel()
	server := databasetest.StartPostgreSQL(t)
	f := newFixtureOn(t, server.GetCluster())
	sender := f.newSender(func(_ http.Header, body string) int {
		assert.NotContains(t, body, `"participant_id":"s0"`)
		return http.StatusOK
	})
	_, err := sender.runStep(t.Context())
	require.NoError(t, err)
	f.queueEvents(2)
	server.Kill()
	erasure := roster.Event{Kind: events.KindChanged, Detail: eventdb.ActionErase, ParticipantID: "s0", UnixMs: time.Now().UnixMilli()}
	require.NoError(t, sender.outbox.AddChanges(t.Context(), []events.StoredEvent{{RosterKey: events.FleetID, Event: erasure}}))
	server.Start()
	require.Eventually(t, func() bool {
		_, _ = sender.runStep(t.Context()) // The connections to the previous server fail.
		return f.eventCount.Load() > 0
	}, testTimeout, testInterval)
	require.EqualValues(t, 1, f.eventCount.Load())
}

func TestSenderAppliesDiscardsBeforeItsFirstRequestToAServer(t *testing.T) {
	t.Parallel()
	f := newFixtureOn(t, databasetest.StartPostgreSQL(t).GetCluster())
	sender := f.newSender(func(_ http.Header, body string) int {
		assert.NotContains(t, body, `"participant_id":"s0"`)
		return http.StatusOK
	})
	f.queueEvents(2)
	backlog, err := f.tables.ListBacklog(t.Context(), 0, 1)
	require.NoError(t, err)
	command := eventdb.NewDiscardCommand(backlog[0].ID)
	record := roster.Event{Kind: events.KindChanged, UnixMs: command.UnixMs, Detail: command.Action}
	require.NoError(t, sender.outbox.AddChanges(t.Context(), []events.StoredEvent{{RosterKey: events.FleetID, Event: record}}))
	f.runSteps(sender, 10, 1)
	require.EqualValues(t, 1, f.eventCount.Load())
}
