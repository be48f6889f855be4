package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/auth"
)

func TestPruneAfterDowntimeFailsUntilTheTimeIsConfirmed(t *testing.T) {
	t.Parallel()
	client, caller := startTestClient(t), &auth.Caller{ID: "operator"}
	pastTime := time.UnixMilli(time.Now().UnixMilli())
	require.NoError(t, client.store.ReportClock(t.Context(), "global-1", pastTime.AddDate(0, 0, -3)))
	_, err := client.Prune(t.Context(), caller, 24*time.Hour)
	require.ErrorContains(t, err, "galemeet history confirm-time")
	require.ErrorContains(t, client.ConfirmPastTime(t.Context(), caller, pastTime.Add(time.Hour)), "expected at most this host's")

	results := make(chan error, 1)
	go func() { results <- client.ConfirmPastTime(t.Context(), caller, pastTime) }()
	require.Eventually(t, func() bool {
		storedTime, _, err := client.store.ReadTimeConfirmation(t.Context())
		return err == nil && storedTime.Equal(pastTime)
	}, time.Minute, 10*time.Millisecond)
	require.Empty(t, results, "no controller has reported the time")
	require.NoError(t, client.store.ReportClock(t.Context(), "global-1", pastTime))
	require.NoError(t, <-results)
	_, err = client.Prune(t.Context(), caller, 24*time.Hour)
	require.NoError(t, err)

	audit, err := client.ReadFleetAudit(t.Context(), PageRequest{})
	require.NoError(t, err)
	require.Len(t, audit.Items, 2, "the refused calls have no record")
}

func TestConfirmationAheadOfTheControllersRaisesNoPeakTime(t *testing.T) {
	t.Parallel()
	client, controllerTime := startTestClient(t), time.UnixMilli(time.Now().AddDate(0, 0, -400).UnixMilli())
	require.NoError(t, client.store.ReportClock(t.Context(), "global-1", controllerTime))
	require.ErrorContains(t, client.ConfirmPastTime(t.Context(), &auth.Caller{ID: "operator"}, time.Now()), "fewer than two global controllers")
	peakTime, err := client.store.ReadPeakTime(t.Context())
	require.NoError(t, err)
	require.Equal(t, controllerTime, peakTime)
}
