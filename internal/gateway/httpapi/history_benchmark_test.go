package httpapi

import (
	"cmp"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/database/databasetest"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/events/eventstest"
	"github.com/galewood-learning/galemeet/internal/events/ingest"
)

var (
	historySessionCount = flag.Int("history.sessions", 1_000_000, "ended sessions that BenchmarkHistory generates first")
	historyURLFile      = flag.String("history.url-file", "", "file with the URL of a scratch PostgreSQL database that keeps those sessions between runs")
)

// generateHistory fills an empty database without the store, and returns the number of stored bells.
func generateHistory(b *testing.B, opened *database.Database) (bellCount int) {
	ctx := b.Context()
	bellCount, err := database.QueryValue[int](ctx, opened, "SELECT count(DISTINCT lesson_id) FROM lessons")
	require.NoError(b, err)
	if bellCount > 0 {
		return bellCount
	}
	executeStatements := func(statements ...string) {
		for _, statement := range statements {
			_, err := opened.ExecuteStatement(ctx, statement)
			require.NoError(b, err)
		}
	}
	// The indexes are built afterwards, as full as random insertions leave them.
	indexStatements, err := database.QueryRows(ctx, opened, func(statement *string) []any { return []any{statement} },
		"SELECT indexdef || ' WITH (fillfactor = 70)' FROM pg_indexes WHERE tablename = 'ended_sessions'")
	require.NoError(b, err)
	executeStatements("ALTER TABLE ended_sessions DROP CONSTRAINT ended_sessions_pkey", "DROP INDEX ended_sessions_by_participant, ended_sessions_by_join")
	var writers errgroup.Group
	writers.SetLimit(runtime.GOMAXPROCS(0))
	bellCount = (*historySessionCount-1)/eventstest.BellSessionCount + 1
	for bellIndex := range bellCount {
		writers.Go(func() (err error) {
			_, leaves := eventstest.GenerateBell(bellIndex)
			rows := make([][]any, len(leaves))
			for index, e := range leaves {
				rows[index] = []any{e.GetMeetingID(), e.LessonID, e.ParticipantID, e.Name, string(e.Role), e.JoinUnixMs, e.UnixMs, e.Detail, int64(0)}
			}
			for chunk := range slices.Chunk(rows, 5000) {
				err = cmp.Or(err, opened.RunTransaction(ctx, func(transaction *database.Transaction) error {
					return transaction.InsertRows(ctx, "ended_sessions", "meeting_id, lesson_id, participant_id, name, role, joined_ms, left_ms, end_reason, discriminator", chunk)
				}))
			}
			return err
		})
	}
	require.NoError(b, writers.Wait())
	executeStatements(append(indexStatements, fmt.Sprintf(
		"INSERT INTO lessons SELECT meeting_id, lesson_id, min(joined_ms), max(left_ms), %d FROM ended_sessions GROUP BY 1, 2 ORDER BY 3", time.Now().UnixMilli()), "ANALYZE")...)
	return bellCount
}

// BenchmarkHistory measures the ingestion of three bells while they are committed, that of three from a full outbox, and then the API's queries.
func BenchmarkHistory(b *testing.B) {
	cluster := &config.Cluster{History: config.History{DatabaseURLFile: *historyURLFile}}
	if *historyURLFile == "" {
		cluster = databasetest.StartPostgreSQL(b, "shared_buffers=8GB", "max_wal_size=4GB").GetCluster()
	}
	opened := databasetest.Open(b, cluster)
	bellCount, server := generateHistory(b, opened), startTestServerOn(b, cluster)
	require.NoError(b, server.store.ReportClock(b.Context(), "global-1", time.Now()))
	token := server.issueAPIToken(b, auth.Caller{ID: "portal", Scopes: allScopes})
	waitUntilCurrent := func() {
		require.Eventually(b, func() bool { return sendRequest(server, "GET /v1/audit", token, "").Code == http.StatusOK }, time.Hour, time.Millisecond)
	}
	generateEvents := func() (generated []events.StoredEvent) {
		for range 3 {
			joins, leaves := eventstest.GenerateBell(bellCount)
			generated, bellCount = slices.Concat(generated, joins, leaves), bellCount+1
		}
		return generated
	}
	waitUntilCurrent()
	committed, startTime := generateEvents(), time.Now()
	eventstest.CommitInGroups(b, server.store, committed, 500, 0)
	waitUntilCurrent()
	b.ReportMetric(float64(len(committed))/time.Since(startTime).Seconds(), "live-events/s")

	server.stopIngester()
	eventstest.CommitInGroups(b, server.store, generateEvents(), 500, 0)
	startTime = time.Now()
	eventstest.StartWorker(b, ingest.New(server.store, eventdb.New(opened), slog.Default(), nil).Run)
	waitUntilCurrent()
	b.ReportMetric(float64(len(committed))/time.Since(startTime).Seconds(), "catch-up-events/s")
	sessionCount, err := database.QueryValue[int](b.Context(), opened, "SELECT count(*) FROM ended_sessions")
	require.NoError(b, err)
	require.Equal(b, bellCount*eventstest.BellSessionCount, sessionCount)
	byteCount, err := database.QueryValue[float64](b.Context(), opened, "SELECT pg_total_relation_size('ended_sessions') + pg_total_relation_size('lessons')")
	require.NoError(b, err)
	b.ReportMetric(float64(sessionCount), "sessions")
	b.ReportMetric(byteCount/float64(sessionCount), "bytes/session")
	measureQueries(b, server, token, bellCount)
}

// measureQueries asks about 2,000 random sessions, so a lesson is chosen in proportion to its size.
func measureQueries(b *testing.B, server testServer, token string, bellCount int) {
	durations := map[string][]time.Duration{}
	countRows := func(name, pathFormat string, arguments ...any) int {
		startTime := time.Now()
		response := sendRequest(server, "GET /v1/"+fmt.Sprintf(pathFormat, arguments...), token, "")
		durations[name] = append(durations[name], time.Since(startTime))
		require.Equal(b, http.StatusOK, response.Code, "%s: %.200s", name, response.Body)
		return strings.Count(response.Body.String(), `"lesson_id"`)
	}
	for range 20 {
		joins, _ := eventstest.GenerateBell(rand.N(bellCount))
		memberCounts := map[string]int{}
		for _, join := range joins {
			memberCounts[join.RosterKey]++
		}
		for index := range 100 {
			join := joins[rand.N(len(joins))]
			require.Equal(b, memberCounts[join.RosterKey], countRows("lesson", "meetings/%s/attendance?lesson_id=%d", join.GetMeetingID(), join.LessonID))
			require.InDelta(b, bellCount/eventstest.CohortCount, countRows("student", "attendance?participant_id=%s", join.ParticipantID), 1)
			if index%10 == 0 {
				school, date := strings.Split(join.RosterKey, ".")[0], time.UnixMilli(join.UnixMs).UTC().Format(time.DateOnly)
				require.Positive(b, countRows("school-day", "attendance?limit=1000&meeting_prefix=%s&from=%s&to=%[2]s", school, date))
				require.Positive(b, countRows("school-student", "attendance?meeting_prefix=%s&participant_id=%s", school, join.ParticipantID))
				require.Positive(b, countRows("school-lessons", "attendance/lessons?limit=100&meeting_prefix=%s&from=%s", school, date))
				require.Positive(b, countRows("day", "attendance?limit=1000&from=%s", date))
			}
		}
	}
	for name, measured := range durations {
		slices.Sort(measured)
		b.ReportMetric(measured[len(measured)/2].Seconds()*1000, name+"-p50-ms")
		b.ReportMetric(measured[len(measured)*99/100].Seconds()*1000, name+"-p99-ms")
	}
}
