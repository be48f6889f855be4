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
