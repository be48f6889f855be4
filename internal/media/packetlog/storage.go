package packetlog

import (
	"slices"
	"sync"
	"time"
)

// chunkBytes is one memory page.
const chunkBytes = 4096

// freeChunks is shared by all logs, so that the memory of a source that drops a layer serves another one.
var freeChunks = sync.Pool{New: func() any { return new([chunkBytes]byte) }}

// payloadStorage holds a log's payloads in the order of their arrival.
type payloadStorage struct {
	// unused is the rest of the newest chunk.
	unused []byte
	// endSequence follows the highest sequence number that was stored.
	endSequence int64
	// confirmedSequence follows the packets that ConfirmPackets has released.
	confirmedSequence int64
	// chunks[firstIndex:] are in use, oldest first.
	chunks     []chunk
	firstIndex int
}

type chunk struct {
	data *[chunkBytes]byte
	// fillTime is when the next chunk was added, and endSequence the storage's value at that time.
	fillTime    time.Duration
	endSequence int64
}

// storePayload returns a copy of the payload of the entry at sequence. It may remove expired entries before that one.
func (l *Log) storePayload(now time.Duration, sequence int64, payload []byte) []byte {
	storage := &l.storage
	if len(payload) > len(storage.unused) {
		if len(storage.chunks) > 0 {
			filled := &storage.chunks[len(storage.chunks)-1]
			filled.fillTime, filled.endSequence = now, storage.endSequence
			l.releaseChunks(now, sequence)
		}
		data := freeChunks.Get().(*[chunkBytes]byte)
		storage.chunks, storage.unused = append(storage.chunks, chunk{data: data}), data[:]
	}
	// For a payload above chunkBytes, append allocates.
	length := min(len(payload), chunkBytes)
	stored := append(storage.unused[:0:length], payload...)
	storage.unused, storage.endSequence = storage.unused[length:], max(storage.endSequence, sequence+1)
	return stored
}

// releaseChunks frees the chunks whose entries have left the ring or are older than
// their retention time. It keeps the entry at keptSequence.
func (l *Log) releaseChunks(now time.Duration, keptSequence int64) {
	storage := &l.storage
	for ; storage.firstIndex < len(storage.chunks); storage.firstIndex++ {
		oldest := &storage.chunks[storage.firstIndex]
		retention := l.getRetentionTime()
		if oldest.endSequence <= storage.confirmedSequence {
			retention = minRetentionTime
		}
		if oldest.endSequence > keptSequence || (oldest.endSequence > l.tail && now-oldest.fillTime < retention) {
			break
		}
		l.tail = max(l.tail, oldest.endSequence)
		freeChunks.Put(oldest.data)
		oldest.data = nil
	}
	if storage.firstIndex > len(storage.chunks)/2 {
		storage.chunks, storage.firstIndex = slices.Delete(storage.chunks, 0, storage.firstIndex), 0
	}
}
