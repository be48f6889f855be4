package fairslots

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCallerWaitsBehindOneRequestOfAnotherCallersBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots, startTime := New(1, 1), time.Now()
		ctx, cancel := context.WithCancel(t.Context())
		for range 100 {
			go func() {
				if releaseSlot, err := slots.AcquireSlot(ctx, "busy"); err == nil {
					time.Sleep(time.Second)
					releaseSlot()
				}
			}()
		}
		synctest.Wait()
		releaseSlot, err := slots.AcquireSlot(ctx, "other")
		require.NoError(t, err)
		require.Equal(t, time.Second, time.Since(startTime))
		cancel()
		synctest.Wait()
		releaseSlot()
		require.Empty(t, slots.callers)
	})
}
