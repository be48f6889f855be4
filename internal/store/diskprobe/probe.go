// Package diskprobe measures the disks of the store's members, and decides when the
// leader's is slow enough for a transfer of the leadership (journal/slow-disks.md).
package diskprobe

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"github.com/galewood-learning/galemeet/internal/clock"
)

const (
	fileName = "disk-probe"
	// tickInterval is the resolution of Latency.Min.
	tickInterval = 10 * time.Millisecond
)

var errProbeInProgress = errors.New("the previous disk probe has not finished")

// Latency bounds the time that a disk took for a synchronized write. Max includes the time
// for which the process was stopped or waited for a CPU, and Min does not.
type Latency struct{ Min, Max time.Duration }

// Prober measures the disk of Directory. It is safe for concurrent use.
type Prober struct {
	Directory string
	mutex     sync.Mutex
}

// MeasureLatency times one synchronized write. It fails during another call, so that a stalled disk blocks only one thread.
func (p *Prober) MeasureLatency() (Latency, error) {
	if !p.mutex.TryLock() {
		return Latency{}, errProbeInProgress
	}
	defer p.mutex.Unlock()
	return timeOperation(p.writeFile)
}

// writeFile overwrites an allocated block and calls fdatasync, as etcd does for its log.
func (p *Prober) writeFile() error {
	file, err := os.OpenFile(filepath.Join(p.Directory, fileName), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write([]byte{0})
	return errors.Join(err, fileutil.Fdatasync(file), file.Close())
}

// timeOperation counts timer ticks during operation. A scheduling delay of any length adds at most one.
func timeOperation(operation func() error) (latency Latency, err error) {
	ctx, cancel := context.WithCancel(context.Background())
	var counter sync.WaitGroup
	counter.Go(func() {
		for clock.Sleep(ctx, tickInterval) {
			latency.Min += tickInterval
			// A goroutine that returns from a system call waits in the global run queue, which a timer bypasses.
			runtime.Gosched()
		}
	})
	startTime := time.Now()
	err = operation()
	cancel()
	counter.Wait()
	latency.Max = time.Since(startTime)
	return latency, err
}
