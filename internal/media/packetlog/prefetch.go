package packetlog

import (
	"unsafe"

	"github.com/galewood-learning/galemeet/internal/prefetch"
)

// HotCursorBytes covers the fields of a Cursor that ReadPacket uses.
const HotCursorBytes = unsafe.Offsetof(Cursor{}.rewriter) + unsafe.Offsetof(rewriter{}.previous)

// maxPrefetchedCount bounds the entries of a backlog that are loaded at once: three pictures.
const maxPrefetchedCount = 18

// PrefetchLog loads what PrefetchBacklog reads into the CPU's cache.
func (c *Cursor) PrefetchLog() { prefetch.LoadValue(c.log, unsafe.Offsetof(Log{}.storage)) }

// PrefetchBacklog loads the log entries and the history that the next calls of ReadPacket use.
func (c *Cursor) PrefetchBacklog() {
	if !c.HasBacklog() {
		return
	}
	count := min(int(c.log.head-c.next), maxPrefetchedCount)
	prefetchRing(c.log.entries, uint64(c.next), count)
	if c.log.audio {
		prefetchRing(c.audioHistory, c.nextIndex-1, 2)
	} else {
		prefetchRing(c.history, c.nextIndex, count)
	}
}

// PrefetchInsertion loads the memory that the next InsertPacket of payloadBytes writes.
func (l *Log) PrefetchInsertion(payloadBytes int) {
	if l.entries == nil {
		return
	}
	storage := &l.storage
	prefetchRing(l.entries, uint64(l.head), 2)
	if payloadBytes <= len(storage.unused) {
		prefetch.LoadSlice(storage.unused[:payloadBytes])
	} else if storage.firstIndex < len(storage.chunks) {
		prefetch.LoadWhole(&storage.chunks[storage.firstIndex])
		prefetch.LoadWhole(&storage.chunks[len(storage.chunks)-1])
	}
}

// prefetchRing loads count elements from index on, up to the end of ring, whose length is a power of two.
func prefetchRing[T any](ring []T, index uint64, count int) {
	following := ring[index&uint64(len(ring)-1):]
	prefetch.LoadSlice(following[:min(count, len(following))])
}
