package placement

import "time"

// ListMeetings returns the meetings that have a share on the forwarder.
func (w *Forwarder) ListMeetings() []*Meeting {
	meetings := make([]*Meeting, len(w.shares))
	for index, share := range w.shares {
		meetings[index] = share.meeting
	}
	return meetings
}

// AbandonShares allots the load of a meeting's shares elsewhere, as after the loss of their
// forwarders, which must be unavailable. The shares stay, as leaving ones.
func (f *Fleet) AbandonShares(now time.Duration, meeting *Meeting, shares []*Share) {
	f.now, f.failedAt = now, now
	for _, share := range shares {
		if !share.IsLeaving {
			meeting.unservedKbps += max(share.load.Imminent, 1)
			share.markLeaving()
		}
	}
	f.replaceLostShares(meeting)
}
