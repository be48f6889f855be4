package forwarder

import (
	"runtime/metrics"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOverloadDoublesGOGCOnlyOnceAndForAWhile(t *testing.T) {
	readPercent := func() uint64 {
		samples := []metrics.Sample{{Name: "/gc/gogc:percent"}}
		metrics.Read(samples)
		return samples[0].Value.Uint64()
	}
	synctest.Test(t, func(t *testing.T) {
		initialPercent, deferrer := readPercent(), make(collectionDeferrer)
		go deferrer.run(t.Context())
		for range 2 {
			synctest.Wait()
			deferrer.requestDeferral()
		}
		require.Equal(t, 2*initialPercent, readPercent())
		time.Sleep(collectionDeferral + time.Second)
		require.Equal(t, initialPercent, readPercent())
	})
}
