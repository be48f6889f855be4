package diskprobe

import (
	"os/exec"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBlockedOperationCountsInBothBounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		latency, err := timeOperation(func() error {
			time.Sleep(305 * time.Millisecond)
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, Latency{Min: 300 * time.Millisecond, Max: 305 * time.Millisecond}, latency)
	})
}

func TestLowerBoundExcludesTimeWithoutCPU(t *testing.T) {
	latency, err := timeOperation(exec.CommandContext(t.Context(), "sh", "-c", "kill -STOP $PPID; sleep 1; kill -CONT $PPID").Run)
	require.NoError(t, err)
	require.Greater(t, latency.Max-latency.Min, 500*time.Millisecond)
}

func TestProbeReportsFailedWrite(t *testing.T) {
	prober := Prober{Directory: t.TempDir()}
	_, err := prober.MeasureLatency()
	require.NoError(t, err)
	prober.Directory = filepath.Join(prober.Directory, "missing")
	_, err = prober.MeasureLatency()
	require.Error(t, err)
}
