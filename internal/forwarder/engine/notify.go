package engine

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/media/packetlog"
)

func (s *source) markUpdated(completedLayers uint8) {
	s.completedLayers |= completedLayers
	if !s.isUpdated {
		s.isUpdated = true
		s.meeting.loop.updatedSources = append(s.meeting.loop.updatedSources, s)
	}
}

// notifySubscribers schedules the viewers of the sources that have new packets. A viewer is served when
// a picture of its main tile is complete, on a busy loop only for every second or third one. Anything else
// waits for that moment, up to the coalescing delay and the viewer's deferral, and shares its messages.
func (l *Loop) notifySubscribers() {
	prefetchSubscribers(l.updatedSources)
	coalescedTime := l.now + l.governor.GetCoalescingDelay()
	for _, source := range l.updatedSources {
		if len(source.subscribers) > 0 {
			l.idleDetector.noteActivity()
		}
		for _, slot := range source.subscribers {
			slot.session.readySlots |= 1 << slot.index
			l.wheel.scheduleSession(slot.session, slot.computeServiceTime(l.now, coalescedTime))
		}
		source.isUpdated, source.completedLayers, source.hasRepair = false, 0, false
	}
	clear(l.updatedSources)
	l.updatedSources = l.updatedSources[:0]
}

// computeServiceTime returns when the new packets of the slot's source must be sent. The first packets
// of a slot are not deferred, and neither are those that have waited for a repair.
func (s *slot) computeServiceTime(now, coalescedTime time.Duration) time.Duration {
	session, source, layer := s.session, s.source, s.cursor.GetLayer()
	isUrgent := layer == packetlog.NoLayer && s.cursor.GetTargetLayer() != packetlog.NoLayer || source.hasRepair
	hasMainPicture := s == session.mainSlot && source.completedLayers>>max(layer, 0)&1 != 0
	switch {
	case isUrgent && (source.audio || hasMainPicture), hasMainPicture && session.batching.endsDeferral(now):
		return now
	case !isUrgent:
		coalescedTime += session.batching.deferral
	}
	return max(coalescedTime, now+session.burstInterval)
}
