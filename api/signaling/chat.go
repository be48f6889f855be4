package signaling

// MaxChatBytes limits the text of one chat message.
const MaxChatBytes = 1000

// Chat sends a text to the members. The store keeps it until the lesson ends.
type Chat struct {
	Text string `json:"text"`
}

// ChatMessage is a relayed Chat.
type ChatMessage struct {
	// ID is unique within the lesson. A replay after a restore of the store can deliver it twice.
	ID            string `json:"id"`
	ParticipantID string `json:"participant_id"`
	Name          string `json:"name,omitempty"`
	Text          string `json:"text"`
	// UnixMs is the gateway's time of receipt.
	UnixMs int64 `json:"unix_ms"`
}

// ChatPosition names the last chat message that a client has received.
type ChatPosition struct {
	// Version is the roster version that stored the message.
	Version uint64 `json:"version,omitempty"`
}
