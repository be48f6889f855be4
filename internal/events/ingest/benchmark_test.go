package ingest

import (
	"flag"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/database/databasetest"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/events/eventstest"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

var (
	outageBellCount = flag.Int("outage.bells", 7, "groups of 180,000 sessions during the outage of BenchmarkStoreThroughDatabaseOutage")
	isEmbedded      = flag.Bool("outage.embedded", false, "use SQLite in place of PostgreSQL")
)

// BenchmarkStoreThroughDatabaseOutage reports the size and restart time of one store member:
// without history, with the events of an outage in its outbox, and once the database has them.
func BenchmarkStoreThroughDatabaseOutage(b *testing.B) {
	cluster := &config.Cluster{Directory: b.TempDir()}
	if !*isEmbedded {
		cluster = databasetest.StartPostgreSQL(b, "shared_buffers=2GB", "max_wal_size=1GB").GetCluster()
	}
	tables := eventdb.New(databasetest.Open(b, cluster))
	options := store.MemberOptions{
		Name: "test", DataDirectory: b.TempDir(), ClientAddress: "127.0.0.1:0", Peers: []store.Peer{{Name: "test", Address: "127.0.0.1:0"}}, Mode: store.StartModeBootstrap,
	}
	member, err := store.StartMember(b.Context(), options)
	require.NoError(b, err)
	b.Cleanup(func() { member.Close() })
	measureRestart := func(stage string) fixture {
		member.Close()
		startTime := time.Now()
		options.Mode = store.StartModeRestart
		member, err = store.StartMember(b.Context(), options)
		require.NoError(b, err)
		b.ReportMetric(time.Since(startTime).Seconds(), stage+"-restart-s")
		_, usedBytes := member.GetSize()
		b.ReportMetric(float64(usedBytes)/1e6, stage+"-MB")
		return fixture{New(storetest.Connect(b, member), tables, slog.Default(), nil), b}
	}
	f := measureRestart("empty")
	require.NoError(b, f.client.ReportClock(b.Context(), "global-1", time.Now()))
	for bellIndex := range *outageBellCount {
		eventstest.CommitInGroups(b, f.client, slices.Concat(eventstest.GenerateBell(bellIndex)), 200, 0)
	}
	f = measureRestart("outage")
	f.compactStore()

	startTime, expectedEventCount := time.Now(), 2*eventstest.BellSessionCount**outageBellCount
	f.MaintenanceInterval = time.Second
	stopWorker := eventstest.StartWorker(b, f.Run)
	require.NoError(b, f.WaitUntilCurrent(b.Context()))
	b.ReportMetric(float64(expectedEventCount)/time.Since(startTime).Seconds(), "catch-up-events/s")
	eventCount, err := tables.CountBacklog(b.Context())
	require.NoError(b, err)
	require.EqualValues(b, expectedEventCount, eventCount)
	require.Eventually(b, f.isOutboxEmpty, time.Hour, time.Second)
	stopWorker()
	f.compactStore()
	// A follower does this by itself, but the only member always leads.
	require.NoError(b, member.GetServer().Backend().Defrag())
	measureRestart("drained")
}
