package signaling

const (
	// MainRoom is the Member.Room of everybody who is in no breakout room. Those are numbered from 1.
	MainRoom = 0
	// MaxRoomCount limits Rooms.Count.
	MaxRoomCount = 100
	// MaxRoomParticipantCount is the most participants in all breakout rooms together, so that one commit moves them all.
	MaxRoomParticipantCount = 1000
	// MaxRoomDurationSeconds limits Moderate.DurationSeconds.
	MaxRoomDurationSeconds = 4 * 60 * 60
)

// Actions on the breakout rooms. Each change of a member's room turns its screen off.
// An action that returns a member to MainRoom also turns its microphone off.
const (
	// ActionOpenRooms applies Moderate.Rooms and Moderate.DurationSeconds. It replaces any open rooms.
	ActionOpenRooms Action = "open_rooms"
	// ActionCloseRooms returns everybody to MainRoom.
	ActionCloseRooms Action = "close_rooms"
	// ActionSetRoomTimer closes the rooms after Moderate.DurationSeconds, or with zero never.
	ActionSetRoomTimer Action = "set_room_timer"
	// ActionMoveToRoom moves Moderate.ParticipantID, who may be absent, to Moderate.Room.
	ActionMoveToRoom Action = "move_to_room"
)

// Rooms describes the open breakout rooms. It is zero while they are closed.
type Rooms struct {
	Count uint8 `json:"count"`
	// SelfSelect permits Change.Room for everybody. A teacher may always send it.
	SelfSelect bool `json:"self_select,omitempty"`
	// EndUnixMs is when the rooms close, or zero. See ServerMessage.UnixMs.
	EndUnixMs int64 `json:"end_unix_ms,omitempty"`
}

// RoomPlan is the parameter of ActionOpenRooms. Whoever it does not assign is in MainRoom.
type RoomPlan struct {
	Count int `json:"count"`
	// Groups has the participant IDs of room 1, of room 2 and so on. An absent participant enters that room on joining.
	Groups [][]string `json:"groups,omitempty"`
	// Random puts each other present student into one of the smallest rooms.
	Random     bool `json:"random,omitempty"`
	SelfSelect bool `json:"self_select,omitempty"`
}
