package hugepages

import (
	"bytes"
	"os"
	"os/exec"
	"runtime"
	"runtime/metrics"
	"testing"
	"time"
	"unsafe"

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

// It follows TestAdviceDoesNotTouchTheMemory, which reads the peak resident size of the process.
func TestAllocationsWithinTheReservationCauseNoPageFaults(t *testing.T) {
	const reservedBytes, usedBytes = 64 << 20, 16 << 20
	ReserveHeap(reservedBytes)
	// This lets the runtime release memory, if it would.
	time.Sleep(time.Second)
	var before, after unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &before))
	used := make([]byte, usedBytes)
	residency := make([]byte, usedBytes/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&used[0])), usedBytes, uintptr(unsafe.Pointer(&residency[0])))
	require.Zero(t, errno)
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &after))
	require.Less(t, bytes.Count(residency, []byte{0})+int(after.Minflt-before.Minflt), len(residency)/4)

	runtime.GC()
	require.Eventually(t, func() bool {
		goal := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
		metrics.Read(goal)
		return goal[0].Value.Uint64() >= reservedBytes*9/10 && goal[0].Value.Uint64() <= reservedBytes*2
	}, time.Minute, 10*time.Millisecond)
	runtime.KeepAlive(used)
}

// The limit stands for a machine with less memory than the advice. It applies to a child process.
func TestAdviceBeyondMemoryLimitDoesNotEndProcess(t *testing.T) {
	const childVariable, limitBytes = "GALEMEET_TEST_DATA_LIMIT", 2 << 30
	if os.Getenv(childVariable) != "" {
		require.NoError(t, unix.Setrlimit(unix.RLIMIT_DATA, &unix.Rlimit{Cur: limitBytes, Max: limitBytes}))
		require.False(t, AdviseHeap(2*limitBytes))
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	output, err := child.CombinedOutput()
	require.NoError(t, err, "%s", output)
}
