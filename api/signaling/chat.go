package signaling

// MaxChatBytes limits the text of one chat message.
const MaxChatBytes = 1000

// Chat sends a text to the members of the sender's room. The store keeps it until the lesson ends.
// It is acknowledged after it has been stored and sent.
type Chat struct {
	Text string `json:"text"`
	// To makes the message private, for the member with this participant ID. It or the sender must be a teacher.
	// An empty or null value is refused, so a public message omits the field.
	To string `json:"to,omitempty"`
	// AllRooms sends a teacher's message to everybody.
	AllRooms bool `json:"all_rooms,omitempty"`
	// Room, if set, refuses the message unless the sender is still in that room. For the HTTP API it selects the room.
	Room *uint8 `json:"room,omitempty"`
}

// ChatMessage is a relayed Chat.
type ChatMessage struct {
	// ID is unique within the lesson. A replay after a restore of the store can deliver it twice, and a client drops the repetition.
	// It is MEMBER_INDEX.REQUEST_ID, so a later session can find an unacknowledged Chat in the replay.
	ID            string `json:"id"`
	ParticipantID string `json:"participant_id"`
	Name          string `json:"name,omitempty"`
	Text          string `json:"text"`
	// UnixMs is the gateway's time of receipt.
	UnixMs int64 `json:"unix_ms"`
	// To and ToName describe the recipient of a private message.
	To       string `json:"to,omitempty"`
	ToName   string `json:"to_name,omitempty"`
	AllRooms bool   `json:"all_rooms,omitempty"`
	// Room applies without To and AllRooms. The message is for those who were in that room at its commit.
	Room uint8 `json:"room,omitempty"`
}

// ChatPosition names the last chat message that a client has received.
type ChatPosition struct {
	// Version is the roster version that stored the message.
	Version uint64 `json:"version,omitempty"`
}
