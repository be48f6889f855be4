package webhook

import (
	"flag"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/database/databasetest"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventstest"
)

var receiverDelay = flag.Duration("webhook.delay", 50*time.Millisecond, "time in which the receiver of BenchmarkWebhookInJoinStorm answers")

// BenchmarkWebhookInJoinStorm reports how long after 180,000 leaves and 180,000 joins in 90 s the receiver has the last one.
func BenchmarkWebhookInJoinStorm(b *testing.B) {
	f := newFixtureOn(b, databasetest.StartPostgreSQL(b).GetCluster())
	eventstest.StartWorker(b, f.newSender(func(http.Header, string) int {
		time.Sleep(*receiverDelay)
		return http.StatusOK
	}).Run)
	_, leaves := eventstest.GenerateBell(0)
	joins, _ := eventstest.GenerateBell(1)
	var storm []events.StoredEvent
	for index := range joins {
		storm = append(storm, leaves[index], joins[index])
	}
	require.NoError(b, f.ingester.WaitUntilCurrent(b.Context()))
	startTime := time.Now()
	eventstest.CommitInGroups(b, f.client, storm, 20, 90*time.Second)
	endTime := time.Now()
	require.Eventually(b, func() bool { return f.eventCount.Load() == int64(len(storm)) }, time.Hour, testInterval)
	b.ReportMetric(time.Since(endTime).Seconds(), "last-event-delay-s")
	b.ReportMetric(float64(len(storm))/time.Since(startTime).Seconds(), "events/s")
}
