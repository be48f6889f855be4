package roster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/ordered"
)

const (
	// roomTimerActorID is the Event.ActorID of the signaling.ActionCloseRooms that Rooms.EndUnixMs causes.
	roomTimerActorID = "policy/room_timer"
	// maxRoomMoveCount bounds Participant.RoomMoves. A replay omits the chat of breakout rooms from before those moves.
	maxRoomMoveCount = 32
)

var errRoomsClosed = rejectRequest("the breakout rooms are not open")

// RoomMove says that a participant is in Room from Version on. Version is its commit's ExpectedVersion plus 1.
type RoomMove struct {
	Version uint64
	Room    uint8
	// UnixMs is the time of that commit.
	UnixMs int64
}

// GetRooms returns the committed breakout rooms.
func (r *Roster) GetRooms() signaling.Rooms { return r.head.Rooms }

// findRoomAt returns the participant's room in the roster with version.
func (p *Participant) findRoomAt(version uint64) uint8 { return p.findMoveAt(version).Room }

// findMoveAt returns the participant's last move in the roster with version, or the zero one, which leads to the main room.
func (p *Participant) findMoveAt(version uint64) RoomMove {
	for _, move := range slices.Backward(p.RoomMoves) {
		if move.Version <= version {
			return move
		}
	}
	return RoomMove{}
}

func (h *Head) isRoomTimerDue(unixMs int64) bool {
	return h.Rooms.EndUnixMs != 0 && unixMs >= h.Rooms.EndUnixMs
}

// movesEverybody reports whether request may write twice signaling.MaxRoomParticipantCount records.
func (r *Request) movesEverybody() bool {
	return r.Moderate != nil && (r.Moderate.Action == signaling.ActionOpenRooms || r.Moderate.Action == signaling.ActionCloseRooms)
}

func validateRoomParameters(moderate *signaling.Moderate) error {
	isOpening, plan := moderate.Action == signaling.ActionOpenRooms, moderate.Rooms
	switch {
	case isOpening != (plan != nil):
		return errors.New("action open_rooms requires rooms, and no other action takes it")
	case moderate.Room != 0 && moderate.Action != signaling.ActionMoveToRoom:
		return fmt.Errorf("action %q takes no room", moderate.Action)
	case moderate.DurationSeconds != 0 && !isOpening && moderate.Action != signaling.ActionSetRoomTimer:
		return fmt.Errorf("action %q takes no duration_s", moderate.Action)
	case moderate.DurationSeconds < 0 || moderate.DurationSeconds > signaling.MaxRoomDurationSeconds:
		return fmt.Errorf("duration_s is %d; expected 0 to %d", moderate.DurationSeconds, signaling.MaxRoomDurationSeconds)
	case !isOpening:
		return nil
	case plan.Count < 1 || plan.Count > signaling.MaxRoomCount:
		return fmt.Errorf("rooms.count is %d; expected 1 to %d", plan.Count, signaling.MaxRoomCount)
	case len(plan.Groups) > plan.Count:
		return fmt.Errorf("rooms.groups has %d entries; rooms.count is %d", len(plan.Groups), plan.Count)
	}
	IsListed := map[string]bool{}
	for _, participantID := range slices.Concat(plan.Groups...) {
		if IsListed[participantID] {
			return fmt.Errorf("rooms.groups has the participant ID %.40q twice", participantID)
		}
		IsListed[participantID] = true
	}
	return nil
}

func (d *draft) checkRoomAction(request *Request, target *Participant) *signaling.Error {
	switch moderate := request.Moderate; {
	case moderate.Action == signaling.ActionOpenRooms:
		for _, participantID := range slices.Concat(moderate.Rooms.Groups...) {
			if participantID != request.ParticipantID && request.targetsTeacher(d.findRecord(participantID)) {
				return errTargetIsTeacher
			}
		}
		return checkRoomParticipantCount(len(d.assignRooms(moderate.Rooms)))
	case moderate.Action == signaling.ActionMoveToRoom:
		return d.checkMove(target, moderate.Room)
	case moderate.Action == signaling.ActionSetRoomTimer && d.head.Rooms.Count == 0:
		return errRoomsClosed
	}
	return nil
}

func checkRoomParticipantCount(count int) *signaling.Error {
	if count > signaling.MaxRoomParticipantCount {
		return rejectRequest("the breakout rooms would have %d participants; the limit is %d", count, signaling.MaxRoomParticipantCount)
	}
	return nil
}

// checkMove takes a participant that may be nil.
func (d *draft) checkMove(participant *Participant, room int) *signaling.Error {
	switch {
	case room == signaling.MainRoom:
	case d.head.Rooms.Count == 0:
		return errRoomsClosed
	case room < 0 || room > int(d.head.Rooms.Count):
		return rejectRequest("room is %d; expected 0 to %d", room, d.head.Rooms.Count)
	case participant == nil || participant.Room == signaling.MainRoom:
		return checkRoomParticipantCount(d.roomParticipantCount + 1)
	}
	return nil
}

// checkRoomChange checks signaling.Change.Room, which may be nil.
func (d *draft) checkRoomChange(participant *Participant, room *uint8) *signaling.Error {
	switch {
	case room == nil || *room == participant.Room:
		return nil
	case d.head.Rooms.Count > 0 && !participant.isTeacher() && (!d.head.Rooms.SelfSelect || !participant.isStudentOrViewer()):
		return &signaling.Error{Code: signaling.CodeForbidden, Message: "a teacher assigns the rooms"}
	}
	return d.checkMove(participant, int(*room))
}

// assignRooms returns the breakout room of each participant ID. Its result is constant within a draft.
func (d *draft) assignRooms(plan *signaling.RoomPlan) map[string]uint8 {
	rooms, sizes := map[string]uint8{}, make([]int, plan.Count)
	for index, group := range plan.Groups {
		for _, participantID := range group {
			rooms[participantID] = uint8(index + 1)
		}
		sizes[index] = len(group)
	}
	if !plan.Random {
		return rooms
	}
	students := slices.DeleteFunc(d.listMembers(), func(p *Participant) bool { return p.Role != signaling.RoleStudent || rooms[p.ID] != signaling.MainRoom })
	for _, studentIndex := range rand.New(rand.NewPCG(d.roster.version, uint64(d.unixMs))).Perm(len(students)) {
		index := slices.Index(sizes, slices.Min(sizes))
		rooms[students[studentIndex].ID] = uint8(index + 1)
		sizes[index]++
	}
	return rooms
}

func (d *draft) openRooms(request *Request) {
	plan := request.Moderate.Rooms
	d.moveEverybody(d.assignRooms(plan))
	d.head.Rooms = signaling.Rooms{Count: uint8(plan.Count), SelfSelect: plan.SelfSelect}
	d.setRoomTimer(request)
}

func (d *draft) closeRooms(*Request) {
	d.moveEverybody(nil)
	d.head.Rooms = signaling.Rooms{}
}

func (d *draft) setRoomTimer(request *Request) {
	if d.head.Rooms.EndUnixMs = 0; request.Moderate.DurationSeconds != 0 {
		d.head.Rooms.EndUnixMs = d.unixMs + 1000*int64(request.Moderate.DurationSeconds)
	}
}

// moveEverybody returns the participants that rooms omits to the main room.
func (d *draft) moveEverybody(rooms map[string]uint8) {
	for _, listed := range slices.AppendSeq(slices.Clone(d.edited), d.roster.listRecords()) {
		if d.findRecord(listed.ID).Room != signaling.MainRoom {
			d.moveByAction(d.editRecord(listed.ID), rooms[listed.ID])
		}
	}
	for participantID, room := range ordered.Entries(rooms) {
		d.moveByAction(d.editRecord(participantID), room)
	}
}

// moveByAction mutes an edited participant who returns, because the whole class would hear the rest of a group's conversation.
func (d *draft) moveByAction(participant *Participant, room uint8) {
	if room == signaling.MainRoom && participant.Room != room {
		participant.Microphone, participant.Stops.Microphone = false, d.roster.version+1
	}
	d.moveParticipant(participant, room)
}

// moveParticipant takes an edited participant.
func (d *draft) moveParticipant(participant *Participant, room uint8) {
	if participant.Room == room {
		return
	}
	d.roomParticipantCount += int(min(room, 1)) - int(min(participant.Room, 1))
	version, moves := d.roster.version+1, participant.RoomMoves
	participant.Room, participant.Screen, participant.Stops.Screen = room, false, version
	participant.RoomMoves = append(slices.Clone(moves[max(0, len(moves)-maxRoomMoveCount+1):]), RoomMove{version, room, d.unixMs})
}
