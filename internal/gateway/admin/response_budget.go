package admin

import "sync"

const (
	// maxUnreadListBytes bounds the encoded large lists that wait for their readers. Each list slot can exceed it by one response.
	maxUnreadListBytes = 512 << 20
	// freeBytesPerCallerByte lets a caller start a list while it holds less than a fifth of what the others leave.
	freeBytesPerCallerByte = 4
)

// responseBudget counts the bytes of the large lists that are being written. It is safe for concurrent use.
type responseBudget struct {
	mutex       sync.Mutex
	totalBytes  int
	callerBytes map[string]int
}

// hasCapacity reports whether the caller may start another large list.
func (b *responseBudget) hasCapacity(callerKey string) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return freeBytesPerCallerByte*b.callerBytes[callerKey] < maxUnreadListBytes-b.totalBytes
}

// addBytes subtracts if byteCount is negative.
func (b *responseBudget) addBytes(callerKey string, byteCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.callerBytes == nil {
		b.callerBytes = map[string]int{}
	}
	b.totalBytes += byteCount
	if b.callerBytes[callerKey] += byteCount; b.callerBytes[callerKey] == 0 {
		delete(b.callerBytes, callerKey)
	}
}
