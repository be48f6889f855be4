// Types of the signaling messages. api/signaling is their definition.

/**
 * @typedef {object} Member
 * @property {string} id
 * @property {number} index
 * @property {string} [name]
 * @property {'teacher' | 'student' | 'viewer'} role
 * @property {boolean} [microphone]
 * @property {boolean} [camera]
 * @property {boolean} [screen]
 * @property {boolean} [spotlighted]
 * @property {boolean} [captioner]
 * @property {boolean} [asked_to_speak]
 * @property {'speak' | 'muted'} [permission]
 * @property {number} [room] The breakout room, from 1. Absent in the main room.
 * @property {number} [hand_order] Absent while the hand is down.
 */

/**
 * @typedef {object} Settings
 * @property {boolean} [mute_all]
 * @property {boolean} [locked]
 * @property {boolean} [lobby]
 * @property {boolean} [chat_disabled]
 * @property {boolean} [cameras_disabled]
 * @property {boolean} [screens_disabled]
 * @property {boolean} [automatic_captions]
 * @property {string} [teacher_absence]
 * @property {{status: 'waiting' | 'running' | 'paused', scope: RecordingScope}} [recording]
 */

/** @typedef {'teachers' | 'everyone'} RecordingScope */
/** @typedef {{id: string, name?: string}} LobbyParticipant */
/** @typedef {{count: number, participants?: LobbyParticipant[], version?: number}} Lobby */
/** @typedef {{id: string, participant_id: string, name?: string, text: string, unix_ms: number, to?: string, to_name?: string, all_rooms?: boolean, room?: number}} ChatMessage */
/** @typedef {{to?: string, all_rooms?: boolean, room?: number}} ChatAudience Has one of its properties. */
/** @typedef {{id: string, speaker_id?: string, name?: string, text: string, automatic?: boolean, room?: number, start_unix_ms: number, duration_ms?: number}} CaptionMessage */
/** @typedef {{count: number, self_select?: boolean, end_unix_ms?: number}} Rooms */
/** @typedef {{count: number, groups?: string[][], random?: boolean, self_select?: boolean}} RoomPlan */
/** @typedef {{question: string, options: string[], anonymous?: boolean}} PollDefinition */
/** @typedef {{participant_id: string, name?: string, option: number}} NamedVote */
/** @typedef {PollDefinition & {id: number, closed?: boolean, voted?: boolean, vote_count?: number, counts?: number[], votes?: NamedVote[]}} Poll */
/** @typedef {{policy?: string, scope?: RecordingScope, lobbyVersion?: number, rooms?: RoomPlan, room?: number, durationSeconds?: number, poll?: PollDefinition}} ActionParameters */
/** @typedef {{version?: number}} ChatPosition */
/** @typedef {{id: number, title?: string, start_unix_ms?: number, end_unix_ms?: number, record?: RecordingScope}} Lesson */
/** @typedef {{lesson?: Lesson, previous?: Lesson, next?: Lesson, next_is_open?: boolean, previous_is_open?: boolean}} Timetable */

/** @typedef {{ids: string[], indexes: number[], names: string[]}} StudentColumns */
/** @typedef {{version: number, members: Member[] | null, students?: StudentColumns, settings?: Settings, rooms?: Rooms}} RosterSnapshot */
/** @typedef {{from_version: number, version: number, removed?: string[], updated?: Member[], students?: StudentColumns, hands?: [number, number][], settings?: Settings, rooms?: Rooms}} RosterDelta */
/** @typedef {{slot: number, source_id: number, max_layer: number}} Tile */
/** @typedef {{transport_id: number, sdp: string, subscribe: {tiles: Tile[]}, estimate_kbps: number, supports_adoption: boolean}} Offer */
/** @typedef {{transport_id: number, sdp: string, forwarder: number}} Answer */
/** @typedef {{protocol: string, address: string, port: number}} Candidate */
/** @typedef {{transport_id: number, forwarder: number, ice_ufrag: string, ice_password: string, payload_types?: Record<string, number>, candidates: Candidate[]}} Adopt */
/** @typedef {{transport_id: number, forwarder: number}} TransportReference */
/** @typedef {{epoch: number, zone: string, forwarders: {incarnation: number, name: string, zone: string}[] | null}} Assignment */
/** @typedef {{code: string, message: string, retry_after_ms?: number, same_gateway?: boolean, other_zone?: boolean, last_request?: {request_id: number}}} ErrorBody */
/** @typedef {{gateway_urls?: string[], gateway_zones?: string[]}} GatewayList */
/** @typedef {Partial<Record<'change' | 'leave' | 'moderate' | 'chat' | 'vote' | 'caption' | 'offer', object>> & {lobby_version?: number}} RequestBody */

/**
 * @typedef {object} ServerMessage
 * @property {number} [request_id]
 * @property {Assignment} [assignment]
 * @property {RosterSnapshot} [roster]
 * @property {RosterDelta} [delta]
 * @property {{participant_id: string, member_index: number, lesson_id: number, roster_version: number, can_record?: boolean, can_transcribe?: boolean, turn?: {urls: string[], username: string, credential: string}} & GatewayList} [joined]
 * @property {{roster_version: number}} [acknowledgement]
 * @property {Answer} [answer]
 * @property {{transport_id: number, planned?: boolean}} [rehome]
 * @property {Adopt} [adopt]
 * @property {{current: number, previous?: number}} [speaker]
 * @property {{transport_id: number, estimate_kbps: number, suspended?: number[], reduced_frame_rate?: number[], layout_refused?: boolean, overloaded?: boolean}} [viewer_status]
 * @property {{source_id: number, layer_count: number}} [layer_demand]
 * @property {number} [heartbeat_interval_ms]
 * @property {GatewayList} [waiting]
 * @property {Timetable} [timetable]
 * @property {Lobby} [lobby]
 * @property {{participants?: LobbyParticipant[]}} [bans]
 * @property {{pending?: boolean}} [enforcement]
 * @property {number} [unix_ms]
 * @property {Poll} [poll]
 * @property {CaptionMessage[]} [captions]
 * @property {boolean} [chat_gap]
 * @property {ChatMessage[]} [chat]
 * @property {ChatPosition} [chat_position]
 * @property {ErrorBody} [error]
 */

export {};
