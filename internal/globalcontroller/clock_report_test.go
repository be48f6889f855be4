package globalcontroller

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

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
