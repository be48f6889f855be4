package engine

// maxConfirmingSubscriberCount limits early release to small meetings. In a larger one, a log is a small
// part of the memory per member, and some viewer has nearly always had a recent loss.
const maxConfirmingSubscriberCount = 4

// confirmDelivery lets a camera's log release the packets that all its viewers have received (journal/log-retention.md).
// A relay link has no acknowledgements, so a log that serves one keeps its full retention.
func (s *source) confirmDelivery() {
	if s.audio || s.isScreen || s.onlyLog == nil || len(s.subscribers) == 0 || len(s.subscribers) > maxConfirmingSubscriberCount || len(s.streams[0].links) > 0 {
		return
	}
	now, endSequence := s.meeting.loop.now, s.onlyLog.GetNextSequence()
	for _, slot := range s.subscribers {
		repair := &slot.session.repair
		if !repair.hasFeedback {
			return
		}
		if endSequence = min(endSequence, slot.cursor.FindUnconfirmedSequence(now, s.onlyLog, repair.nextReportedSequence, repair.lossTime)); endSequence == 0 {
			return
		}
	}
	s.onlyLog.ConfirmPackets(endSequence)
}
