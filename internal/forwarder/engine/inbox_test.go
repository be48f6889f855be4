package engine

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

type idleSocket struct{ udp.Socket }

func (idleSocket) Wake() {}

func TestStalledLoopBlocksItsCommands(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop, executedCount := NewLoops(Config{}, []udp.Socket{idleSocket{}})[0], 0
		go func() {
			for range maxInboxTaskCount + 100 {
				loop.WaitForTaskCapacity()
				loop.postTask(func() { executedCount++ })
			}
		}()
		synctest.Wait()
		loop.drainInbox()
		require.Equal(t, maxInboxTaskCount, executedCount)
		synctest.Wait()
		loop.drainInbox()
		require.Equal(t, maxInboxTaskCount+100, executedCount)
	})
}
