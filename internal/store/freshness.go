package store

import (
	"slices"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/internal/clock"
)

// Freshness measures how recently the copy of one call of FollowWithFreshness was complete. It takes a linearizable read, and
// then the watch's delivery of everything up to that read's version. The zero value has never been complete. It is safe for concurrent use.
type Freshness struct {
	mutex            sync.Mutex
	deliveredVersion uint64
	// pendingReads have higher versions than deliveredVersion.
	pendingReads []timedRead
	// completeTime is a boot time, or zero. The copy has every write that was acknowledged before it.
	completeTime time.Duration
	// advanced, unless nil, is closed when completeTime rises.
	advanced chan struct{}
}

// timedRead is a linearizable read that began at the boot time startTime, and found the store at version.
type timedRead struct {
	startTime time.Duration
	version   uint64
}

// WaitUntilRecent reports whether, within timeout, the copy has every write that was acknowledged more than maxAge ago.
func (f *Freshness) WaitUntilRecent(maxAge, timeout time.Duration) bool {
	var expired <-chan time.Time
	for {
		f.mutex.Lock()
		if f.advanced == nil {
			f.advanced = make(chan struct{})
		}
		completeTime, advanced := f.completeTime, f.advanced
		f.mutex.Unlock()
		if completeTime != 0 && clock.ReadBootTime()-completeTime <= maxAge {
			return true
		}
		if expired == nil {
			expired = time.After(timeout)
		}
		select {
		case <-expired:
			return false
		case <-advanced:
		}
	}
}

// recordSnapshot follows the delivery of the snapshot that read has returned. Its version may be of another store than the earlier ones.
func (f *Freshness) recordSnapshot(read timedRead) {
	f.update(func() { f.deliveredVersion, f.pendingReads = read.version, []timedRead{read} })
}

// recordRead reports whether the watch has yet to reach the version of read.
func (f *Freshness) recordRead(read timedRead) (isPending bool) {
	f.update(func() { f.pendingReads, isPending = append(f.pendingReads, read), read.version > f.deliveredVersion })
	return isPending
}

func (f *Freshness) recordDelivery(version uint64) {
	f.update(func() { f.deliveredVersion = version })
}

// update does nothing if f is nil.
func (f *Freshness) update(modify func()) {
	if f == nil {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	modify()
	previousTime := f.completeTime
	f.pendingReads = slices.DeleteFunc(f.pendingReads, func(read timedRead) bool {
		if read.version <= f.deliveredVersion {
			f.completeTime = max(f.completeTime, read.startTime)
		}
		return read.version <= f.deliveredVersion
	})
	if f.completeTime > previousTime && f.advanced != nil {
		close(f.advanced)
		f.advanced = nil
	}
}
