// Package signaling defines the JSON messages between a client and a gateway.
// docs/protocol.md describes their order and the media format.
package signaling

import "time"

const (
	// Path is the WebSocket endpoint below a gateway's base URL.
	// A page that unloads without an open WebSocket can POST a beacon to it: a JSON array of at most 16 KiB, holding a Join
	// with Resume and no Offer, and then a Change. It counts as a connection of the session. The response has status 200
	// and the body {}, or an Error.
	Path = "/v1/signal"
	// Subprotocol names the version of this protocol in the WebSocket handshake.
	Subprotocol = "galemeet.v1"

	// HeartbeatInterval is the longest time between two messages from a gateway, unless it
	// announces another. Heartbeats are most of an idle connection's cost (journal/gateway-overload.md).
	HeartbeatInterval = time.Second
	// HeartbeatTimeout is the silence after which a client tries another gateway. An announced
	// interval extends it by its difference from HeartbeatInterval.
	HeartbeatTimeout = 2 * time.Second

	// MaxClientMessageBytes leaves room for a browser's offer with MaxVideoSlotCount slots.
	MaxClientMessageBytes = 256 << 10
	// MaxVideoSlotCount is the most video tiles that one viewer can receive.
	MaxVideoSlotCount = 32
	// MaxAudioSlotCount is the number of loudest speakers that a viewer can receive.
	MaxAudioSlotCount = 3
	// MaxMeetingSize is the most members of one roster.
	MaxMeetingSize = 5000
	// MaxSessionIDBytes limits Join.SessionID, which the store keeps.
	MaxSessionIDBytes = 64
)

// ClientMessage has exactly one field set besides RequestID. Receivers ignore unknown fields.
type ClientMessage struct {
	// RequestID increases within a session. A retry repeats it and is applied at most once.
	// Join, Leave, Change, Moderate, Chat, Vote, Caption and Offer are answered; the other messages have no RequestID.
	RequestID uint64 `json:"request_id,omitempty"`

	Join      *Join      `json:"join,omitempty"`
	Leave     *Empty     `json:"leave,omitempty"`
	Change    *Change    `json:"change,omitempty"`
	Moderate  *Moderate  `json:"moderate,omitempty"`
	Chat      *Chat      `json:"chat,omitempty"`
	Vote      *Vote      `json:"vote,omitempty"`
	Caption   *Caption   `json:"caption,omitempty"`
	Offer     *Offer     `json:"offer,omitempty"`
	Subscribe *Subscribe `json:"subscribe,omitempty"`
	// Resync asks for a roster snapshot after a gap between deltas.
	Resync *Empty `json:"resync,omitempty"`
	// CloseTransport releases a transport that the client has replaced.
	CloseTransport *TransportReference `json:"close_transport,omitempty"`
	// ReportSilence says that a connected transport receives nothing, or answers an UplinkTimeout.
	ReportSilence *TransportReference `json:"report_silence,omitempty"`
	// Quality describes the recent media, for the history.
	Quality *QualityReport `json:"quality,omitempty"`
	// Heartbeat asks the client's gateway for a heartbeat, and shows the owner that the client runs. See RecorderTimeout.
	Heartbeat *Empty `json:"heartbeat,omitempty"`
	// SessionCheck is for the service's recorder. The owner repeats it while the session is in the roster.
	SessionCheck *SessionCheck `json:"session_check,omitempty"`
	// ConfirmRecording answers ServerMessage.RecordingNotice.
	ConfirmRecording *RecordingNotice `json:"confirm_recording,omitempty"`

	// LobbyVersion accompanies ActionAdmitAll. It is the last Lobby.Version before the first attempt, also in a retry.
	// Zero stands for the lobby at the attempt's arrival.
	LobbyVersion uint64 `json:"lobby_version,omitempty"`
}

// SessionCheck proves that no commit had begun to end a session at a time of its client.
type SessionCheck struct {
	// TimeMs is the time of sending, on any clock of the client.
	TimeMs int64 `json:"time_ms"`
	// IsLast marks the unsolicited check that precedes the commit of the session's end. Its TimeMs is a lower bound of that commit's start.
	IsLast bool `json:"is_last,omitempty"`
}

// ServerMessage may have several fields set. The empty message is a heartbeat.
type ServerMessage struct {
	// RequestID names the request that Joined, Waiting, Acknowledgement, Answer or Error answers.
	RequestID uint64 `json:"request_id,omitempty"`

	Assignment      *Assignment      `json:"assignment,omitempty"`
	Roster          *RosterSnapshot  `json:"roster,omitempty"`
	Delta           *RosterDelta     `json:"delta,omitempty"`
	Joined          *Joined          `json:"joined,omitempty"`
	Acknowledgement *Acknowledgement `json:"acknowledgement,omitempty"`
	Answer          *Answer          `json:"answer,omitempty"`
	Rehome          *Rehome          `json:"rehome,omitempty"`
	Adopt           *Adopt           `json:"adopt,omitempty"`
	Speaker         *Speaker         `json:"speaker,omitempty"`
	ViewerStatus    *ViewerStatus    `json:"viewer_status,omitempty"`
	LayerDemand     *LayerDemand     `json:"layer_demand,omitempty"`
	UplinkTimeout   *UplinkTimeout   `json:"uplink_timeout,omitempty"`
	Reservation     *Reservation     `json:"reservation,omitempty"`
	// Waiting says that the join is in the lobby. Joined or Error follows, after any time.
	Waiting *Waiting `json:"waiting,omitempty"`
	// Timetable is sent with Waiting and Joined and after each change, unless the meeting has had no scheduled lesson.
	Timetable *Timetable `json:"timetable,omitempty"`
	// Lobby is sent to teachers, with Joined and after each change.
	Lobby *Lobby `json:"lobby,omitempty"`
	// Bans is sent to teachers, with Joined and after each change.
	Bans *Bans `json:"bans,omitempty"`
	// Enforcement is sent to teachers after each change, and with Joined while it is pending.
	Enforcement *Enforcement `json:"enforcement,omitempty"`
	// UnixMs comes with Joined. From this time of the owner gateway, a client with a wrong clock computes the time until Rooms.EndUnixMs.
	UnixMs int64 `json:"unix_ms,omitempty"`
	// Poll is the lesson's latest one. It is sent with Joined and after each change that the receiver may see.
	Poll *Poll `json:"poll,omitempty"`
	// Captions follows the commit of captions of the receiver's room. With Joined, it repeats the session's recent ones.
	Captions []CaptionMessage `json:"captions,omitempty"`
	// RecordingNotice is sent to the members within the scope when a recorder joins, and with Joined until it is confirmed.
	RecordingNotice *RecordingNotice `json:"recording_notice,omitempty"`
	// NoticeProgress is sent only to the recorder.
	NoticeProgress *NoticeProgress `json:"notice_progress,omitempty"`
	// PublisherFailover is sent only to the recorder.
	PublisherFailover *PublisherFailover `json:"publisher_failover,omitempty"`
	// ChatGap says that messages before those of Chat may be missing.
	ChatGap bool `json:"chat_gap,omitempty"`
	// Chat has chat messages in order, the receiver's own included.
	Chat []ChatMessage `json:"chat,omitempty"`
	// ChatPosition comes with Chat and ChatGap. It is the value for the next Join.ChatPosition.
	ChatPosition *ChatPosition `json:"chat_position,omitempty"`
	// SessionCheck repeats ClientMessage.SessionCheck.
	SessionCheck *SessionCheck `json:"session_check,omitempty"`
	// Gateways replaces the list of Joined or Waiting when that has become longer. It also follows a newcomer's first CodeOverloaded on a connection.
	// Beside an Error, it applies only if it has more gateways than the client knows.
	Gateways *GatewayAnnouncement `json:"gateways,omitempty"`
	// RetryJoinAfterMs shortens the remaining retry interval of a refused join to this time, because capacity has returned.
	RetryJoinAfterMs uint32 `json:"retry_join_after_ms,omitempty"`
	// Disconnections is sent after each change, and with Joined unless it is empty.
	Disconnections *Disconnections `json:"disconnections,omitempty"`
	// HeartbeatIntervalMs replaces HeartbeatInterval for the rest of the connection.
	HeartbeatIntervalMs uint32 `json:"heartbeat_interval_ms,omitempty"`
	// Error without a RequestID ends the connection.
	Error *Error `json:"error,omitempty"`
}

// Empty is the body of a message without parameters.
type Empty struct{}

// Join is the first message of every connection. It adds the member, or resumes the
// session if the roster already has it.
type Join struct {
	Token string `json:"token"`
	// SessionID is random, and constant from the first join attempt until the member leaves.
	// A new session of the same participant replaces the old one and keeps its raised hand, unless it
	// comes from an older connection. It has 1 to MaxSessionIDBytes bytes. See RenewSessionID.
	SessionID string `json:"session_id"`
	// ConnectionSequence increases with each WebSocket of the session. The gateway
	// ignores requests from a lower one.
	ConnectionSequence uint32 `json:"connection_sequence"`
	// Resume is set once the session was acknowledged. It never adds a member.
	Resume bool `json:"resume,omitempty"`
	// RosterVersion is the version that a resuming client holds. It may spare a snapshot.
	// With LessonID, it is the last version that the expired session received. If it is zero then, the
	// version of the participant's last applied request counts.
	RosterVersion uint64 `json:"roster_version,omitempty"`
	// AssignmentEpoch is the highest Assignment.Epoch that a resuming client has received. An owner with a lower one
	// closes the connection, because it may have been replaced.
	AssignmentEpoch uint64 `json:"assignment_epoch,omitempty"`
	// Transports lists the transports that a resuming client still uses.
	Transports []TransportReference `json:"transports,omitempty"`
	// SilentForwarder is the forwarder of one of Transports that has stopped answering. It stands for a report_silence.
	SilentForwarder uint64 `json:"silent_forwarder,omitempty"`
	// Speaker is the last one that a resuming client has received. A new owner has no other record of it.
	Speaker Speaker `json:"speaker,omitzero"`
	// SlotLayers has the expected top layer of each video slot. It sizes the reservation.
	SlotLayers []uint32 `json:"slot_layers,omitempty"`
	// State is the initial state of a new member.
	State MemberState `json:"state,omitzero"`
	// Offer is absent for a member without media, and when a resumed transport still works.
	Offer *Offer `json:"offer,omitempty"`
	// Subscribe restores the tiles of a resuming client.
	Subscribe *Subscribe `json:"subscribe,omitempty"`
	// CompactHands permits RosterDelta.Hands, whose entries have an eighth of the size of those in Updated.
	CompactHands bool `json:"compact_hands,omitempty"`
	// CompactStudents permits StudentColumns in snapshots and deltas.
	CompactStudents bool `json:"compact_students,omitempty"`
	// ConfirmsRecording declares that the client answers a RecordingNotice. Otherwise it is recorded once the notice has been sent.
	ConfirmsRecording bool `json:"confirms_recording,omitempty"`
	// ChatPosition asks for the lesson's chat messages after it. The zero position precedes all, and nil replays none.
	ChatPosition *ChatPosition `json:"chat_position,omitempty"`
	// LessonID is Joined.LessonID, for a client that resumes, or replaces an expired session on its own. Such a rejoin is
	// refused with CodeMeetingEnded if that lesson was ended for all or is gone, and with CodeRemoved or CodeSessionReplaced
	// if the participant was removed or joined after RosterVersion. A source that a teacher has stopped since stays off.
	LessonID int64 `json:"lesson_id,omitempty"`
	// RequestedLessonID selects a scheduled lesson, unless the token names one. It is Timetable.Lesson.ID
	// for a repeated join, and the ID of another lesson of the Timetable to change to that one in a new session.
	// Without either, the join enters the open lesson.
	RequestedLessonID int64 `json:"requested_lesson_id,omitempty"`
	// Room is the last Member.Room of the expired session, in an automatic rejoin. If the participant is no longer in that
	// breakout room, the microphone and the screen stay off.
	Room uint8 `json:"room,omitempty"`
	// AgeMs is the time from the person's request to join until the opening of this WebSocket, in a join without LessonID.
	// The join is refused like a rejoin if a removal, an end or the participant's request on another device came later.
	AgeMs int64 `json:"age_ms,omitempty"`
}

// Joined acknowledges a Join after its commit. The same message carries Assignment,
// Roster (a preview in a large meeting) or Delta, Speaker if there is one, and Answer if the join had an offer.
type Joined struct {
	// RosterVersion is the version that added the member.
	RosterVersion uint64 `json:"roster_version"`
	ParticipantID string `json:"participant_id"`
	MemberIndex   uint32 `json:"member_index"`
	// LessonID identifies the lesson among those of the meeting. It is its start in Unix milliseconds.
	LessonID int64 `json:"lesson_id"`
	// Gateway and OwnerGateway are the names of the connected gateway and of the roster's writer.
	Gateway      string `json:"gateway"`
	OwnerGateway string `json:"owner_gateway"`
	// GatewayURLs has base URLs of other gateways, for reconnection.
	GatewayURLs []string `json:"gateway_urls,omitempty"`
	// GatewayZones has the zone of each of GatewayURLs. The first is the owner's.
	GatewayZones []string `json:"gateway_zones,omitempty"`
	// CanRecord says that the cluster has a storage for recordings.
	CanRecord bool `json:"can_record,omitempty"`
	// CanTranscribe says that the cluster has a speech-to-text server.
	CanTranscribe bool `json:"can_transcribe,omitempty"`
	// TURN is absent in a cluster without TURN servers. Each Joined renews it.
	TURN *TURN `json:"turn,omitempty"`
	// Forwarder is the incarnation that holds the reservation of a member without media.
	Forwarder uint64 `json:"forwarder,omitempty"`
}

// Waiting says that a Join is in the lobby, at most until its token expires. The lobby is stored: a participant departs
// with Leave, or after gateway.member_timeout without a connection. A Join that is repeated with its SessionID after
// ActionRemove or ActionEnd gets CodeRemoved or CodeMeetingEnded.
type Waiting struct {
	// GatewayURLs and GatewayZones are as in Joined.
	GatewayURLs  []string `json:"gateway_urls,omitempty"`
	GatewayZones []string `json:"gateway_zones,omitempty"`
}

// GatewayAnnouncement names the gateways for a reconnection.
type GatewayAnnouncement struct {
	// GatewayURLs and GatewayZones are as in Joined.
	GatewayURLs  []string `json:"gateway_urls,omitempty"`
	GatewayZones []string `json:"gateway_zones,omitempty"`
}

// Change replaces the fields of the member's state that are set.
type Change struct {
	Microphone *bool `json:"microphone,omitempty"`
	Camera     *bool `json:"camera,omitempty"`
	Screen     *bool `json:"screen,omitempty"`
	// ScreenAudioOnly replaces Member.ScreenAudioOnly if Microphone is set.
	ScreenAudioOnly bool `json:"screen_audio_only,omitempty"`
	// Hand raises or lowers the member's hand. See Member.HandOrder.
	Hand *bool `json:"hand,omitempty"`
	// Room moves the member. See Rooms.SelfSelect.
	Room *uint8 `json:"room,omitempty"`
	// RosterVersion, unless it is zero, is the version that the client had when the participant chose this state.
	// The change is refused with CodeForbidden if it would undo a later action of a teacher.
	RosterVersion uint64 `json:"roster_version,omitempty"`
}

// Acknowledgement says that a Leave, Change, Moderate, Chat, Vote or Caption is durable.
type Acknowledgement struct {
	RosterVersion uint64 `json:"roster_version"`
}

// Assignment lists the forwarders that may deliver the meeting's media. A client
// accepts nothing from another forwarder once it has this message, and ignores a lower Epoch than an earlier one.
type Assignment struct {
	Epoch      uint64      `json:"epoch"`
	Zone       string      `json:"zone"`
	Forwarders []Forwarder `json:"forwarders"`
}

// Forwarder is one forwarder incarnation of an Assignment.
type Forwarder struct {
	Incarnation uint64 `json:"incarnation"`
	Name        string `json:"name"`
	Zone        string `json:"zone"`
}

// Offer opens a new transport.
type Offer struct {
	// TransportID starts at 1 and increases with each transport of the session, up to 65,535.
	TransportID uint16 `json:"transport_id"`
	SDP         string `json:"sdp"`
	// Subscribe has the tiles that the transport starts with.
	Subscribe Subscribe `json:"subscribe,omitzero"`
	// EstimateKbps is the last ViewerStatus.EstimateKbps of the session.
	EstimateKbps uint32 `json:"estimate_kbps,omitempty"`
	// Adoptable declares that the client handles Adopt. Otherwise it always gets Rehome.
	Adoptable bool `json:"supports_adoption,omitempty"`
}

// Answer completes an Offer.
type Answer struct {
	TransportID uint16 `json:"transport_id"`
	SDP         string `json:"sdp"`
	// Forwarder is the incarnation at the other end of the transport.
	Forwarder uint64 `json:"forwarder"`
}

// TransportReference names a transport and the forwarder incarnation of its Answer.
type TransportReference struct {
	TransportID uint16 `json:"transport_id"`
	Forwarder   uint64 `json:"forwarder"`
}

// Rehome tells a client to replace a transport by sending a new Offer. It applies to the newest transport if TransportID
// is that one's, is higher, or is 0, which means that the gateway knows none. A client ignores any other, and one that
// arrives while an Offer is unanswered.
type Rehome struct {
	TransportID uint16 `json:"transport_id"`
	// Planned means that the old transport still works. The client keeps it until
	// each tile has a keyframe on the new one, then sends CloseTransport.
	Planned bool `json:"planned,omitempty"`
}

// Reservation tells a member without media that its reservation has moved.
type Reservation struct {
	// Forwarder is the incarnation that now holds it.
	Forwarder uint64 `json:"forwarder"`
}

// Subscribe replaces the tiles on all transports of the session.
type Subscribe struct {
	// Tiles has the highest priority first. Slots and sources are distinct.
	Tiles []Tile `json:"tiles,omitempty"`
}

// Tile maps a video source to a receive slot.
type Tile struct {
	Slot     uint8    `json:"slot"`
	SourceID SourceID `json:"source_id"`
	MaxLayer uint8    `json:"max_layer"`
	// FollowsSpeaker lets the forwarder put the dominant speaker's camera into this slot while it has no gateway.
	// See SourceSelectedCamera. The next Subscribe ends this.
	FollowsSpeaker bool `json:"follows_speaker,omitempty"`
	// Spare says how the other tiles change then.
	Spare SpareTile `json:"spare,omitzero"`
}

// SpareTile is a further candidate for the tiles beside one that follows the speaker.
// Those show all candidates except the speaker or, if that is none of them, except SurplusID.
type SpareTile struct {
	// SourceID is by default that of the tile that follows the speaker.
	SourceID SourceID `json:"source_id,omitempty"`
	// Index is its position among the candidates, which are in the order of priority.
	Index uint8 `json:"index,omitempty"`
	// SurplusID is by default the spare source.
	SurplusID SourceID `json:"surplus_id,omitempty"`
}

// Speaker names the dominant speaker and the one before it by member index. Zero is nobody.
type Speaker struct {
	Current  uint32 `json:"current"`
	Previous uint32 `json:"previous,omitempty"`
	// CurrentID and PreviousID are their participant IDs, also while they are not members.
	CurrentID  string `json:"current_id,omitempty"`
	PreviousID string `json:"previous_id,omitempty"`
}

// ViewerStatus describes the viewer's downlink. Like LayerDemand, it holds until the next one, also after an Adopt.
type ViewerStatus struct {
	TransportID  uint16 `json:"transport_id"`
	EstimateKbps uint32 `json:"estimate_kbps"`
	// Suspended lists the subscribed sources that are paused for lack of bandwidth, or because of Overloaded.
	Suspended []SourceID `json:"suspended,omitempty"`
	// ReducedFrameRate lists the subscribed sources of which the link carries only the lowest temporal layer.
	ReducedFrameRate []SourceID `json:"reduced_frame_rate,omitempty"`
	// Overloaded means that the forwarder withholds tiles, because failures have exceeded the failover reserve.
	Overloaded bool `json:"overloaded,omitempty"`
	// LayoutRefused means that the tiles exceed Join.SlotLayers and the forwarder is full. It
	// sends the part that is reserved, and the rest as soon as it has capacity.
	LayoutRefused bool `json:"layout_refused,omitempty"`
}

// UplinkTimeout says each second that the forwarder receives nothing on a transport. The client
// cannot notice that, because it still receives. It answers with ReportSilence, which shows that it is present.
type UplinkTimeout struct {
	TransportID uint16 `json:"transport_id"`
	// HasFailed is set after PathFailureTimeout. The client then replaces the transport.
	HasFailed bool `json:"has_failed,omitempty"`
}

// LayerDemand tells a publisher how many layers of a source are watched. It may stop the others.
type LayerDemand struct {
	SourceID   SourceID `json:"source_id"`
	LayerCount uint8    `json:"layer_count"`
}

// Disconnections lists the members who have had no connection for 3 s, and have not yet expired.
// A meeting of over 100 members lists only teachers.
type Disconnections struct {
	// Indexes has the Member.Index of each, in ascending order.
	Indexes []uint32 `json:"indexes,omitempty"`
}
