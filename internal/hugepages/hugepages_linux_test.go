package hugepages

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAdviceDoesNotTouchTheMemory(t *testing.T) {
	const adviceBytes, usedBytes = 512 << 20, 8 << 20
	// The runtime clears a whole allocation that starts in pages that were used before.
	runtime.KeepAlive(make([]byte, usedBytes))
	runtime.GC()
	AdviseHeap(adviceBytes)
	var usage unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	require.Less(t, int(usage.Maxrss)<<10, adviceBytes*3/4)
}
