package congestion

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSilentTransportSolicitsFeedbackFasterAfterASharedOverload(t *testing.T) {
	const start = time.Hour
	countProbeBytes := func(isOverloaded bool) (probeBytes int) {
		c := New(start, Config{IsUplink: true})
		c.RecordSentPacket(start, 1000)
		for now := start; now < start+1500*time.Millisecond; now += UpdateInterval {
			c.SetSharedControl(now, SharedControl{IsOverloaded: isOverloaded && now < start+700*time.Millisecond})
			if bytes := c.TakeProbeBytes(now); bytes > 0 {
				probeBytes += bytes
				c.RecordSentPacket(now, bytes)
			}
		}
		return probeBytes
	}
	require.Less(t, countProbeBytes(false), 2*minProbeBytes)
	require.Greater(t, countProbeBytes(true), 8*minProbeBytes)
}
