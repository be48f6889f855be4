package engine

import (
	"unsafe"

	"github.com/galewood-learning/galemeet/internal/media/packetlog"
	"github.com/galewood-learning/galemeet/internal/prefetch"
)

// The kernel's work evicts a session's state from the cache between two uses, so each service or datagram would
// wait for memory some 40 times. These functions overlap those waits. Each stage reads only what the previous
// one has loaded. A nil check is such a read, so the address of a field waits for its struct's first line.

const (
	// hotSessionBytes covers the fields that every service reads.
	hotSessionBytes = unsafe.Offsetof(session{}.connection)
	hotSlotBytes    = unsafe.Offsetof(slot{}.cursor) + packetlog.HotCursorBytes
	hotSourceBytes  = unsafe.Offsetof(source{}.meeting)
	// maxPrefetchedTickCount bounds the search for the next due sessions.
	maxPrefetchedTickCount = 4
	// recorderHeaderBytes covers a twcc.Recorder up to its arrival times.
	recorderHeaderBytes = 16
	hotPublishingBytes  = unsafe.Offsetof(publishing{}.recorder) + recorderHeaderBytes
)

// prefetchNextSessions advances the next four due sessions by one stage each.
func (w *timerWheel) prefetchNextSessions(nowTick int64) {
	stage, entries := len(prefetchStages)-1, w.buckets[w.tick%wheelLength][w.readCount:]
	for tick := w.tick; tick <= min(nowTick, w.tick+maxPrefetchedTickCount); tick++ {
		for _, s := range entries {
			// The first stage loads serviceTick.
			if stage == 0 {
				prefetchStages[0](s)
				return
			}
			if s.serviceTick == tick {
				s.advancePrefetch(stage)
				stage--
			}
		}
		entries = w.buckets[(tick+1)%wheelLength]
	}
}

// advancePrefetch runs the stages up to lastStage that have not run since the session's last service.
func (s *session) advancePrefetch(lastStage int) {
	for ; int(s.prefetchStage) < lastStage; s.prefetchStage++ {
		prefetchStages[s.prefetchStage+1](s)
	}
}

// finishPrefetch precedes a service. The first session of a round has had no stage, and still overlaps the waits within each.
func (s *session) finishPrefetch() {
	if s.prefetchStage == 0 {
		prefetchStages[0](s)
	}
	s.advancePrefetch(len(prefetchStages) - 1)
	s.prefetchStage = 0
}

var prefetchStages = [...]func(*session){
	func(s *session) { prefetch.LoadValue(s, hotSessionBytes) },
	func(s *session) {
		s.prefetchBandwidth()
		prefetch.LoadSlice(s.viewing.tileSlots)
		prefetch.LoadValue(s.meeting, unsafe.Offsetof(meeting{}.state))
		for slot := range s.listBoundSlots {
			prefetch.LoadValue(slot, hotSlotBytes)
		}
		if s.feedbackTime != 0 {
			prefetch.LoadValue(s.publishing, hotPublishingBytes)
		}
	},
	func(s *session) {
		s.contexts.send.PrefetchRTPKey()
		s.bandwidth.controller.PrefetchSendHistory()
		for slot := range s.listBoundSlots {
			prefetch.LoadValue(slot.source, hotSourceBytes)
			slot.cursor.PrefetchLog()
		}
	},
	func(s *session) {
		for slot := range s.listBoundSlots {
			slot.cursor.PrefetchBacklog()
		}
		if s.feedbackTime != 0 {
			s.contexts.send.PrefetchRTCPKey()
			s.publishing.recorder.PrefetchNextEntry()
		}
	},
}

func (s *session) prefetchBandwidth() {
	prefetch.LoadValue(&s.bandwidth, unsafe.Offsetof(s.bandwidth.controller))
	s.bandwidth.controller.PrefetchState()
}

// prefetchSubscribers loads what notifySubscribers reads.
func prefetchSubscribers(sources []*source) {
	const slotBytes, sessionBytes = 96, unsafe.Offsetof(session{}.sendQueue) + unsafe.Offsetof(sendQueue{}.slots)
	for _, source := range sources {
		prefetch.LoadSlice(source.subscribers)
	}
	for _, source := range sources {
		for _, slot := range source.subscribers {
			prefetch.LoadValue(slot, slotBytes)
		}
	}
	for _, source := range sources {
		for _, slot := range source.subscribers {
			prefetch.LoadValue(slot.session, sessionBytes)
		}
	}
}
