package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRefusalsDeferExpiryForABoundedTime(t *testing.T) {
	var period refusalPeriod
	for now := time.Hour; now < 2*time.Hour; now += time.Second {
		period.recordRefusal(now)
		require.Equal(t, min(now, time.Hour+maxExpiryDeferral), period.getAvailableSince())
	}
	period.recordRefusal(3 * time.Hour)
	require.Equal(t, 3*time.Hour, period.getAvailableSince())
}

func TestPeriodicRefusalsLetDisconnectedMembersExpire(t *testing.T) {
	const memberTimeout, disconnectionTime = 15 * time.Second, time.Hour
	for interval := time.Second; interval <= time.Minute; interval += time.Second {
		period := refusalPeriod{memberTimeout: memberTimeout}
		for now := disconnectionTime; now-max(disconnectionTime, period.getAvailableSince()) <= memberTimeout; now += time.Second {
			require.LessOrEqual(t, now-disconnectionTime, maxExpiryDeferral+memberTimeout, "one refusal every %v", interval)
			if (now-disconnectionTime)%interval == 0 {
				period.recordRefusal(now)
			}
		}
	}
}
