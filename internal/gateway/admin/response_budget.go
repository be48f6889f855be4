package admin

import (
	"io"
	"net/http"
	"slices"
	"sync"
	"time"
)

// ResponseTimeout lets a slow link download the largest export.
const ResponseTimeout = time.Minute

const (
	// maxUnreadListBytes bounds the encoded large lists that wait for their readers. Each list slot can exceed it by one response.
	maxUnreadListBytes = 512 << 20
	// freeBytesPerCallerByte lets a caller start a list while it holds less than a fifth of what the others leave.
	freeBytesPerCallerByte = 4
	// maxReaderLag is how far a reader may fall behind the rate that completes its list within ResponseTimeout, while
	// another caller needs its bytes. It is below CallTimeout, so that caller is served.
	maxReaderLag = 3 * time.Second
	// responseChunkBytes is the resolution of a reader's progress.
	responseChunkBytes = 16 << 10
)

// listTransfer is a large list that is being written. responseBudget.mutex guards dueTime.
type listTransfer struct {
	controller *http.ResponseController
	byteCount  int
	// dueTime is when the reader is maxReaderLag behind, unless it makes progress.
	dueTime time.Time
}

// responseBudget counts the bytes of the large lists that are being written. It is safe for concurrent use.
type responseBudget struct {
	mutex       sync.Mutex
	totalBytes  int
	callerBytes map[string]int
	transfers   []*listTransfer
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

// abortLaggingTransfer ends the largest list whose reader lags, unless the caller's own lists may be what blocks it.
// That list stays the largest until its bytes are released, so a repeated call ends no further one.
func (b *responseBudget) abortLaggingTransfer(callerKey string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.callerBytes[callerKey] > 0 {
		return
	}
	var largest *listTransfer
	for _, transfer := range b.transfers {
		if time.Now().After(transfer.dueTime) && (largest == nil || transfer.byteCount > largest.byteCount) {
			largest = transfer
		}
	}
	if largest != nil {
		// A failure means that the connection has ended already.
		_ = largest.controller.SetWriteDeadline(time.Now())
	}
}

// addTransfer returns the function that removes transfer. That must precede the end of its handler, after which the connection serves other requests.
func (b *responseBudget) addTransfer(transfer *listTransfer) (removeTransfer func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.transfers = append(b.transfers, transfer)
	return func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.transfers = slices.DeleteFunc(b.transfers, func(other *listTransfer) bool { return other == transfer })
	}
}

// recordProgress credits byteCount with its part of ResponseTimeout. A fast start, such as into the socket's buffer, earns no later pause.
func (b *responseBudget) recordProgress(transfer *listTransfer, byteCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	credit := ResponseTimeout * time.Duration(byteCount) / time.Duration(transfer.byteCount)
	transfer.dueTime = time.Now().Add(min(time.Until(transfer.dueTime)+credit, maxReaderLag))
}

// WriteContent follows BeginResponse. It writes content to body, which is writer or a compressor for it. r may be nil.
// A failure means that the caller has gone or was too slow. Its connection then ends without the end of the body.
func (r *Request) WriteContent(writer http.ResponseWriter, body io.Writer, content []byte) {
	if r == nil || r.responses == nil {
		_, _ = body.Write(content)
		return
	}
	transfer := &listTransfer{controller: http.NewResponseController(writer), byteCount: len(content), dueTime: time.Now().Add(maxReaderLag)}
	r.releaseFuncs = append(r.releaseFuncs, r.responses.addTransfer(transfer))
	for chunk := range slices.Chunk(content, responseChunkBytes) {
		if _, err := body.Write(chunk); err != nil {
			return
		}
		r.responses.recordProgress(transfer, len(chunk))
	}
}
