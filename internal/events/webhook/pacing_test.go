package webhook

import (
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDeliverPeriodChangeBeforeNextOne(t *testing.T) {
	// 180,000 leaves and 180,000 joins.
	const backlogBytes, storeDelay = 360_000 * 300, 10 * time.Millisecond
	for _, receiver := range []struct {
		delay        time.Duration
		failureShare float64
		maxBodyBytes int
	}{
		{500 * time.Millisecond, 0, maxBatchBytes},
		{50 * time.Millisecond, 0.1, maxBatchBytes},
		{50 * time.Millisecond, 0.25, maxBatchBytes},
		{50 * time.Millisecond, 0, 10_000},
	} {
		var slowest time.Duration
		for seed := range uint64(20) {
			random, sender, elapsed := rand.New(rand.NewPCG(seed, 0)), pacer{batchBytes: maxBatchBytes}, time.Duration(0)
			for remainingBytes := backlogBytes; remainingBytes > 0; elapsed += receiver.delay + storeDelay {
				if sender.batchBytes > receiver.maxBodyBytes || random.Float64() < receiver.failureShare {
					pause, _ := sender.recordFailure(io.EOF, sender.batchBytes, 2)
					elapsed += pause
				} else {
					remainingBytes -= sender.batchBytes
					sender.recordSuccess()
				}
			}
			slowest = max(slowest, elapsed)
		}
		t.Logf("%+v: %v", receiver, slowest)
		require.Less(t, slowest, 45*time.Minute, "%+v", receiver)
	}
}
