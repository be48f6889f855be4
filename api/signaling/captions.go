package signaling

const (
	// MaxCaptionBytes limits the text of one caption. A longer transcription is truncated.
	MaxCaptionBytes = 1000
	// MaxCaptionAudioBytes fits MaxCaptionDurationMs of Opus at 32 kbps, and in base64 one client message.
	MaxCaptionAudioBytes = 128 << 10
	// MaxCaptionDurationMs limits Caption.DurationMs.
	MaxCaptionDurationMs = 30_000

	// CodeTranscriptionFailed refuses a Caption with Audio that the speech-to-text server did not transcribe.
	CodeTranscriptionFailed ErrorCode = "transcription_failed"
)

const (
	// ActionAllowCaptions sets Member.Captioner for Moderate.ParticipantID, until ActionRevokeCaptions or the end of the lesson.
	ActionAllowCaptions  Action = "allow_captions"
	ActionRevokeCaptions Action = "revoke_captions"
	// ActionEnableAutomaticCaptions sets Settings.AutomaticCaptions. It needs Joined.CanTranscribe.
	ActionEnableAutomaticCaptions  Action = "enable_automatic_captions"
	ActionDisableAutomaticCaptions Action = "disable_automatic_captions"
)

// Caption shows speech as text to the members who have been in the sender's room since its start. It has Text or Audio.
// A session sends the next one after the answer to the previous one.
type Caption struct {
	// Text needs a teacher or Member.Captioner.
	Text string `json:"text,omitempty"`
	// SpeakerID is the member of the same room whose speech Text is. The default is the sender.
	SpeakerID string `json:"speaker_id,omitempty"`
	// Audio is a file with one utterance of the sender, who must be permitted to speak. It needs
	// Settings.AutomaticCaptions, and is never stored. If it has no speech, no caption follows the acknowledgement.
	Audio []byte `json:"audio,omitempty"`
	// AudioFormat is webm, ogg, mp4 or wav.
	AudioFormat string `json:"audio_format,omitempty"`
	// Room, if set, refuses the caption unless the sender is still in that room. For the HTTP API it selects the room.
	Room *uint8 `json:"room,omitempty"`
	// StartUnixMs is the start of the speech on the clock of ServerMessage.UnixMs. The default is DurationMs before the commit.
	StartUnixMs int64 `json:"start_unix_ms,omitempty"`
	DurationMs  int64 `json:"duration_ms,omitempty"`
	// RosterVersion is the version that the client had at the start of the speech. Audio is refused if a teacher has muted the
	// sender since that version, or without it since the session's last applied Join, Change or Moderate.
	RosterVersion uint64 `json:"roster_version,omitempty"`
	// EndRosterVersion is the version that the client had at the end of the speech. A recording omits the caption unless it ran in both versions.
	EndRosterVersion uint64 `json:"end_roster_version,omitempty"`
}

// CaptionMessage is a stored Caption.
type CaptionMessage struct {
	// ID is unique within the lesson. A resume can deliver it again.
	ID string `json:"id"`
	// SpeakerID and Name are empty if the HTTP API has named no speaker.
	SpeakerID   string `json:"speaker_id,omitempty"`
	Name        string `json:"name,omitempty"`
	Text        string `json:"text"`
	Automatic   bool   `json:"automatic,omitempty"`
	Room        uint8  `json:"room,omitempty"`
	StartUnixMs int64  `json:"start_unix_ms"`
	DurationMs  int64  `json:"duration_ms,omitempty"`
}
