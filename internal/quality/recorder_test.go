package quality

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/database/databasetest"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/knownbug"
)

var startTime = time.Date(2030, 9, 2, 8, 0, 0, 0, time.UTC)

func newReport(reported metrics) *signaling.QualityReport {
	return &signaling.QualityReport{Periods: []signaling.QualityPeriod{{AgeMs: reported.DurationMs, QualityMetrics: reported}}}
}

func TestArbitraryReportsGiveBoundedSummary(t *testing.T) {
	random, summary, unixMs := rand.New(rand.NewPCG(1, 2)), Summary{}, startTime.UnixMilli()
	for range 20_000 {
		var period Period
		for _, metric := range period.listStoredMetrics() {
			*metric = random.Uint32() >> random.IntN(33)
		}
		unixMs += random.Int64N(5000) - 500
		summary.addReport(unixMs, fmt.Sprint("f", random.IntN(3)), &signaling.QualityReport{
			Periods: []signaling.QualityPeriod{{AgeMs: random.Uint32() >> random.IntN(33), QualityMetrics: period.QualityMetrics}},
		})
	}
	require.Len(t, summary.Periods, maxPeriodCount)
	endMs := startTime.UnixMilli() - maxPeriodAgeMs
	for _, period := range summary.Periods {
		require.GreaterOrEqual(t, period.StartUnixMs, endMs)
		require.LessOrEqual(t, period.FreezeMs, period.DurationMs)
		for _, metric := range listMeanMetrics(&period.QualityMetrics) {
			require.LessOrEqual(t, *metric.value, metric.maxValue)
		}
		endMs = period.getInterval().endMs
	}
	require.LessOrEqual(t, endMs, unixMs+maxSkewMs)
	encoded := encodeSummary(&summary, startTime.UnixMilli())
	require.Less(t, len(encoded), 4096)
	decoded, err := decodeSummary(encoded, startTime.UnixMilli())
	require.NoError(t, err)
	require.Equal(t, summary, decoded)
}

func TestPeriodBeforeFailoverNamesFailedForwarder(t *testing.T) {
	summary := Summary{Events: []Event{{15_000, KindFailover, "f1"}}}
	summary.addReport(20_000, "f2", newReport(metrics{DurationMs: 20_000}))
	summary.addReport(40_000, "f2", newReport(metrics{DurationMs: 20_000}))
	require.Equal(t, []Period{{0, metrics{DurationMs: 20_000}, "f1"}, {20_000, metrics{DurationMs: 20_000}, "f2"}}, summary.Periods)
}

func TestRecorderWritesEachReportAndRepeatsLastOne(t *testing.T) {
	const reportCount = int(45 * time.Minute / signaling.ImpairedQualityReportInterval)
	for _, lossPermille := range []uint32{0, 100} {
		var written []eventdb.QualityRow
		recorder := NewRecorder(func(_ context.Context, rows []eventdb.QualityRow) ([]int, error) {
			written = append(written, rows...)
			return nil, nil
		})
		for elapsed := flushInterval; elapsed < time.Hour; elapsed += flushInterval {
			if elapsed%signaling.ImpairedQualityReportInterval == 0 && elapsed <= 45*time.Minute {
				recorder.RecordReport(startTime.Add(elapsed), eventdb.QualityKey{}, "f1", newReport(metrics{DurationMs: 20_000, DownlinkLossPermille: lossPermille}))
			}
			require.NoError(t, recorder.flushEntries(t.Context(), startTime.Add(elapsed)))
			if elapsed < 45*time.Minute+idleTimeout {
				require.Len(t, written, min(reportCount, int(elapsed/signaling.ImpairedQualityReportInterval)))
			}
		}
		require.Len(t, written, reportCount+1)
		require.Empty(t, recorder.entries)
		last := written[len(written)-1]
		summary, err := decodeSummary(last.SummaryJSON, last.CreatedUnixMs)
		require.NoError(t, err)
		require.Equal(t, []Period{{startTime.UnixMilli(), metrics{DurationMs: 45 * 60_000, DownlinkLossPermille: lossPermille}, "f1"}}, summary.Periods)
	}
}

func TestRecorderKeepsSummaryUntilDatabaseHasItsSession(t *testing.T) {
	errDown := errors.New("the database is down")
	postponedIndexes, writeErr := []int{0}, errDown
	recorder := NewRecorder(func(context.Context, []eventdb.QualityRow) ([]int, error) { return postponedIndexes, writeErr })
	for range 2 * maxEventCount {
		recorder.RecordEvent(startTime, eventdb.QualityKey{}, KindFailover, "f1")
	}
	recorded := recorder.entries[eventdb.QualityKey{}]
	require.Len(t, recorded.summary.Events, maxEventCount)
	endTime := startTime.Add(24 * time.Hour)
	for _, flushTime := range []time.Time{startTime, startTime.Add(idleTimeout), endTime, endTime} {
		require.ErrorIs(t, recorder.flushEntries(t.Context(), flushTime), errDown)
	}
	writeErr = nil
	for range maxPostponementCount {
		require.NoError(t, recorder.flushEntries(t.Context(), endTime))
		require.Zero(t, recorded.writtenVersion)
	}
	for _, elapsed := range []time.Duration{0, idleTimeout, idleTimeout} {
		require.NoError(t, recorder.flushEntries(t.Context(), endTime.Add(elapsed)))
	}
	require.Empty(t, recorder.entries)
}

// A crash discards the Recorder without its final flush, and the restarted gateway creates a new one.
func TestReportDuringDatabaseOutageSurvivesGatewayCrash(t *testing.T) {
	knownbug.ExpectFailure(t, "quality-summaries-lost", "the database lacks the report", func(t *testing.T) {
		writeErr := errors.New("the database is down")
		var writtenRows []eventdb.QualityRow
		writeRows := func(_ context.Context, rows []eventdb.QualityRow) ([]int, error) {
			if writeErr == nil {
				writtenRows = append(writtenRows, rows...)
			}
			return nil, writeErr
		}
		recorder := NewRecorder(writeRows)
		recorder.RecordReport(startTime, eventdb.QualityKey{}, "f1", newReport(metrics{DurationMs: 20_000}))
		require.ErrorIs(t, recorder.flushEntries(t.Context(), startTime.Add(flushInterval)), writeErr)
		recorder, writeErr = NewRecorder(writeRows), nil
		require.NoError(t, recorder.flushEntries(t.Context(), startTime.Add(2*flushInterval)))
		require.Len(t, writtenRows, 1, "the database lacks the report")
	})
}

func TestRecorderRepeatsWrittenSummariesAtTheNextFlushAfterFailover(t *testing.T) {
	var serverID string
	var writtenServerIDs []string
	recorder := NewRecorder(func(context.Context, []eventdb.QualityRow) ([]int, error) {
		writtenServerIDs = append(writtenServerIDs, serverID)
		return nil, nil
	})
	recorder.ReadServerID = func(context.Context) (string, error) { return serverID, nil }
	recorder.RecordEvent(startTime, eventdb.QualityKey{}, KindFailover, "f1")
	for _, serverID = range []string{"primary", "primary", "standby", "standby"} {
		require.NoError(t, recorder.flushEntries(t.Context(), startTime))
	}
	require.Equal(t, []string{"primary", "standby"}, writtenServerIDs)
}

// recordLesson records 45 minutes. Each layer changes about 5 times, and a fifth of the sessions are impaired for a tenth of the time.
func recordLesson(recorder *Recorder, random *rand.Rand, key eventdb.QualityKey) {
	height, isImpaired := uint32(720), random.IntN(5) == 0
	for elapsed := 20 * time.Second; elapsed <= 45*time.Minute; elapsed += 20 * time.Second {
		if random.IntN(27) == 0 {
			height = 1080 - height
		}
		reported := metrics{DurationMs: 20_000, RoundTripMs: 20 + random.Uint32N(60), WatchedIndex: 1, ReceivedHeight: height, SentHeight: 180, DownlinkLossPermille: random.Uint32N(5)}
		if isImpaired && random.IntN(10) == 0 {
			reported.DownlinkLossPermille, reported.FreezeMs, reported.FreezeCount = 30+random.Uint32N(100), random.Uint32N(3000), 2
		}
		recorder.RecordReport(startTime.Add(elapsed), key, "north-forwarder-12", newReport(reported))
	}
}

// BenchmarkSummaries measures the size of 100,000 generated summaries in PostgreSQL, their write, and a lesson's report.
//
//	go test ./internal/quality -run '^$' -bench Summaries -benchtime 20x
func BenchmarkSummaries(b *testing.B) {
	const sessionCount = 100_000
	for _, classSize := range []int{25, signaling.MaxMeetingSize} {
		b.Run(fmt.Sprint(classSize), func(b *testing.B) {
			opened := databasetest.Open(b, databasetest.StartPostgreSQL(b).GetCluster())
			tables, random := eventdb.New(opened), rand.New(rand.NewPCG(1, 2))
			recorder := NewRecorder(tables.WriteQuality)
			var key eventdb.QualityKey
			var sessions [][]any
			for index := range sessionCount {
				key = eventdb.QualityKey{MeetingID: fmt.Sprint("north.math-", index/classSize), LessonID: int64(index/classSize + 1), MemberIndex: uint32(index%classSize + 1), ParticipantID: fmt.Sprint("student-", index)}
				sessions = append(sessions, []any{key.LessonID, int64(0), int64(0), "", key.MeetingID, key.ParticipantID, "A Student", "student"})
				recordLesson(recorder, random, key)
			}
			require.NoError(b, opened.RunTransaction(b.Context(), func(transaction *database.Transaction) error {
				return transaction.InsertRows(b.Context(), "open_sessions", "lesson_id, joined_ms, roster_version, outbox_id, meeting_id, participant_id, name, role", sessions)
			}))
			writeTime := time.Now()
			require.NoError(b, recorder.flushEntries(b.Context(), startTime.Add(45*time.Minute)))
			writeDuration := time.Since(writeTime)
			for b.Loop() {
				rows, err := tables.ListQuality(b.Context(), &eventdb.Lesson{LessonPosition: eventdb.LessonPosition{MeetingID: key.MeetingID, LessonID: key.LessonID}}, sessionCount)
				require.NoError(b, err)
				report, err := BuildReport(rows, "")
				require.NoError(b, err)
				require.Equal(b, classSize, report.SessionCount)
			}
			tableBytes, err := database.QueryValue[float64](b.Context(), opened, "SELECT pg_total_relation_size('quality_summaries')")
			require.NoError(b, err)
			b.ReportMetric(tableBytes/sessionCount, "B/session")
			b.ReportMetric(sessionCount/writeDuration.Seconds(), "writes/s")
		})
	}
}
