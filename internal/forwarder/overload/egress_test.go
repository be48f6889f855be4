package overload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEgressStaysBelowTheLimitInEverySecond(t *testing.T) {
	const limitKbps, batchBytes = 100_000, 96 << 10
	limiter := NewEgressLimiter(limitKbps)
	now, sentBytes := time.Hour, 0
	limiter.GetUtilization(now)
	for ; now < time.Hour+time.Second; sentBytes += batchBytes {
		now = max(now, limiter.ChargeBytes(now, batchBytes))
	}
	require.InDelta(t, 0.98, float64(sentBytes*8)/(limitKbps*1000), 0.02)
	require.Greater(t, limiter.GetUtilization(now), raiseEgress)
}
