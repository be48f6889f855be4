package admin

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/auth"
)

func TestImportWaitsForOneRequestOfAnotherCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slot, startTime := newImportSlot(), time.Now()
		var imports sync.WaitGroup
		defer imports.Wait()
		for range 100 {
			imports.Go(func() {
				if releaseSlot, err := slot.acquireSlot(t.Context(), &auth.Caller{ID: "north"}); err == nil {
					time.Sleep(time.Second)
					releaseSlot()
				}
			})
		}
		synctest.Wait()
		releaseSlot, err := slot.acquireSlot(t.Context(), &auth.Caller{ID: "south"})
		require.NoError(t, err)
		releaseSlot()
		require.Equal(t, time.Second, time.Since(startTime))
	})
}
