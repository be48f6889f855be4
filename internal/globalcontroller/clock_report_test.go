package globalcontroller

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/internal/knownbug"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/node/nodetest"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

// startClockReports starts the only controller of a store whose last report is storedTime, after writes.
func startClockReports(t *testing.T, storedTime time.Time, writes ...clientv3.Op) *store.Client {
	member := storetest.StartMember(t)
	require.NoError(t, member.GetClient().Retry(t.Context(), func(ctx context.Context, client *clientv3.Client) error {
		_, err := client.Txn(ctx).Then(writes...).Commit()
		return err
	}))
	require.NoError(t, member.GetClient().ReportClock(t.Context(), "global-1", storedTime))
	self := &replica{member: member, environment: &node.Environment{Identity: node.Identity{Name: "global-1"}, Logger: slog.New(slog.DiscardHandler)}}
	nodetest.StartTask(t, func(ctx context.Context) error {
		if err := self.exchangeClocks(ctx); ctx.Err() == nil {
			return err
		}
		return nil
	})
	return member.GetClient()
}

func TestStartWithClockAheadOfTheStoreConfirmsNoLaterTime(t *testing.T) {
	t.Parallel()
	startTime := time.Now()
	storedTime := startTime.AddDate(0, 0, -400).Truncate(time.Millisecond)
	client := startClockReports(t, storedTime)
	var confirmedTime time.Time
	require.Eventually(t, func() bool {
		confirmedTime, _ = client.ConfirmTime(t.Context(), time.Now())
		return confirmedTime.After(storedTime)
	}, time.Minute, 10*time.Millisecond)
	require.WithinDuration(t, storedTime, confirmedTime, 2*time.Since(startTime)+time.Second)
}

func TestReportCatchesUpWithDowntimeAndReturnsToItsPeak(t *testing.T) {
	peakTime := time.Date(2030, 9, 2, 8, 0, 0, 0, time.UTC)
	limiter := reportLimiter{peakTime: peakTime}
	for _, step := range []struct{ bootTime, wallOffset, expectedOffset time.Duration }{
		{0, time.Hour, 0}, {30 * time.Minute, 90 * time.Minute, time.Hour}, {2 * time.Hour, 3 * time.Hour, 3 * time.Hour},
		// The time since the catch-up has earned no further step.
		{2 * time.Hour, 4 * time.Hour, 3 * time.Hour},
		{2 * time.Hour, -time.Hour, -time.Hour}, {2 * time.Hour, 3 * time.Hour, 3 * time.Hour},
	} {
		require.Equal(t, peakTime.Add(step.expectedOffset), limiter.limitReport(peakTime.Add(step.wallOffset), step.bootTime), step)
	}
	require.Equal(t, peakTime, new(reportLimiter).limitReport(peakTime, time.Hour))
}

func TestStartWithSlowClockKeepsThePeakTime(t *testing.T) {
	t.Parallel()
	storedTime := time.UnixMilli(time.Now().AddDate(0, 0, 400).UnixMilli())
	client := startClockReports(t, storedTime)
	require.Eventually(t, func() bool {
		reportedTime, err := client.ReadReportedTime(t.Context())
		return err == nil && reportedTime.Before(storedTime)
	}, time.Minute, 10*time.Millisecond)
	peakTime, err := client.ReadPeakTime(t.Context())
	require.NoError(t, err)
	require.Equal(t, storedTime, peakTime)
}

func TestStartCorrectsTheTokenCutoffOfARestoreWithFastClock(t *testing.T) {
	t.Parallel()
	startTime := time.Now()
	storedTime := startTime.Add(-time.Hour)
	restored := store.NewTokenCutoff(startTime.Add(time.Hour), storedTime)
	client := startClockReports(t, storedTime, clientv3.OpPut(store.RestoreHoldKey, ""), clientv3.OpPut(store.CorrectedTokenCutoffKey, restored.FormatValue()))
	require.Eventually(t, func() bool {
		entry, readErr := client.ReadEntry(t.Context(), store.CorrectedTokenCutoffKey)
		corrected, err := store.ParseTokenCutoff(entry.Value)
		return readErr == nil && err == nil && startTime.Unix() <= corrected.Current && corrected.Current <= time.Now().Unix()
	}, time.Minute, 10*time.Millisecond)
}

func waitForReportAfter(t *testing.T, client *store.Client, earlierTime time.Time) (reportedTime time.Time) {
	require.Eventually(t, func() bool {
		reportedTime, _ = client.ReadReportedTime(t.Context())
		return reportedTime.After(earlierTime)
	}, time.Minute, 10*time.Millisecond)
	return reportedTime
}

func TestRunningControllerReportsTheTimeThatAnOperatorConfirms(t *testing.T) {
	t.Parallel()
	storedTime := time.Now().AddDate(0, 0, -3).Truncate(time.Millisecond)
	client := startClockReports(t, storedTime)
	waitForReportAfter(t, client, storedTime)
	pastTime := storedTime.AddDate(0, 0, 1)
	require.NoError(t, client.RecordTimeConfirmation(t.Context(), pastTime))
	// This is the write of another controller with a slow clock.
	require.NoError(t, client.RecordPeakTime(t.Context(), storedTime))
	require.WithinDuration(t, pastTime, waitForReportAfter(t, client, pastTime), 2*time.Minute)
}

func TestControllerIgnoresConfirmationFromBeforeItsStart(t *testing.T) {
	t.Parallel()
	startTime := time.Now()
	storedTime := startTime.AddDate(0, 0, -400).Truncate(time.Millisecond)
	client := startClockReports(t, storedTime, clientv3.OpPut("clock-confirmation", fmt.Sprint(startTime.UnixMilli())))
	reportedTime := waitForReportAfter(t, client, waitForReportAfter(t, client, storedTime))
	require.WithinDuration(t, storedTime, reportedTime, 2*time.Since(startTime)+time.Second)
	pastTime, _, err := client.ReadTimeConfirmation(t.Context())
	require.NoError(t, err)
	require.Equal(t, startTime.UnixMilli(), pastTime.UnixMilli())
}

// simulatedController has the state of exchangeClocks that survives a restart.
type simulatedController struct {
	realTime, reportedTime time.Time
}

func newSimulatedController() *simulatedController {
	stopTime := time.Date(2030, 9, 2, 16, 0, 0, 0, time.UTC)
	return &simulatedController{realTime: stopTime, reportedTime: stopTime}
}

// runAfterDowntime returns by how much the last report precedes the real time. The wall clock is fast by clockOffset.
func (c *simulatedController) runAfterDowntime(downtime, uptime, clockOffset time.Duration) time.Duration {
	limiter := reportLimiter{peakTime: c.reportedTime}
	c.realTime = c.realTime.Add(downtime + uptime)
	c.reportedTime = limiter.limitReport(c.realTime.Add(clockOffset), uptime)
	return c.realTime.Sub(c.reportedTime)
}

func TestRestartsWithFastClockAdvanceReportsOnlyByTheUptime(t *testing.T) {
	const day, uptime = 24 * time.Hour, time.Minute
	for _, offsets := range [][]time.Duration{{0, 0, 3 * day, 3 * day, 3 * day}, {400 * day, 400 * day, 400 * day}, {0, 100 * day, 400 * day, 900 * day}, {5 * day, 0, 0, 0}} {
		for _, downtime := range []time.Duration{0, 16 * time.Hour} {
			controller := newSimulatedController()
			for index, offset := range offsets {
				require.LessOrEqual(t, -controller.runAfterDowntime(downtime, uptime, offset), time.Duration(index+1)*uptime, "offsets %v, downtime %v", offsets, downtime)
			}
		}
	}
}

// Each of the 256 sequences has four starts, each with or without a downtime and the one offset.
func TestOneClockOffsetAtAnyStartsAdvancesReportsOnlyByTheUptime(t *testing.T) {
	const startCount, uptime, downtime = 4, time.Minute, 3 * 24 * time.Hour
	for _, offset := range []time.Duration{2 * time.Hour, 5 * 24 * time.Hour, 400 * 24 * time.Hour} {
		for sequence := range 1 << (2 * startCount) {
			controller := newSimulatedController()
			for index := range startCount {
				bits := sequence >> (2 * index)
				delay := controller.runAfterDowntime(time.Duration(bits&1)*downtime, uptime, time.Duration(bits>>1&1)*offset)
				require.LessOrEqual(t, -delay, time.Duration(index+1)*uptime, "offset %v, sequence %08b", offset, sequence)
			}
		}
	}
}

func TestTwoForwardStepsAdvanceReportsOnlyByTheUptime(t *testing.T) {
	const uptime = time.Minute
	controller := newSimulatedController()
	controller.runAfterDowntime(0, uptime, 5*24*time.Hour)
	delay := controller.runAfterDowntime(0, uptime, 10*24*time.Hour)
	require.LessOrEqual(t, -delay, 2*uptime)
}

func TestClusterThatRunsInSchoolHoursReportsEachDayOnTheNext(t *testing.T) {
	const dayCount, uptime = 30, 8 * time.Hour
	stopTime := time.Date(2030, 9, 2, 16, 0, 0, 0, time.UTC)
	reportedTime := stopTime
	for range dayCount {
		stopTime = stopTime.AddDate(0, 0, 1)
		limiter := reportLimiter{peakTime: reportedTime}
		reportedTime = limiter.limitReport(stopTime, uptime)
	}
	knownbug.ExpectExcess(t, "downtime-delays-expiry", stopTime.Sub(reportedTime), 24*time.Hour, dayCount*(24*time.Hour-2*uptime))
}
