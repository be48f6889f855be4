package generator

import (
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
)

// scheduleBreakout makes the host open and close the meeting's breakout rooms.
func (s *session) scheduleBreakout() {
	meeting := s.plan.Participant.Meeting
	if !s.plan.Participant.IsHost() || meeting.Breakout.RoomCount == 0 || !s.plan.Contains(meeting.Breakout.Start) {
		return
	}
	s.scheduleTask(meeting.Breakout.Start, func(now time.Duration) {
		s.engine.Moderate(now, signaling.Moderate{Action: signaling.ActionOpenRooms, Rooms: meeting.BuildRoomPlan()})
	})
	s.scheduleTask(meeting.Breakout.End, func(now time.Duration) {
		s.engine.Moderate(now, signaling.Moderate{Action: signaling.ActionCloseRooms})
	})
}

// observeOwnEntry turns an open microphone on again after the return to the main room.
func (s *session) observeOwnEntry(entry *signaling.Member) {
	if s.ownEntry.Room != entry.Room && !entry.Microphone && s.plan.Participant.HasOpenMicrophone {
		s.scheduleTask(s.now, func(now time.Duration) {
			if !s.isLeaving {
				s.engine.Change(now, signaling.Change{Microphone: new(true)})
			}
		})
	}
	s.ownEntry = *entry
}

// listForbiddenSubscriptions returns a camera of another room for the host, who has no tile during the breakout. Check 13 requires that it never arrives.
func (s *session) listForbiddenSubscriptions(now time.Duration) []client.Subscription {
	meeting := s.plan.Participant.Meeting
	if !s.plan.Participant.IsHost() || !meeting.Breakout.Contains(now) || s.cameras[meeting.Members[1]].session == nil {
		return nil
	}
	return []client.Subscription{{SourceID: s.getCameraSourceID(s.cameras[meeting.Members[1]].session)}}
}
