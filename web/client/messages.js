// Code generated from api/signaling by `make generate`. DO NOT EDIT.

/**
 * AbsencePolicy says what happens to a meeting that loses its last teacher.
 * @typedef {"continue" | "end" | "mute"} AbsencePolicy
 */

/**
 * Acknowledgement says that a Leave, Change, Moderate, Chat, Vote or Caption is durable.
 * @typedef {object} Acknowledgement
 * @property {number} roster_version
 */

/**
 * Action is the verb of a Moderate request.
 * @typedef {"admit" | "admit_all" | "allow_captions" | "allow_to_speak" | "ban" | "close_poll" | "close_rooms" | "disable_automatic_captions" | "disable_cameras" | "disable_chat" | "disable_lobby" | "disable_screens" | "enable_automatic_captions" | "enable_cameras" | "enable_chat" | "enable_lobby" | "enable_screens" | "end" | "lock" | "lower_hand" | "move_to_room" | "mute" | "mute_all" | "open_poll" | "open_rooms" | "pause_recording" | "remove" | "reset_permission" | "revoke_captions" | "set_room_timer" | "set_teacher_absence" | "spotlight" | "start_recording" | "stop_all_audio" | "stop_audio" | "stop_recording" | "stop_video" | "unban" | "unlock" | "unmute_all" | "unspotlight"} Action
 */

/**
 * Adopt tells a client that another forwarder continues its transport with the ID TransportID-1, under the same SRTP keys and without a DTLS handshake. A client must ignore it unless that transport is its newest. It thereby sends connectivity checks to at most one forwarder per TransportID, on which the uniqueness of the downlink's nonces rests. If no check arrives within 2 s, the gateway sends Rehome. The successor ignores a sender's RTCP until a DLRR block or feedback has named one of the new SSRCs. A browser sets a new local offer, and then the old answer with the new SSRCs, payload types, credentials and candidates. It keeps the fingerprint, and raises the candidates' priority each time. Firefox needs iceRestart in that offer. Chromium replaces its encoders unless every answer has a=extmap-allow-mixed.
 * @typedef {object} Adopt
 * @property {number} transport_id
 * @property {number} forwarder Forwarder is the successor's incarnation.
 * @property {string} ice_ufrag
 * @property {string} ice_password
 * @property {Candidate[]} candidates
 * @property {Record<string, number>} [payload_types] PayloadTypes maps each payload type of the uplink in the first answer to the one that the successor accepts. No two transports with the same keys share one, so no forwarder accepts a packet that was sent to another. They last for 19 adoptions; the next move is a Rehome.
 * @property {boolean} [planned] Planned means that the previous forwarder still receives. The client publishes to it until the successor answers a check.
 */

/**
 * Answer completes an Offer.
 * @typedef {object} Answer
 * @property {number} transport_id
 * @property {string} sdp
 * @property {number} forwarder Forwarder is the incarnation at the other end of the transport.
 */

/**
 * AppliedRequest is the last Leave, Change or Moderate that a session applied. RequestID is zero if there was none.
 * @typedef {object} AppliedRequest
 * @property {number} request_id
 * @property {number} roster_version
 */

/**
 * Assignment lists the forwarders that may deliver the meeting's media. A client accepts nothing from another forwarder once it has this message, and ignores a lower Epoch than an earlier one.
 * @typedef {object} Assignment
 * @property {number} epoch
 * @property {string} zone
 * @property {Forwarder[]} forwarders
 */

/**
 * Bans replaces a teacher's list of the lesson's banned participants.
 * @typedef {object} Bans
 * @property {LobbyParticipant[]} [participants]
 */

/**
 * Candidate is one media address of a forwarder. A list has the highest priority first.
 * @typedef {object} Candidate
 * @property {string} protocol Protocol is "udp" or "tcp".
 * @property {string} address
 * @property {number} port
 */

/**
 * Caption shows speech as text to the members who have been in the sender's room since its start. It has Text or Audio. A session sends the next one after the answer to the previous one.
 * @typedef {object} Caption
 * @property {string} [text] Text needs a teacher or Member.Captioner.
 * @property {string} [speaker_id] SpeakerID is the member of the same room whose speech Text is. The default is the sender.
 * @property {string} [audio] Audio is a file with one utterance of the sender, who must be permitted to speak. It needs Settings.AutomaticCaptions, and is never stored. If it has no speech, no caption follows the acknowledgement.
 * @property {string} [audio_format] AudioFormat is webm, ogg, mp4 or wav.
 * @property {number} [room] Room, if set, refuses the caption unless the sender is still in that room. For the HTTP API it selects the room.
 * @property {number} [start_unix_ms] StartUnixMs is the start of the speech on the clock of ServerMessage.UnixMs. The default is DurationMs before the commit.
 * @property {number} [duration_ms]
 * @property {number} [roster_version] RosterVersion is the version that the client had at the start of the speech. Audio is refused if a teacher has muted the sender since that version, or without it since the session's last applied Join, Change or Moderate.
 * @property {number} [end_roster_version] EndRosterVersion is the version that the client had at the end of the speech. A recording omits the caption unless it ran in both versions.
 */

/**
 * CaptionMessage is a stored Caption.
 * @typedef {object} CaptionMessage
 * @property {string} id ID is unique within the lesson. A resume can deliver it again.
 * @property {string} [speaker_id] SpeakerID and Name are empty if the HTTP API has named no speaker.
 * @property {string} [name]
 * @property {string} text
 * @property {boolean} [automatic]
 * @property {number} [room]
 * @property {number} start_unix_ms
 * @property {number} [duration_ms]
 */

/**
 * Change replaces the fields of the member's state that are set.
 * @typedef {object} Change
 * @property {boolean} [microphone]
 * @property {boolean} [camera]
 * @property {boolean} [screen]
 * @property {boolean} [screen_audio_only] ScreenAudioOnly replaces Member.ScreenAudioOnly if Microphone is set.
 * @property {boolean} [hand] Hand raises or lowers the member's hand. See Member.HandOrder.
 * @property {number} [room] Room moves the member. See Rooms.SelfSelect.
 * @property {number} [roster_version] RosterVersion, unless it is zero, is the version that the client had when the participant chose this state. The change is refused with CodeForbidden if it would undo a later action of a teacher.
 */

/**
 * Chat sends a text to the members of the sender's room. The store keeps it until the lesson ends. It is acknowledged after it has been stored and sent.
 * @typedef {object} Chat
 * @property {string} text
 * @property {string} [to] To makes the message private, for the member with this participant ID. It or the sender must be a teacher. An empty or null value is refused, so a public message omits the field.
 * @property {boolean} [all_rooms] AllRooms sends a teacher's message to everybody.
 * @property {number} [room] Room, if set, refuses the message unless the sender is still in that room. For the HTTP API it selects the room.
 */

/**
 * ChatMessage is a relayed Chat.
 * @typedef {object} ChatMessage
 * @property {string} id ID is unique within the lesson. A replay after a restore of the store can deliver it twice, and a client drops the repetition. It is MEMBER_INDEX.REQUEST_ID, so a later session can find an unacknowledged Chat in the replay.
 * @property {string} participant_id
 * @property {string} [name]
 * @property {string} text
 * @property {number} unix_ms UnixMs is the gateway's time of receipt.
 * @property {string} [to] To and ToName describe the recipient of a private message.
 * @property {string} [to_name]
 * @property {boolean} [all_rooms]
 * @property {number} [room] Room applies without To and AllRooms. The message is for those who were in that room at its commit.
 */

/**
 * ChatPosition names the last chat message that a client has received.
 * @typedef {object} ChatPosition
 * @property {number} [version] Version is the roster version that stored the message.
 */

/**
 * ClientMessage has exactly one field set besides RequestID. Receivers ignore unknown fields.
 * @typedef {object} ClientMessage
 * @property {number} [request_id] RequestID increases within a session. A retry repeats it and is applied at most once. Join, Leave, Change, Moderate, Chat, Vote, Caption and Offer are answered; the other messages have no RequestID.
 * @property {Join} [join]
 * @property {Empty} [leave]
 * @property {Change} [change]
 * @property {Moderate} [moderate]
 * @property {Chat} [chat]
 * @property {Vote} [vote]
 * @property {Caption} [caption]
 * @property {Offer} [offer]
 * @property {Subscribe} [subscribe]
 * @property {Empty} [resync] Resync asks for a roster snapshot after a gap between deltas.
 * @property {TransportReference} [close_transport] CloseTransport releases a transport that the client has replaced.
 * @property {TransportReference} [report_silence] ReportSilence says that a connected transport receives nothing, or answers an UplinkTimeout.
 * @property {QualityReport} [quality] Quality describes the recent media, for the history.
 * @property {Empty} [heartbeat] Heartbeat asks the client's gateway for a heartbeat, and shows the owner that the client runs. See RecorderTimeout.
 * @property {SessionCheck} [session_check] SessionCheck is for the service's recorder. The owner repeats it while the session is in the roster.
 * @property {RecordingNotice} [confirm_recording] ConfirmRecording answers ServerMessage.RecordingNotice.
 * @property {number} [lobby_version] LobbyVersion accompanies ActionAdmitAll. It is the last Lobby.Version before the first attempt, also in a retry. Zero stands for the lobby at the attempt's arrival.
 */

/**
 * Disconnections lists the members who have had no connection for 3 s, and have not yet expired. A meeting of over 100 members lists only teachers.
 * @typedef {object} Disconnections
 * @property {number[]} [indexes] Indexes has the Member.Index of each, in ascending order.
 */

/**
 * Empty is the body of a message without parameters.
 * @typedef {object} Empty
 */

/**
 * Enforcement is pending from before the acknowledgement of a Moderate until every forwarder has confirmed its effect or has been replaced. After a change of the owner gateway it is pending until they have confirmed the roster.
 * @typedef {object} Enforcement
 * @property {boolean} [pending]
 */

/**
 * Error is an explicit refusal.
 * @typedef {object} ErrorBody
 * @property {ErrorCode} code
 * @property {string} message
 * @property {number} [retry_after_ms] RetryAfterMs includes jitter. It is zero if a retry cannot succeed.
 * @property {boolean} [same_gateway] SameGateway, on an error that ends the connection, says that only the meeting's owner has changed. The client reconnects to this gateway, because the next may be the failed one. On the refusal of a join, it says that the outage is not this gateway's. A client that has tried all gateways stays.
 * @property {boolean} [other_zone] OtherZone, on an error that ends the connection, says that the client should reconnect to a gateway of another zone.
 * @property {AppliedRequest} [last_request] LastRequest comes with the end of a session that the meeting remembers. No Leave, Change or Moderate with a higher RequestID was applied, or will be. Without it, an unanswered request has an unknown outcome.
 */

/**
 * ErrorCode is the machine-readable cause of an Error.
 * @typedef {"banned" | "forbidden" | "invalid_request" | "invalid_token" | "locked" | "meeting_ended" | "meeting_full" | "outcome_unknown" | "overloaded" | "rate_limited" | "recording_disabled" | "recording_unavailable" | "removed" | "session_ended" | "session_replaced" | "token_expired" | "token_not_yet_valid" | "transcription_failed" | "unavailable"} ErrorCode
 */

/**
 * Forwarder is one forwarder incarnation of an Assignment.
 * @typedef {object} Forwarder
 * @property {number} incarnation
 * @property {string} name
 * @property {string} zone
 */

/**
 * GatewayAnnouncement names the gateways for a reconnection.
 * @typedef {object} GatewayAnnouncement
 * @property {string[]} [gateway_urls] GatewayURLs and GatewayZones are as in Joined.
 * @property {string[]} [gateway_zones]
 */

/**
 * Join is the first message of every connection. It adds the member, or resumes the session if the roster already has it.
 * @typedef {object} Join
 * @property {string} token
 * @property {string} session_id SessionID is random, and constant from the first join attempt until the member leaves. A new session of the same participant replaces the old one and keeps its raised hand, unless it comes from an older connection. It has 1 to MaxSessionIDBytes bytes. See RenewSessionID.
 * @property {number} connection_sequence ConnectionSequence increases with each WebSocket of the session. The gateway ignores requests from a lower one.
 * @property {boolean} [resume] Resume is set once the session was acknowledged. It never adds a member.
 * @property {number} [roster_version] RosterVersion is the version that a resuming client holds. It may spare a snapshot. With LessonID, it is the last version that the expired session received. If it is zero then, the version of the participant's last applied request counts.
 * @property {number} [assignment_epoch] AssignmentEpoch is the highest Assignment.Epoch that a resuming client has received. An owner with a lower one closes the connection, because it may have been replaced.
 * @property {TransportReference[]} [transports] Transports lists the transports that a resuming client still uses.
 * @property {number} [silent_forwarder] SilentForwarder is the forwarder of one of Transports that has stopped answering. It stands for a report_silence.
 * @property {Speaker} [speaker] Speaker is the last one that a resuming client has received. A new owner has no other record of it.
 * @property {number[]} [slot_layers] SlotLayers has the expected top layer of each video slot. It sizes the reservation.
 * @property {MemberState} [state] State is the initial state of a new member.
 * @property {Offer} [offer] Offer is absent for a member without media, and when a resumed transport still works.
 * @property {Subscribe} [subscribe] Subscribe restores the tiles of a resuming client.
 * @property {boolean} [compact_hands] CompactHands permits RosterDelta.Hands, whose entries have an eighth of the size of those in Updated.
 * @property {boolean} [compact_students] CompactStudents permits StudentColumns in snapshots and deltas.
 * @property {boolean} [confirms_recording] ConfirmsRecording declares that the client answers a RecordingNotice. Otherwise it is recorded once the notice has been sent.
 * @property {ChatPosition} [chat_position] ChatPosition asks for the lesson's chat messages after it. The zero position precedes all, and nil replays none.
 * @property {number} [lesson_id] LessonID is Joined.LessonID, for a client that resumes, or replaces an expired session on its own. Such a rejoin is refused with CodeMeetingEnded if that lesson was ended for all or is gone, and with CodeRemoved or CodeSessionReplaced if the participant was removed or joined after RosterVersion. A source that a teacher has stopped since stays off.
 * @property {number} [requested_lesson_id] RequestedLessonID selects a scheduled lesson, unless the token names one. It is Timetable.Lesson.ID for a repeated join, and the ID of another lesson of the Timetable to change to that one in a new session. Without either, the join enters the open lesson.
 * @property {number} [room] Room is the last Member.Room of the expired session, in an automatic rejoin. If the participant is no longer in that breakout room, the microphone and the screen stay off.
 * @property {number} [age_ms] AgeMs is the time from the person's request to join until the opening of this WebSocket, in a join without LessonID. The join is refused like a rejoin if a removal, an end or the participant's request on another device came later.
 */

/**
 * Joined acknowledges a Join after its commit. The same message carries Assignment, Roster (a preview in a large meeting) or Delta, Speaker if there is one, and Answer if the join had an offer.
 * @typedef {object} Joined
 * @property {number} roster_version RosterVersion is the version that added the member.
 * @property {string} participant_id
 * @property {number} member_index
 * @property {number} lesson_id LessonID identifies the lesson among those of the meeting. It is its start in Unix milliseconds.
 * @property {string} gateway Gateway and OwnerGateway are the names of the connected gateway and of the roster's writer.
 * @property {string} owner_gateway
 * @property {string[]} [gateway_urls] GatewayURLs has base URLs of other gateways, for reconnection.
 * @property {string[]} [gateway_zones] GatewayZones has the zone of each of GatewayURLs. The first is the owner's.
 * @property {boolean} [can_record] CanRecord says that the cluster has a storage for recordings.
 * @property {boolean} [can_transcribe] CanTranscribe says that the cluster has a speech-to-text server.
 * @property {TURN} [turn] TURN is absent in a cluster without TURN servers. Each Joined renews it.
 * @property {number} [forwarder] Forwarder is the incarnation that holds the reservation of a member without media.
 */

/**
 * LayerDemand tells a publisher how many layers of a source are watched. It may stop the others.
 * @typedef {object} LayerDemand
 * @property {SourceID} source_id
 * @property {number} layer_count
 */

/**
 * Lesson describes a scheduled lesson.
 * @typedef {object} Lesson
 * @property {number} id
 * @property {string} [title]
 * @property {number} [start_unix_ms]
 * @property {number} [end_unix_ms] EndUnixMs is zero if the schedule has no end.
 * @property {RecordingScope} [record] Record is the scope with which the client's own lesson is or will be recorded.
 * @property {boolean} [record_paused] RecordPaused means that this recording has the status RecordingPaused.
 */

/**
 * LessonPolicy is the state with which a scheduled lesson starts.
 * @typedef {object} LessonPolicy
 * @property {boolean} [mute_all] MuteAll denies microphone and screen to students without PermissionSpeak.
 * @property {boolean} [locked] Locked refuses students and viewers who have not been members of the lesson. Those in the lobby keep waiting.
 * @property {boolean} [lobby] Lobby makes students and viewers who have not been members of the lesson wait for ActionAdmit.
 * @property {boolean} [chat_disabled] ChatDisabled restricts the chat to teachers.
 * @property {boolean} [cameras_disabled] CamerasDisabled and ScreensDisabled restrict those sources to teachers.
 * @property {boolean} [screens_disabled]
 * @property {boolean} [automatic_captions] AutomaticCaptions asks each member who speaks to send its utterances as Caption.Audio.
 * @property {AbsencePolicy} [teacher_absence] TeacherAbsence applies when the last teacher leaves the roster. Empty is AbsenceContinue. If the HTTP API or a schedule changes it after that, it applies at once.
 * @property {Recording} [recording] Recording is no part of a LessonPolicy, which has Record.
 * @property {string[]} [banned_ids]
 * @property {boolean} [open_without_teacher] OpenWithoutTeacher lets students and viewers join while no teacher is present.
 * @property {RecordingScope} [record] Record, unless it is empty, starts a recording with the lesson.
 * @property {boolean} [recording_disabled] RecordingDisabled stops the recording, and refuses ActionStartRecording. Teachers cannot change it.
 */

/**
 * Lobby replaces a teacher's list of waiting participants.
 * @typedef {object} Lobby
 * @property {number} count Count may exceed the length of Participants.
 * @property {LobbyParticipant[]} [participants] Participants has those who have waited longest, in order of arrival.
 * @property {number} [version] Version is the value for ClientMessage.LobbyVersion.
 */

/**
 * LobbyParticipant is one entry of a Lobby or of Bans.
 * @typedef {object} LobbyParticipant
 * @property {string} id
 * @property {string} [name]
 */

/**
 * Member is one roster entry.
 * @typedef {object} Member
 * @property {string} id ID is the token's subject. A roster has at most one member per ID.
 * @property {number} index Index is at least 1 and is never reused within the meeting. It identifies the session's sources.
 * @property {string} [name]
 * @property {Role} role
 * @property {boolean} [microphone]
 * @property {boolean} [camera]
 * @property {boolean} [screen]
 * @property {boolean} [screen_audio_only] ScreenAudioOnly says, while Microphone is set, that this source has only the sound of the shared screen.
 * @property {Permission} [permission] Permission overrides the role and Settings.MuteAll. See CanSpeak.
 * @property {number} [hand_order] HandOrder is zero while the hand is down. Sorting by it gives the order of the raises.
 * @property {boolean} [asked_to_speak] AskedToSpeak is set from ActionAllowToSpeak until the member switches its microphone, sends Change.Hand or loses PermissionSpeak.
 * @property {boolean} [spotlighted] Spotlighted asks every client to show the member's camera large. See ActionSpotlight.
 * @property {boolean} [captioner] Captioner lets a student or viewer type captions. See ActionAllowCaptions.
 * @property {number} [room] Room is the member's breakout room, or MainRoom. Media and chat stay within a room.
 */

/**
 * MemberState is the part of a roster entry that the member changes.
 * @typedef {object} MemberState
 * @property {boolean} [microphone]
 * @property {boolean} [camera]
 * @property {boolean} [screen]
 */

/**
 * Moderate is a teacher's request. It is a roster request: durable, idempotent and acknowledged.
 * @typedef {object} Moderate
 * @property {Action} action
 * @property {string} [participant_id]
 * @property {AbsencePolicy} [policy]
 * @property {RoomPlan} [rooms]
 * @property {number} [room]
 * @property {number} [duration_s]
 * @property {PollDefinition} [poll]
 * @property {RecordingScope} [scope]
 */

/**
 * NamedVote is one entry of Poll.Votes.
 * @typedef {object} NamedVote
 * @property {string} participant_id
 * @property {string} [name]
 * @property {number} option
 */

/**
 * NoticeProgress tells the recorder whose media it may not store yet. Both fields have member indexes.
 * @typedef {object} NoticeProgress
 * @property {number[]} [pending] Pending comes with Joined. It has the members who have not confirmed the RecordingNotice to this owner gateway.
 * @property {number[]} [confirmed] Confirmed has those who have done so since the previous message.
 */

/**
 * Offer opens a new transport.
 * @typedef {object} Offer
 * @property {number} transport_id TransportID starts at 1 and increases with each transport of the session, up to 65,535.
 * @property {string} sdp
 * @property {Subscribe} [subscribe] Subscribe has the tiles that the transport starts with.
 * @property {number} [estimate_kbps] EstimateKbps is the last ViewerStatus.EstimateKbps of the session.
 * @property {boolean} [supports_adoption] Adoptable declares that the client handles Adopt. Otherwise it always gets Rehome.
 */

/**
 * Permission is a teacher's decision about one participant. It holds until the lesson ends.
 * @typedef {"muted" | "speak"} Permission
 */

/**
 * Poll is what its receiver may know of a poll.
 * @typedef {object} Poll
 * @property {number} id ID increases with each poll of the meeting. It is about the opening time in Unix milliseconds.
 * @property {string} question
 * @property {string[]} options
 * @property {boolean} [anonymous] Anonymous stores no voter's option, and shows nobody who has voted.
 * @property {boolean} [closed]
 * @property {boolean} [voted] Voted says that the receiver's vote is stored.
 * @property {number} [vote_count] VoteCount is for teachers, and after the close for everybody.
 * @property {number[]} [counts] Counts has the votes for each option, like VoteCount. Nobody gets those of an open anonymous poll, because a teacher who sees a student vote would also see which count rises.
 * @property {NamedVote[]} [votes] Votes is for teachers, in order of arrival. It is empty in an anonymous poll.
 */

/**
 * PollDefinition is the parameter of ActionOpenPoll.
 * @typedef {object} PollDefinition
 * @property {string} question
 * @property {string[]} options
 * @property {boolean} [anonymous] Anonymous stores no voter's option, and shows nobody who has voted.
 */

/**
 * Position orders all packets of a source, across the publisher's transports. Zero precedes every packet.
 * @typedef {number} Position
 */

/**
 * PublisherFailover tells the recorder that members have lost their forwarder or their path to it, and with it their latest speech or screen.
 * @typedef {object} PublisherFailover
 * @property {number[]} member_indexes
 */

/**
 * QualityMetrics describes a client's media during DurationMs. A metric that the client does not measure is zero.
 * @typedef {object} QualityMetrics
 * @property {number} duration_ms
 * @property {number} [watched_index] WatchedIndex is the Member.Index of the camera that froze longest, or else of the largest received one. FreezeMs and FreezeCount concern that camera's times of 400 ms or more without a frame.
 * @property {number} [freeze_ms]
 * @property {number} [freeze_count]
 * @property {number} [received_height] ReceivedHeight and SentHeight are those of the highest camera layers, in pixels.
 * @property {number} [sent_height]
 * @property {number} [round_trip_ms]
 * @property {number} [downlink_loss_permille] A loss is counted before its repair. A browser measures its downlink only while it receives video.
 * @property {number} [uplink_loss_permille]
 * @property {number} [downlink_deficit_permille] A deficit is the share of the media's rate that exceeds the link's estimated capacity.
 * @property {number} [uplink_deficit_permille]
 * @property {number} [cpu_limit_permille] CPULimitPermille is the share of the time in which the client's CPU limited the video.
 */

/**
 * QualityPeriod starts AgeMs before its report is sent, so the client's wall clock does not matter.
 * @typedef {object} QualityPeriod
 * @property {number} age_ms
 * @property {number} duration_ms
 * @property {number} [watched_index] WatchedIndex is the Member.Index of the camera that froze longest, or else of the largest received one. FreezeMs and FreezeCount concern that camera's times of 400 ms or more without a frame.
 * @property {number} [freeze_ms]
 * @property {number} [freeze_count]
 * @property {number} [received_height] ReceivedHeight and SentHeight are those of the highest camera layers, in pixels.
 * @property {number} [sent_height]
 * @property {number} [round_trip_ms]
 * @property {number} [downlink_loss_permille] A loss is counted before its repair. A browser measures its downlink only while it receives video.
 * @property {number} [uplink_loss_permille]
 * @property {number} [downlink_deficit_permille] A deficit is the share of the media's rate that exceeds the link's estimated capacity.
 * @property {number} [uplink_deficit_permille]
 * @property {number} [cpu_limit_permille] CPULimitPermille is the share of the time in which the client's CPU limited the video.
 */

/**
 * QualityReport has the periods since the client's previous report, in order. It has no answer. A client also reports 20 s after its join and before it leaves. Browsers sample every 5 s, and the Go client reports only the round trip and its downlink. The owner merges a session's reports into at most 48 periods and 16 server changes.
 * @typedef {object} QualityReport
 * @property {QualityPeriod[]} periods
 */

/**
 * Recording is zero before the start and after the stop.
 * @typedef {object} Recording
 * @property {RecordingStatus} status
 * @property {RecordingScope} scope
 * @property {number} [start_unix_ms] StartUnixMs identifies the recording within its lesson. It is zero while the lesson has no member.
 */

/**
 * RecordingNotice asks a client with Join.ConfirmsRecording to send it back after it has applied the same message's roster, in which the recording runs. Until then, none of its media is stored.
 * @typedef {object} RecordingNotice
 * @property {number} id ID differs for each session of a recorder.
 */

/**
 * RecordingScope says whose microphones, cameras and screens are recorded.
 * @typedef {"everyone" | "teachers"} RecordingScope
 */

/**
 * RecordingStatus is the stage of a lesson's recording.
 * @typedef {"paused" | "running" | "waiting"} RecordingStatus
 */

/**
 * Rehome tells a client to replace a transport by sending a new Offer. It applies to the newest transport if TransportID is that one's, is higher, or is 0, which means that the gateway knows none. A client ignores any other, and one that arrives while an Offer is unanswered.
 * @typedef {object} Rehome
 * @property {number} transport_id
 * @property {boolean} [planned] Planned means that the old transport still works. The client keeps it until each tile has a keyframe on the new one, then sends CloseTransport.
 */

/**
 * Reservation tells a member without media that its reservation has moved.
 * @typedef {object} Reservation
 * @property {number} forwarder Forwarder is the incarnation that now holds it.
 */

/**
 * Role is what a token permits its holder to do in a meeting.
 * @typedef {"recorder" | "student" | "teacher" | "viewer"} Role
 */

/**
 * RoomPlan is the parameter of ActionOpenRooms. Whoever it does not assign is in MainRoom.
 * @typedef {object} RoomPlan
 * @property {number} count
 * @property {string[][]} [groups] Groups has the participant IDs of room 1, of room 2 and so on. An absent participant enters that room on joining.
 * @property {boolean} [random] Random puts each other present student into one of the smallest rooms.
 * @property {boolean} [self_select]
 */

/**
 * Rooms describes the open breakout rooms. It is zero while they are closed.
 * @typedef {object} Rooms
 * @property {number} count
 * @property {boolean} [self_select] SelfSelect permits Change.Room for everybody. A teacher may always send it.
 * @property {number} [end_unix_ms] EndUnixMs is when the rooms close, or zero. See ServerMessage.UnixMs.
 */

/**
 * RosterDelta turns the roster at FromVersion into the roster at Version. It may span several commits. A client that holds another version than FromVersion sends Resync. It may be empty. A join or leave that changes no tile may be delayed by up to one heartbeat interval.
 * @typedef {object} RosterDelta
 * @property {number} from_version
 * @property {number} version
 * @property {string[]} [removed] Removed has member IDs. It is applied before Updated, and may name IDs that the receiver never had.
 * @property {Member[]} [updated] Updated has new and changed members.
 * @property {StudentColumns} [students] Students continues Updated, for a client that set Join.CompactStudents.
 * @property {[number, number][]} [hands] Hands has the Index and HandOrder of members with no other change, for a client that set Join.CompactHands.
 * @property {Settings} [settings] Settings, if present, replaces all settings.
 * @property {Rooms} [rooms] Rooms is valid if Settings is present.
 */

/**
 * RosterSnapshot is the whole roster at one version, except for a preview, which has version 0. A first join of a meeting of over 50 members gets a preview, so that the Answer does not wait for the snapshot, which follows. It has the settings and at most 33 members: the receiver, the speakers, then screens, the spotlight, teachers, cameras and microphones. The bits of a version from bit 40 on are the cluster generation, which a restore raises. The next snapshot can then lack acknowledged changes. If it shows a source on that the member has stopped, the client sends that Change anew. If it shows the member in another room, the client stops the microphone and the screen.
 * @typedef {object} RosterSnapshot
 * @property {number} version
 * @property {Member[]} members
 * @property {StudentColumns} [students] Students has further members, for a client that set Join.CompactStudents.
 * @property {Settings} [settings]
 * @property {Rooms} [rooms]
 */

/**
 * ServerMessage may have several fields set. The empty message is a heartbeat.
 * @typedef {object} ServerMessage
 * @property {number} [request_id] RequestID names the request that Joined, Waiting, Acknowledgement, Answer or Error answers.
 * @property {Assignment} [assignment]
 * @property {RosterSnapshot} [roster]
 * @property {RosterDelta} [delta]
 * @property {Joined} [joined]
 * @property {Acknowledgement} [acknowledgement]
 * @property {Answer} [answer]
 * @property {Rehome} [rehome]
 * @property {Adopt} [adopt]
 * @property {Speaker} [speaker]
 * @property {ViewerStatus} [viewer_status]
 * @property {LayerDemand} [layer_demand]
 * @property {UplinkTimeout} [uplink_timeout]
 * @property {Reservation} [reservation]
 * @property {Waiting} [waiting] Waiting says that the join is in the lobby. Joined or Error follows, after any time.
 * @property {Timetable} [timetable] Timetable is sent with Waiting and Joined and after each change, unless the meeting has had no scheduled lesson.
 * @property {Lobby} [lobby] Lobby is sent to teachers, with Joined and after each change.
 * @property {Bans} [bans] Bans is sent to teachers, with Joined and after each change.
 * @property {Enforcement} [enforcement] Enforcement is sent to teachers after each change, and with Joined while it is pending.
 * @property {number} [unix_ms] UnixMs comes with Joined. From this time of the owner gateway, a client with a wrong clock computes the time until Rooms.EndUnixMs.
 * @property {Poll} [poll] Poll is the lesson's latest one. It is sent with Joined and after each change that the receiver may see.
 * @property {CaptionMessage[]} [captions] Captions follows the commit of captions of the receiver's room. With Joined, it repeats the session's recent ones.
 * @property {RecordingNotice} [recording_notice] RecordingNotice is sent to the members within the scope when a recorder joins, and with Joined until it is confirmed.
 * @property {NoticeProgress} [notice_progress] NoticeProgress is sent only to the recorder.
 * @property {PublisherFailover} [publisher_failover] PublisherFailover is sent only to the recorder.
 * @property {boolean} [chat_gap] ChatGap says that messages before those of Chat may be missing.
 * @property {ChatMessage[]} [chat] Chat has chat messages in order, the receiver's own included.
 * @property {ChatPosition} [chat_position] ChatPosition comes with Chat and ChatGap. It is the value for the next Join.ChatPosition.
 * @property {SessionCheck} [session_check] SessionCheck repeats ClientMessage.SessionCheck.
 * @property {GatewayAnnouncement} [gateways] Gateways replaces the list of Joined or Waiting when that has become longer. It also follows a newcomer's first CodeOverloaded on a connection. Beside an Error, it applies only if it has more gateways than the client knows.
 * @property {number} [retry_join_after_ms] RetryJoinAfterMs shortens the remaining retry interval of a refused join to this time, because capacity has returned.
 * @property {Disconnections} [disconnections] Disconnections is sent after each change, and with Joined unless it is empty.
 * @property {number} [heartbeat_interval_ms] HeartbeatIntervalMs replaces HeartbeatInterval for the rest of the connection.
 * @property {ErrorBody} [error] Error without a RequestID ends the connection.
 */

/**
 * SessionCheck proves that no commit had begun to end a session at a time of its client.
 * @typedef {object} SessionCheck
 * @property {number} time_ms TimeMs is the time of sending, on any clock of the client.
 * @property {boolean} [is_last] IsLast marks the unsolicited check that precedes the commit of the session's end. Its TimeMs is a lower bound of that commit's start.
 */

/**
 * Settings is the state of a lesson that teachers control. It is part of the roster.
 * @typedef {object} Settings
 * @property {boolean} [mute_all] MuteAll denies microphone and screen to students without PermissionSpeak.
 * @property {boolean} [locked] Locked refuses students and viewers who have not been members of the lesson. Those in the lobby keep waiting.
 * @property {boolean} [lobby] Lobby makes students and viewers who have not been members of the lesson wait for ActionAdmit.
 * @property {boolean} [chat_disabled] ChatDisabled restricts the chat to teachers.
 * @property {boolean} [cameras_disabled] CamerasDisabled and ScreensDisabled restrict those sources to teachers.
 * @property {boolean} [screens_disabled]
 * @property {boolean} [automatic_captions] AutomaticCaptions asks each member who speaks to send its utterances as Caption.Audio.
 * @property {AbsencePolicy} [teacher_absence] TeacherAbsence applies when the last teacher leaves the roster. Empty is AbsenceContinue. If the HTTP API or a schedule changes it after that, it applies at once.
 * @property {Recording} [recording] Recording is no part of a LessonPolicy, which has Record.
 */

/**
 * SlotStatus stands for ViewerStatus and LayerDemand while the forwarder has no gateway. It replaces the octet count in each slot's sender report, which a browser reads from bytesSent of remote-outbound-rtp. With a gateway, only a slot whose suspension or frame rate has just changed reports it. A client that is joined applies only those two, and only if no ViewerStatus has arrived for ViewerStatusPrecedence.
 * @typedef {object} SlotStatus
 */

/**
 * SourceID identifies a source within a meeting. It is the CSRC of forwarded packets.
 * @typedef {number} SourceID
 */

/**
 * SourceKind distinguishes the sources of one member.
 * @typedef {number} SourceKind
 */

/**
 * SpareTile is a further candidate for the tiles beside one that follows the speaker. Those show all candidates except the speaker or, if that is none of them, except SurplusID.
 * @typedef {object} SpareTile
 * @property {SourceID} [source_id] SourceID is by default that of the tile that follows the speaker.
 * @property {number} [index] Index is its position among the candidates, which are in the order of priority.
 * @property {SourceID} [surplus_id] SurplusID is by default the spare source.
 */

/**
 * Speaker names the dominant speaker and the one before it by member index. Zero is nobody.
 * @typedef {object} Speaker
 * @property {number} current
 * @property {number} [previous]
 * @property {string} [current_id] CurrentID and PreviousID are their participant IDs, also while they are not members.
 * @property {string} [previous_id]
 */

/**
 * StudentColumns lists students whose entries have only an ID, an index and a name, in under half of the bytes. The columns have equal lengths.
 * @typedef {object} StudentColumns
 * @property {string[]} ids
 * @property {number[]} indexes
 * @property {string[]} names
 */

/**
 * Subscribe replaces the tiles on all transports of the session.
 * @typedef {object} Subscribe
 * @property {Tile[]} [tiles] Tiles has the highest priority first. Slots and sources are distinct.
 */

/**
 * TURN lets a client reach the forwarders through a relay. It has the form of the browsers' RTCIceServer.
 * @typedef {object} TURN
 * @property {string[]} urls URLs has the preferred server first. A client that needs TURN allocates on all, so that the loss of one costs no handshake.
 * @property {string} username
 * @property {string} credential
 */

/**
 * Tile maps a video source to a receive slot.
 * @typedef {object} Tile
 * @property {number} slot
 * @property {SourceID} source_id
 * @property {number} max_layer
 * @property {boolean} [follows_speaker] FollowsSpeaker lets the forwarder put the dominant speaker's camera into this slot while it has no gateway. See SourceSelectedCamera. The next Subscribe ends this.
 * @property {SpareTile} [spare] Spare says how the other tiles change then.
 */

/**
 * Timetable replaces what a client knows of its meeting's scheduled lessons. A client whose token names a lesson gets only Lesson.
 * @typedef {object} Timetable
 * @property {Lesson} [lesson] Lesson is the client's own. It is zero in an unscheduled lesson.
 * @property {Lesson} [previous] Previous and Next are the lessons to which the client may change, or zero.
 * @property {Lesson} [next]
 * @property {boolean} [next_is_open] NextIsOpen means that a token without a lesson now leads to Next.
 * @property {boolean} [previous_is_open] PreviousIsOpen means that such a token now leads to Previous.
 */

/**
 * TokenCheck is the answer to POST /check-token.
 * @typedef {object} TokenCheck
 * @property {ErrorBody} [error] Error is the refusal that a join with the token would get.
 * @property {string[]} [gateway_urls] GatewayURLs has base URLs of gateways from a random index, for a join whose handshakes this gateway refuses.
 * @property {boolean} [can_record] CanRecord is Joined.CanRecord.
 * @property {RecordingScope} [record] Record and RecordPaused are as in Lesson, for the lesson that a join with the token would enter.
 * @property {boolean} [record_paused]
 * @property {boolean} [record_unknown] RecordUnknown means that the lesson's state could not be read, so it may be recorded. Record is then ScopeEveryone.
 */

/**
 * TransportReference names a transport and the forwarder incarnation of its Answer.
 * @typedef {object} TransportReference
 * @property {number} transport_id
 * @property {number} forwarder
 */

/**
 * UplinkTimeout says each second that the forwarder receives nothing on a transport. The client cannot notice that, because it still receives. It answers with ReportSilence, which shows that it is present.
 * @typedef {object} UplinkTimeout
 * @property {number} transport_id
 * @property {boolean} [has_failed] HasFailed is set after PathFailureTimeout. The client then replaces the transport.
 */

/**
 * ViewerStatus describes the viewer's downlink. Like LayerDemand, it holds until the next one, also after an Adopt.
 * @typedef {object} ViewerStatus
 * @property {number} transport_id
 * @property {number} estimate_kbps
 * @property {SourceID[]} [suspended] Suspended lists the subscribed sources that are paused for lack of bandwidth, or because of Overloaded.
 * @property {SourceID[]} [reduced_frame_rate] ReducedFrameRate lists the subscribed sources of which the link carries only the lowest temporal layer.
 * @property {boolean} [overloaded] Overloaded means that the forwarder withholds tiles, because failures have exceeded the failover reserve.
 * @property {boolean} [layout_refused] LayoutRefused means that the tiles exceed Join.SlotLayers and the forwarder is full. It sends the part that is reserved, and the rest as soon as it has capacity.
 */

/**
 * Vote is a student's or a viewer's request. Each participant has one vote per poll, which is final.
 * @typedef {object} Vote
 * @property {number} poll_id
 * @property {number} option Option is an index of PollDefinition.Options.
 */

/**
 * Waiting says that a Join is in the lobby, at most until its token expires. The lobby is stored: a participant departs with Leave, or after gateway.member_timeout without a connection. A Join that is repeated with its SessionID after ActionRemove or ActionEnd gets CodeRemoved or CodeMeetingEnded.
 * @typedef {object} Waiting
 * @property {string[]} [gateway_urls] GatewayURLs and GatewayZones are as in Joined.
 * @property {string[]} [gateway_zones]
 */

export {};
