package engine

func (s *source) markUpdated(completedLayers uint8) {
	s.completedLayers |= completedLayers
	if !s.isUpdated {
		s.isUpdated = true
		s.meeting.loop.updatedSources = append(s.meeting.loop.updatedSources, s)
	}
}

// notifySubscribers schedules the viewers of the sources that have new packets. Unless its service
// is periodic, a viewer is served as soon as a picture of its main tile is complete. Anything
// else waits for that moment, up to the coalescing delay, and shares its messages.
func (l *Loop) notifySubscribers() {
	prefetchSubscribers(l.updatedSources)
	coalescedTime := l.now + l.governor.GetCoalescingDelay()
	for _, source := range l.updatedSources {
		if len(source.subscribers) > 0 {
			l.idleDetector.noteActivity()
		}
		periodicTime := source.meeting.findPeriodicServiceTime()
		for _, slot := range source.subscribers {
			session, serviceTime := slot.session, max(coalescedTime, l.now+slot.session.burstInterval)
			if periodicTime != 0 && session.allowsPeriodicService {
				serviceTime = periodicTime
			} else if slot == session.mainSlot && source.completedLayers>>max(slot.cursor.GetLayer(), 0)&1 != 0 {
				serviceTime = l.now
			}
			session.readySlots |= 1 << slot.index
			l.wheel.scheduleSession(session, serviceTime)
		}
		source.isUpdated, source.completedLayers = false, 0
	}
	clear(l.updatedSources)
	l.updatedSources = l.updatedSources[:0]
}
