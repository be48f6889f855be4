package signaling

// MaxChatBytes limits the text of one chat message.
const MaxChatBytes = 1000

// Chat sends a text to the members. The owner gateway keeps it in memory until the lesson ends.
type Chat struct {
	Text string `json:"text"`
}

// ChatMessage is a relayed Chat.
type ChatMessage struct {
	// ID is unique within the lesson. A retry across a change of the owner can deliver it twice.
	ID            string `json:"id"`
	ParticipantID string `json:"participant_id"`
	Name          string `json:"name,omitempty"`
	Text          string `json:"text"`
	// UnixMs is the gateway's time of receipt.
	UnixMs int64 `json:"unix_ms"`
}

// ChatPosition names the last chat message that a client has received.
type ChatPosition struct {
	// Epoch is the owner epoch, and Sequence counts that owner's messages from 1.
	Epoch    uint64 `json:"epoch,omitempty"`
	Sequence uint64 `json:"sequence,omitempty"`
}
