//go:build unix

package provision

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/clock"
)

func TestCommandRunsOnlyWhileLeadershipIsConfirmed(t *testing.T) {
	const commandDuration, latency = time.Minute, 400 * time.Millisecond
	for confirmationCount, expectedDuration := range map[int]time.Duration{0: 0, 1: heartbeatTimeout - latency, 1000: commandDuration} {
		synctest.Test(t, func(t *testing.T) {
			var duration time.Duration
			err := RunWhileLeading(t.Context(), func(ctx context.Context) error {
				if confirmationCount--; confirmationCount < 0 {
					<-ctx.Done()
				}
				clock.Sleep(ctx, latency)
				return ctx.Err()
			}, func(ctx context.Context) error {
				require.Equal(t, heartbeatTimeout-latency, getHeartbeatTimeout(ctx))
				startTime := time.Now()
				clock.Sleep(ctx, commandDuration)
				duration = time.Since(startTime)
				return ctx.Err()
			})
			require.Equal(t, expectedDuration, duration)
			require.Equal(t, expectedDuration == commandDuration, err == nil)
		})
	}
}

func TestWatchdogEnforcesTheRemainingTimeOfAHeartbeat(t *testing.T) {
	command := exec.CommandContext(t.Context(), "sh", "-c", "touch started; exec sleep 20")
	command.Dir = t.TempDir()
	require.ErrorContains(t, runSupervised(command, time.Minute, func() time.Duration {
		if _, err := os.Stat(filepath.Join(command.Dir, "started")); err != nil {
			return time.Minute
		}
		return 0
	}), "killed")
}
