package congestion

import (
	"unsafe"

	"github.com/galewood-learning/galemeet/internal/prefetch"
)

// PrefetchState loads the controller, up to the entries of its send history, into the CPU's cache. It reads no memory.
func (c *Controller) PrefetchState() {
	prefetch.LoadValue(c, unsafe.Offsetof(c.history)+unsafe.Offsetof(c.history.entries))
}

// PrefetchSendHistory loads the entry that the next RecordSentPacket writes.
func (c *Controller) PrefetchSendHistory() { c.history.prefetchEntries(c.history.next) }

// PrefetchFeedbackHistory loads the first entries that the next HandleFeedback reads.
func (c *Controller) PrefetchFeedbackHistory() { c.history.prefetchEntries(c.history.oldest) }

func (h *sendHistory) prefetchEntries(sequence uint16) {
	const entryCount = 12
	following := h.entries[sequence%historyCapacity:]
	prefetch.LoadSlice(following[:min(entryCount, len(following))])
}
