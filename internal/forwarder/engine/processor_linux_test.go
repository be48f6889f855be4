package engine

import (
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProcessorHolderRunsGoroutinesThatHaveNetworkInput(t *testing.T) {
	const datagramCount = 200
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	holder, err := newProcessorHolder()
	require.NoError(t, err)
	defer holder.close()
	connection, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	defer connection.Close()
	var receivedCount atomic.Int64
	go func() {
		for buffer := make([]byte, 1); ; receivedCount.Add(1) {
			if _, _, err := connection.ReadFrom(buffer); err != nil {
				return
			}
		}
	}()

	sleepCount := 0
	for sentCount := int64(1); sentCount <= datagramCount; sentCount++ {
		_, err := connection.WriteTo([]byte{1}, connection.LocalAddr())
		require.NoError(t, err)
		for ; receivedCount.Load() < sentCount; sleepCount++ {
			holder.sleepAndPoll(10 * time.Microsecond)
		}
	}
	// The runtime alone polls the network every 10 ms, which takes over 100 of these sleeps.
	require.Less(t, sleepCount, 20*datagramCount)
}
