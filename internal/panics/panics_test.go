package panics

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

func raisePanic() { panic("injected defect") }

func TestLogAndCountContainedPanic(t *testing.T) {
	var output strings.Builder
	registry := prometheus.NewRegistry()
	handler := newRecordingHandler(slog.New(slog.NewTextHandler(&output, nil)), registry)
	require.True(t, handler.RunTask(func() {}))
	require.False(t, handler.RunTask(raisePanic))
	require.Regexp(t, `injected defect.*raisePanic`, output.String())
	families, err := registry.Gather()
	require.NoError(t, err)
	require.InDelta(t, 1, families[0].GetMetric()[0].GetCounter().GetValue(), 0)
}

func TestPropagatePanicInTests(t *testing.T) {
	handler := NewHandler(slog.New(slog.DiscardHandler), prometheus.NewRegistry())
	require.Panics(t, func() { handler.RunTask(raisePanic) })
}
