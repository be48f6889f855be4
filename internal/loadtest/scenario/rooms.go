package scenario

import (
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

const (
	// hostTurnDuration is how long the host speaks before it opens the rooms, and after it has closed them.
	hostTurnDuration = 3 * time.Second
	// RoomAudioDeadline is the time from the host's request within which everybody hears their new room.
	RoomAudioDeadline = time.Second
)

// roomDistributions are the metrics of EventOpenRooms.
var roomDistributions = []string{"room_to_first_audio", "room_to_first_frame"}

// Breakout is the period in which all members but the host are in RoomCount breakout rooms. The first member of each room
// speaks there, with its camera on. The zero value has no rooms.
type Breakout struct {
	Interval
	RoomCount int
}

// ChangesRoomsAt reports whether the rooms open or close at a time.
func (b Breakout) ChangesRoomsAt(at time.Duration) bool {
	return b.RoomCount > 0 && (at == b.Start || at == b.End)
}

// planBreakout returns the host's turn around the breakout. The host is in one session for all of that turn.
func planBreakout(meeting *Meeting, interval Interval, roomSize int) []promotion {
	host := meeting.Members[0].FindSession(interval.Start - hostTurnDuration)
	if host == nil || len(meeting.Members) == 1 || host.End-hostTurnDuration <= interval.Start {
		return nil
	}
	interval.End = min(interval.End, host.End-hostTurnDuration)
	meeting.Breakout = Breakout{interval, min(max((len(meeting.Members)-1)/roomSize, 1), signaling.MaxRoomCount)}
	for _, speaker := range meeting.Members[1 : 1+meeting.Breakout.RoomCount] {
		speaker.enableCamera(Interval{interval.Start - hostTurnDuration, interval.End + hostTurnDuration})
	}
	return []promotion{{Interval{interval.Start - hostTurnDuration, interval.End + hostTurnDuration}, meeting.Members[0]}}
}

// GetBreakoutRoom returns the participant's room during Meeting.Breakout.
func (p *Participant) GetBreakoutRoom() int {
	if p.IsHost() || p.Meeting.Breakout.RoomCount == 0 {
		return signaling.MainRoom
	}
	return 1 + (p.MemberIndex-1)%p.Meeting.Breakout.RoomCount
}

// GetBreakoutSpeaker returns who speaks in the participant's room during Meeting.Breakout.
func (p *Participant) GetBreakoutSpeaker() *Participant {
	return p.Meeting.Members[p.GetBreakoutRoom()]
}

// GetRoomSpeaker returns the scheduled speaker of the room in which the participant is at a time.
func (p *Participant) GetRoomSpeaker(at time.Duration) *Participant {
	if p.Meeting.Breakout.Contains(at) {
		return p.GetBreakoutSpeaker()
	}
	return p.Meeting.GetSpeaker(at)
}

// SharesRoomWith reports whether both participants are scheduled in one room at a time.
func (p *Participant) SharesRoomWith(other *Participant, at time.Duration) bool {
	return !p.Meeting.Breakout.Contains(at) || p.GetBreakoutRoom() == other.GetBreakoutRoom()
}

// BuildRoomPlan returns the host's parameter of signaling.ActionOpenRooms.
func (m *Meeting) BuildRoomPlan() *signaling.RoomPlan {
	plan := &signaling.RoomPlan{Count: m.Breakout.RoomCount, Groups: make([][]string, m.Breakout.RoomCount)}
	for _, member := range m.Members[1:] {
		index := member.GetBreakoutRoom() - 1
		plan.Groups[index] = append(plan.Groups[index], member.GetIdentity())
	}
	return plan
}

func (v *validator) validateRoomEvent(path string, event *Event) {
	if v.scenario.Churn.ChatMessagesPerMinute > 0 {
		v.fail(path, "open_rooms excludes chat_messages_per_participant_minute, because check 3 expects one chat per meeting")
	}
	for index := range v.scenario.Events {
		other := &v.scenario.Events[index]
		hasCommonGroup := other.Group == event.Group || event.Group == AllGroups || other.Group == AllGroups || other.Group == ""
		if other != event && hasCommonGroup && other.Type != EventEnableCameras && other.Type != EventRepeatKeyframeRequests {
			v.fail(path, "open_rooms excludes another event of type %s in the same group", other.Type)
		}
	}
	for _, group := range v.scenario.MeetingGroups {
		if (event.Group == AllGroups || event.Group == group.Name) && group.Size[2] > signaling.MaxRoomParticipantCount+1 {
			v.fail(path, "group %s has a size of up to %d; the rooms hold %d members besides the host", group.Name, group.Size[2], signaling.MaxRoomParticipantCount)
		}
	}
}
