package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestConnectionOutlastsRetransmissionsOfJoinAndAnswer(t *testing.T) {
	const roundTripTime = 470 * time.Millisecond
	const retransmissionTimeout = roundTripTime + 200*time.Millisecond
	h := startMonitoredEngine(t)
	for range 3 {
		h.completeHandshake(roundTripTime, roundTripTime)
	}
	// TCP repeats the join once and a segment of the answer twice, with exponential backoff.
	h.advanceTime(roundTripTime + (1+1+2)*retransmissionTimeout)
	require.Len(t, h.openedURLs, 1)
	h.advanceTime(2 * roundTripTime)
	require.Len(t, h.openedURLs, 2)
}
