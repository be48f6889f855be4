/** @import { Action, CaptionMessage, ChatMessage, Lobby, LobbyParticipant, Member, Moderate, Offer, Poll, ServerMessage, Timetable } from './messages.js' */
/** @import { CaptionOptions } from './captions.js' */
/** @import { ChatAudience } from './chat.js' */
/** @import { SavedMembership } from './membership.js' */
/** @import { SourceVersions } from './publications.js' */
/** @import { SourceKind, TileRequest } from './sources.js' */

import { buildCaption, CaptionReceiver } from './captions.js';
import { ChatReceiver, validateAudience } from './chat.js';
import { GatewayConnection } from './connection.js';
import { validateGatewayURLs } from './gateway_list.js';
import { probeGateway } from './gateway_probe.js';
import { ContactTimer } from './contact_timer.js';
import { MediaConnection } from './media.js';
import { Publications } from './publications.js';
import { getGeneration, Roster } from './roster.js';
import { createEndedError, SignalingError } from './signaling_error.js';
import { getSourceID, SOURCE_KINDS, validateSource, validateTileRequests } from './sources.js';
import { IS_FIREFOX } from './transport.js';
import { VersionHistory } from './version_history.js';
import { OWN_SOURCE_ID } from './voice_activity.js';

/**
 * @typedef {object} SessionOptions
 * @property {string[]} gatewayURLs Base URLs, tried in order.
 * @property {string} token
 * @property {number} [lessonID] Selects a scheduled lesson, for a token that names none.
 * @property {number[]} [slotLayers] The expected top layer of each video slot, by default [2, 0, 0, 0, 0]. The servers reserve capacity for them.
 * @property {number} [maxSlotCount] The most tiles at once, up to 32. By default, the length of slotLayers.
 *   The first setTiles beyond that length replaces the media connection.
 * @property {SuspendedSession | null} [suspended] The result of suspend() in an earlier page, whose session continues.
 */

/**
 * @typedef {object} SuspendedSession Can be stored as JSON.
 * @property {string} sessionID
 * @property {string} participantID
 * @property {number} lessonID
 * @property {Timetable} [timetable]
 * @property {string[]} gatewayURLs
 * @property {number} seenVersion
 * @property {number} [room]
 * @property {SourceVersions} sourceVersions
 * @property {number} lastTransportID
 * @property {number} contactUnixMs
 * @property {number} [requestUnixMs]
 * @property {boolean} isHandRaised
 * @property {SavedMembership['counters']} counters
 */

/**
 * `refused` is retried automatically. `waiting` is the lobby. `ended` is final.
 * @typedef {'idle' | 'joining' | 'refused' | 'waiting' | 'joined' | 'reconnecting' | 'ended'} SessionState
 */

/** @typedef {Omit<Moderate, 'action' | 'participant_id' | 'duration_s'> & {lobbyVersion?: number, durationSeconds?: number}} ActionParameters */

/**
 * @typedef {object} SessionEventMap
 * @property {Event} change Any property may have changed.
 * @property {CustomEvent<ChatMessage>} chat A join replays the lesson's earlier messages. Assign their text to `textContent`.
 * @property {CustomEvent<CaptionMessage>} caption
 * @property {Event} chatgap Messages may be missing before the next one.
 * @property {CustomEvent<SourceKind> & {isAfterRestore: boolean, isAfterMove: boolean}} unpublished A teacher or a setting has stopped the source. Stop its track.
 *   With `isAfterRestore`, a restore of the store from before the source's start may have done so. With `isAfterMove`, a change of room has.
 */

/**
 * @typedef {<Type extends keyof SessionEventMap>(type: Type, listener: (event: SessionEventMap[Type]) => void, options?: boolean | AddEventListenerOptions) => void} ListenerMethod
 */

const SessionEventTarget = /** @type {new () => {addEventListener: ListenerMethod, removeEventListener: ListenerMethod} & EventTarget} */ (EventTarget);

const DEFAULT_SLOT_LAYERS = [2, 0, 0, 0, 0];
const LEAVE_TIMEOUT_MS = 2000;
const STOP_SOURCES_REQUEST = { change: { microphone: false, camera: false, screen: false } };

/** @param {Error | null} error */
const isExpiry = (error) => error instanceof SignalingError && error.code === 'session_ended';

/**
 * One participant's membership and media in a meeting. SessionEventMap lists its events.
 *
 * A request is applied at most once. If its session ends or is replaced first, the promise resolves if it was applied, and
 * rejects with `session_ended` if it was not. It rejects with `outcome_unknown` if that, or a moderation's enforcement,
 * is not known. A publish or setHand that was not applied continues in the next session.
 */
export class MeetingSession extends SessionEventTarget {
  /** @type {SessionState} */
  state = 'idle';
  /** @type {Error | null} The cause of the state `refused` or `ended`. Its code is `unavailable` if the WebSocket did not open. Null after leave(). */
  error = null;
  /** Member indexes of the dominant speaker and of the one before. Zero is nobody. */
  speaker = { current: 0, previous: 0 };
  /** @type {ServerMessage['speaker']} */
  #lastSpeakerMessage;
  /** @type {Lobby} The waiting participants. Only teachers get them. */
  lobby = { count: 0 };
  /** @type {LobbyParticipant[]} The lesson's banned participants. Only teachers get them. */
  bans = [];
  /** @type {number[]} The indexes of the members who have had no connection for 3 s. Above 100 members, it has only teachers. */
  disconnectedIndexes = [];
  /** @type {Timetable} The scheduled lesson and its neighbors. */
  timetable = {};
  /** The cluster has a storage for recordings. */
  canRecord = false;
  /** The cluster has a speech-to-text server. */
  canTranscribe = false;
  /** @type {Poll | undefined} The lesson's latest poll. */
  poll;
  /** True from the call of leave() on. */
  isLeaving = false;

  #options;
  /** Empty until the current session is acknowledged. */
  #participantID = '';
  /** Zero until any session is acknowledged. */
  #lessonID = 0;
  /** The highest roster version of any session. The gateway lets no rejoin or change undo a later action of a teacher. */
  #seenVersion = 0;
  #versionHistory = new VersionHistory();
  /** @type {ServerMessage['recording_notice']} Waits for a snapshot. */
  #unconfirmedNotice;
  /** When the member last received a message. The wall clock also runs while the computer sleeps. */
  #contactTimer = new ContactTimer();
  /** When the participant asked for the join. */
  #requestUnixMs = 0;
  /** The time from then until the current connection opened. It is constant, so that a gateway parses a repeated join once. */
  #joinAgeMs = 0;
  /** The room for which the participant has turned the sources on. */
  #lastRoom = 0;
  /** The cluster generation of the roster that had #lastRoom, or 0. */
  #roomGeneration = 0;
  /** Whether a replacement session raises the hand. */
  #isHandRaised = false;
  /** Counts the calls of setHand(false) that have no outcome yet, and that the roster may lag behind. */
  #pendingLoweringCount = 0;
  /** The forwarders have not confirmed the last action of a teacher. */
  #isEnforcing = false;
  /** The owner gateway's wall clock less performance.now(), which no step of the local clock changes. */
  #clockOffsetMs = performance.timeOrigin;
  #roster = new Roster();
  #isResyncPending = false;
  #chat = new ChatReceiver(this);
  #captions = new CaptionReceiver(this);
  /** @type {GatewayConnection} */
  #connection;
  /** @type {MediaConnection} */
  #media;
  /** @type {Offer | undefined} Set until a join with it is acknowledged. */
  #joinOffer;
  #publications;
  /** @type {TileRequest[]} */
  #tileRequests = [];

  /** @param {SessionOptions} options */
  constructor(options) {
    super();
    if (!globalThis.MediaStream) throw new Error('MeetingSession needs the WebRTC of a browser, but MediaStream is undefined');
    validateGatewayURLs(options.gatewayURLs);
    const { suspended } = options;
    this.#options = { ...options, slotLayers: options.slotLayers ?? DEFAULT_SLOT_LAYERS };
    this.#connection = this.#createConnection(options);
    this.#media = this.#createMedia();
    this.#publications = new Publications(suspended?.sourceVersions);
    if (!suspended) return;
    this.#participantID = suspended.participantID;
    this.#lessonID = suspended.lessonID;
    this.timetable = suspended.timetable ?? {};
    this.#seenVersion = suspended.seenVersion ?? 0;
    this.#lastRoom = suspended.room ?? 0;
    this.#roomGeneration = this.#getRosterGeneration();
    this.#versionHistory.addVersion(performance.now(), this.#seenVersion);
    this.#contactTimer.contactUnixMs = suspended.contactUnixMs;
    this.#isHandRaised = suspended.isHandRaised;
    // An adoption whose message the earlier page missed has used the next ID.
    this.#media.lastTransportID = suspended.lastTransportID + 1;
  }

  /** @returns {Member[]} In the order of joining. */
  get members() {
    return [...this.#roster.members.values()].sort((first, second) => first.index - second.index);
  }

  /** @returns {Member | undefined} */
  get self() {
    return this.#roster.members.get(this.#participantID);
  }

  /** The breakout rooms, while they are open. */
  get rooms() {
    return this.#roster.rooms;
  }

  /** The participant's breakout room, or 0 for the main room. */
  get room() {
    return this.self?.room ?? 0;
  }

  /** The members whose media the participant can receive. */
  get roomMembers() {
    const { room } = this;
    return this.members.filter((member) => (member.room ?? 0) === room);
  }

  /** The time until the breakout rooms close, or null without a timer. */
  get remainingRoomMs() {
    const endUnixMs = this.rooms?.end_unix_ms;
    return endUnixMs ? Math.max(endUnixMs - performance.now() - this.#clockOffsetMs, 0) : null;
  }

  /** Zero until the first join is acknowledged. */
  get lessonID() {
    return this.#lessonID;
  }

  /** The highest version of the roster that the client has had. */
  get rosterVersion() {
    return this.#seenVersion;
  }

  /** The known gateways, starting with the one that answered last. Pass them to the next session. */
  get gatewayURLs() {
    return this.#connection.membership.listGatewayURLs();
  }

  /** The meeting's settings, which teachers control. */
  get settings() {
    return this.#roster.settings;
  }

  /** One track for each of the three members who are heard. The stream changes with the media connection. */
  get audioStream() {
    return this.#media.audioStream;
  }

  /** The forwarder's estimate of the downlink, or zero. */
  get estimateKbps() {
    return this.#media.estimateKbps;
  }

  /** From 0 to 2. The camera omits that many layers because the CPU is overloaded, and the page should show less video. */
  get cpuLimitLevel() {
    return this.#media.cpuMonitor.level;
  }

  /** The tiles exceed slotLayers and the forwarder is full, so only a part of them is delivered. */
  get isLayoutRefused() {
    return this.#media.isLayoutRefused;
  }

  /** Whether tiles are suspended because the servers lack capacity. */
  get isServerOverloaded() {
    return this.#media.isServerOverloaded;
  }

  /** The state of the media path in each direction, from the loss, delay and capacity of the last 4 s. */
  get quality() {
    return this.#media.getQuality();
  }

  /** `speaker.current` while that member is audible, else zero. */
  get audibleSpeakerIndex() {
    const { current: index } = this.speaker;
    const isAudible = this.#media.voiceActivity.isActive(index === this.self?.index ? OWN_SOURCE_ID : getSourceID({ index }, 'microphone'));
    return isAudible && this.isMediaConnected ? index : 0;
  }

  get isMediaConnected() {
    return this.#media.transport?.isConnected() ?? false;
  }

  /** The `id` of the first unanswered chat message if it may have been stored, else an empty string. */
  get unconfirmedChatID() {
    return this.#connection.membership.findUnconfirmedChatID();
  }

  /**
   * Starts joining. Watch `state` for the result. A session that expires during a sleep or an outage of under 10 minutes is
   * replaced, with its tiles, and with the sources and raised hand that no teacher has stopped. That needs an unexpired
   * token, and fails if the lesson has ended, or the participant was removed or has joined elsewhere. So does an unanswered join.
   */
  async join() {
    if (this.state !== 'idle') throw new Error(`join() needs the state idle, but it is ${this.state}`);
    this.#requestUnixMs = this.#options.suspended?.requestUnixMs ?? Date.now();
    this.#contactTimer.contactUnixMs ||= Date.now();
    if (!this.#options.suspended) this.#contactTimer.recordAcknowledgement();
    this.#setState('joining', null);
    if (this.#options.suspended?.lessonID) {
      // The change that suspend() sent may have been lost.
      this.#connection.sendRequest(STOP_SOURCES_REQUEST).catch(() => {});
      for (const [kind, track] of this.#publications.tracks) this.publish(kind, track).catch(() => {});
    }
    await this.#openConnection();
  }

  /** Leaves the meeting. If the request is lost, the roster entry expires. */
  async leave() {
    this.isLeaving = true;
    this.#media.close();
    if (this.state === 'waiting') this.#connection.membership.leaveLobby();
    if (this.#participantID && !this.#hasEnded()) {
      const timeout = new Promise((resolve) => setTimeout(resolve, LEAVE_TIMEOUT_MS));
      await Promise.race([this.#connection.sendRequest({ leave: {} }).catch(() => {}), timeout]);
    }
    this.#end(null);
  }

  /**
   * Ends this object without leaving, for `pagehide`, and turns the sources off. Unless another page resumes the session, it expires.
   * @returns {SuspendedSession | null} Null if there is no session to resume.
   */
  suspend() {
    const { membership } = this.#connection;
    const canContinue = (this.#lessonID !== 0 || membership.getSavedState().sessionID !== '') && !this.isLeaving && !this.#hasEnded();
    // The others would see a frozen picture until then.
    if (canContinue && this.#participantID) this.#connection.sendFinalChange(STOP_SOURCES_REQUEST);
    this.#end(null);
    if (!canContinue) return null;
    return {
      ...membership.getSavedState(),
      participantID: this.#participantID,
      lessonID: this.#lessonID,
      timetable: this.timetable,
      gatewayURLs: this.gatewayURLs,
      seenVersion: this.#seenVersion,
      room: this.#lastRoom,
      sourceVersions: this.#publications.getRestorableVersions(this.#seenVersion),
      lastTransportID: this.#media.lastTransportID,
      contactUnixMs: this.#contactTimer.contactUnixMs,
      requestUnixMs: this.#requestUnixMs,
      isHandRaised: this.#isHandRaised,
    };
  }

  /**
   * Publishes a track, or stops with null. It may be called before join().
   * @param {SourceKind} kind
   * @param {MediaStreamTrack | null} track
   * @param {{isNewChoice?: boolean, isScreenAudioOnly?: boolean}} [options] After a reload, a source that a teacher has stopped since is refused, unless isNewChoice is true.
   *   That is the default after 10 s, once the page has had a click or key press.
   *   isScreenAudioOnly says that a `microphone` track has only a shared screen's sound. It sets `screen_audio_only` until the session ends.
   * @returns {Promise<void>} Rejected with a SignalingError if the member may not publish it.
   */
  async publish(kind, track, { isNewChoice, isScreenAudioOnly } = {}) {
    validateSource(kind, track);
    if (track && this.#publications.isForbiddenRestoration(kind, isNewChoice)) {
      queueMicrotask(() => this.#dispatchUnpublished(kind, true, false));
      throw new SignalingError({ code: 'forbidden', message: `a restore of the store has changed the room in which the ${kind} was turned on` });
    }
    if (this.state === 'idle') {
      this.#publications.tracks.set(kind, track);
      return this.#media.setLocalTrack(kind, track);
    }
    // The request is queued at once, so that the calls take effect in their order.
    const change = { ...this.#publications.beginChange(kind, track, this.#seenVersion, isNewChoice), ...(isScreenAudioOnly && { screen_audio_only: true }) };
    const request = this.#connection.sendRequest({ change }).finally(() => {
      this.#publications.finishChange(kind);
      this.#stopDeniedSources();
    });
    await Promise.all([this.#media.setLocalTrack(kind, track), request]);
  }

  /** @param {boolean} isRaised */
  async setHand(isRaised) {
    this.#isHandRaised &&= isRaised;
    if (!isRaised) this.#pendingLoweringCount++;
    await this.#connection.sendRequest({ change: { hand: isRaised } }).finally(() => {
      if (!isRaised) this.#pendingLoweringCount--;
    });
  }

  /**
   * @param {string} text At most MAX_CHAT_BYTES in UTF-8.
   * @param {ChatAudience} [audience] A message to a room is refused if the participant has left it.
   * @returns {Promise<void>} Resolved once the message is stored and the members have been sent it. Messages keep their order.
   */
  async sendChat(text, audience = this.self ? { room: this.room } : {}) {
    validateAudience(audience);
    await this.#connection.sendRequest({ chat: { text, ...audience } });
  }

  /**
   * @param {string | {audio: Uint8Array, format: string}} content A text of at most MAX_CAPTION_BYTES, or one utterance for `settings.automatic_captions`.
   * @param {CaptionOptions} [options]
   * @returns {Promise<void>} Resolved once the caption is stored. Captions keep their order.
   */
  async sendCaption(content, options = {}) {
    await this.#connection.sendRequest({ caption: buildCaption(content, { room: this.room, ...options }, this.#clockOffsetMs + performance.now() - Date.now(), this.#versionHistory) });
  }

  /** @param {number} room A student needs `rooms.self_select`. */
  async enterRoom(room) {
    await this.#connection.sendRequest({ change: { room } });
  }

  /**
   * @param {number} pollID
   * @param {number} option An index of the poll's options.
   * @returns {Promise<void>} Resolved once the vote is stored. It is final.
   */
  async vote(pollID, option) {
    await this.#connection.sendRequest({ vote: { poll_id: pollID, option } });
  }

  /**
   * Performs a teacher's action. docs/protocol.md lists the actions.
   * @param {Action} action
   * @param {{participantID?: string} & ActionParameters} [parameters] `admit_all` admits those who waited at lobbyVersion.
   * @returns {Promise<void>} Resolved once the action is durable and the forwarders enforce it. After `end`, no connection is left to confirm that.
   */
  async moderate(action, { participantID, durationSeconds, lobbyVersion = action === 'admit_all' ? this.lobby.version : undefined, ...parameters } = {}) {
    await this.#connection.sendRequest({ moderate: { action, participant_id: participantID, duration_s: durationSeconds, ...parameters }, lobby_version: lobbyVersion });
    while (this.#isEnforcing && !this.#hasEnded()) await new Promise((resolve) => this.addEventListener('change', resolve, { once: true }));
    if (this.#isEnforcing && action !== 'end') {
      throw new SignalingError({ code: 'outcome_unknown', message: `The action ${action} is stored, but the session ended before the forwarders confirmed it.` });
    }
  }

  /**
   * Selects the video to receive.
   * @param {TileRequest[]} requests
   */
  setTiles(requests) {
    validateTileRequests(requests);
    this.#tileRequests = requests;
    this.#media.setTiles(requests);
  }

  /**
   * @param {number} sourceID
   * @returns {MediaStreamTrack | null} Null until the source's first picture. The track changes if a failover needs a new connection.
   */
  getVideoTrack(sourceID) {
    return this.#media.getVideoTrack(sourceID);
  }

  /**
   * @param {number} sourceID
   * @returns {boolean} True while the source is paused for lack of bandwidth.
   */
  isSuspended(sourceID) {
    return this.#media.suspendedSourceIDs.has(sourceID);
  }

  /**
   * @param {number} sourceID
   * @returns {boolean} True while the link carries only the source's lowest temporal layer.
   */
  hasReducedFrameRate(sourceID) {
    return this.#media.reducedSourceIDs.has(sourceID);
  }

  /** @returns {Promise<RTCStatsReport | undefined>} The statistics of the newest transport. */
  async getStats() {
    return this.#media.transport?.getStats();
  }

  /** @param {SessionOptions} options */
  #createConnection({ gatewayURLs, suspended }) {
    const saved = suspended ? { sessionID: suspended.sessionID, counters: suspended.counters, isMember: Boolean(suspended.participantID), hasJoined: Boolean(suspended.lessonID) } : undefined;
    return new GatewayConnection([...(suspended?.gatewayURLs ?? []), ...gatewayURLs], {
      createJoin: (isResume) => this.#createJoin(isResume),
      findSilentZone: () => this.#media.findSilentForwarder()?.zone,
      onOpened: () => this.#handleOpening(),
      onMessage: (message) => this.#handleMessage(message),
      onInterrupted: (error) => this.#handleInterruption(error),
      onFailed: (error) => this.#handleFailure(error),
    }, { saved, probeGateway: IS_FIREFOX ? probeGateway : undefined });
  }

  #createMedia() {
    return new MediaConnection(this.#options.slotLayers.length, this.#options.maxSlotCount ?? 0, {
      send: (body) => this.#connection.membership.send(body),
      sendWhileResuming: (body) => this.#connection.membership.sendWhileResuming(body),
      sendOffer: (offer) => this.#connection.sendRequest({ offer }),
      onChange: () => this.#dispatchChange(),
      onSpeakerSelected: (index) => {
        if (index !== this.speaker.current) this.speaker = { current: index, previous: this.speaker.current };
        this.#dispatchChange();
      },
      // The pictures of a selection can be shown after a newer message of the gateway, which does not repeat it.
      onSelectionEnded: () => {
        this.#applySpeakerMessage(this.#lastSpeakerMessage);
        this.#dispatchChange();
      },
      onPathRecovered: () => this.#connection.handlePathRecovery(),
      getJoinedDurationMs: () => this.#connection.getJoinedDurationMs(),
      onAddressChange: () => this.#connection.handleAddressChange(),
      onFailed: (error) => this.#handleFailure(error),
    });
  }

  /** @param {ServerMessage['speaker']} speaker */
  #applySpeakerMessage(speaker) {
    if (!speaker) return;
    this.#lastSpeakerMessage = speaker;
    this.speaker = { current: speaker.current, previous: speaker.previous ?? 0 };
  }

  async #openConnection() {
    try {
      this.#joinOffer = await this.#media.createOffer();
      if (!this.#hasEnded()) this.#connection.open();
    } catch (error) {
      this.#end(/** @type {Error} */ (error));
    }
  }

  /** After a long sleep or outage, the meeting may have forgotten a removal or an end, so only a resume may follow. */
  #handleOpening() {
    this.#joinAgeMs = Math.max(Date.now() - this.#requestUnixMs, 1);
    if (!this.#participantID && !this.#contactTimer.hasRecentContact()) this.#end(createEndedError());
  }

  /** @param {Error} error */
  #handleFailure(error) {
    if (isExpiry(error) && this.#participantID && !this.isLeaving && !this.#hasEnded() && this.#contactTimer.hasRecentContact()) this.#replaceSession(error);
    else this.#end(error);
  }

  /**
   * Joins again after the roster entry has expired, as it does during a long sleep or network outage.
   * @param {Error} cause
   */
  #replaceSession(cause) {
    this.#media.close();
    this.#connection.membership.replaceSession(cause);
    this.#media = this.#createMedia();
    this.#media.setTiles(this.#tileRequests);
    for (const [kind, track] of this.#publications.tracks) this.#media.setLocalTrack(kind, track).catch(reportError);
    this.#participantID = '';
    this.#roster = new Roster();
    this.speaker = { current: 0, previous: 0 };
    this.#lastSpeakerMessage = undefined;
    this.#setState('reconnecting', null);
    this.#openConnection();
  }

  /** @param {boolean} isResume */
  #createJoin(isResume) {
    const join = {
      token: this.#options.token,
      slot_layers: this.#options.slotLayers,
      compact_hands: true,
      compact_students: true,
      confirms_recording: true,
      chat_position: this.#chat.position,
      offer: this.#joinOffer,
      lesson_id: this.#lessonID,
    };
    if (!isResume) {
      // In a rejoin, a source with a change in progress is left to that change, which has its own roster version.
      const kinds = this.#lessonID ? this.#publications.listSettledKinds() : this.#publications.listActiveKinds();
      const state = Object.fromEntries(kinds.map((kind) => [kind, true]));
      const requestedLessonID = this.timetable.lesson?.id ?? this.#options.lessonID;
      return { ...join, state, requested_lesson_id: requestedLessonID, roster_version: this.#seenVersion, room: this.#lastRoom, age_ms: this.#lessonID ? undefined : this.#joinAgeMs };
    }
    return {
      ...join,
      resume: true,
      roster_version: this.#roster.version,
      assignment_epoch: this.#media.getAssignmentEpoch(),
      transports: this.#media.getTransportReferences(),
      speaker: this.#lastSpeakerMessage,
      silent_forwarder: this.#media.findSilentForwarder()?.incarnation,
      subscribe: { tiles: this.#media.tiles },
    };
  }

  /** @param {ServerMessage} message */
  #handleMessage(message) {
    if (message.joined) this.#contactTimer.recordAcknowledgement();
    else if (this.state === 'joined' || this.state === 'waiting' || !this.#lessonID) this.#contactTimer.recordMessage();
    if (Object.keys(message).length === 0) return;
    const previousGeneration = this.#getRosterGeneration();
    const previousSelf = this.self;
    this.#updateRoster(message);
    this.#applySpeakerMessage(message.speaker);
    this.#media.handleMessage(message);
    this.lobby = message.lobby ?? this.lobby;
    this.timetable = message.timetable ?? (message.joined ? {} : this.timetable);
    if (message.timetable) delete this.#options.lessonID;
    if (message.joined || message.poll) this.poll = message.poll;
    if (message.unix_ms) this.#clockOffsetMs = message.unix_ms - performance.now();
    if (message.joined || message.disconnections) this.disconnectedIndexes = message.disconnections?.indexes ?? [];
    if (message.bans) this.bans = message.bans.participants ?? [];
    if (message.joined || message.enforcement) this.#isEnforcing = message.enforcement?.pending ?? false;
    if (!this.#participantID && this.#isHandRaised && this.#lessonID === message.joined?.lesson_id) {
      this.#connection.sendRequest({ change: { hand: true, roster_version: this.#seenVersion } }).catch(() => {});
    }
    this.#seenVersion = Math.max(this.#seenVersion, this.#roster.version, message.joined?.roster_version ?? 0);
    this.#versionHistory.addVersion(performance.now(), this.#seenVersion);
    if (this.self) this.#isHandRaised = Boolean(this.self.hand_order) && this.#pendingLoweringCount === 0;
    const isMovedByRestore = this.#updateLastRoom();
    this.#chat.handleMessage(message);
    this.#captions.handleMessage(message);
    if (message.joined) {
      this.#participantID = message.joined.participant_id;
      this.#lessonID = message.joined.lesson_id;
      this.canRecord = message.joined.can_record ?? false;
      this.canTranscribe = message.joined.can_transcribe ?? false;
      this.#joinOffer = undefined;
      // The tiles may have changed since the join was sent.
      this.#media.sendSubscription();
      this.#setState('joined', null);
    } else if (message.waiting) {
      this.#setState('waiting', null);
    } else {
      this.#dispatchChange();
    }
    const isAfterRestore = previousGeneration !== 0 && previousGeneration !== this.#getRosterGeneration();
    const isAfterMove = previousSelf !== undefined && previousSelf.room !== this.self?.room;
    this.#stopDeniedSources(isAfterRestore, isAfterMove);
    if (isMovedByRestore) this.#stopRoomSources();
    if (message.roster) this.#repeatLostStops();
    this.#confirmRecording(message);
  }

  /**
   * Permits the recording of the participant, after the event `change` with a roster that shows it.
   * @param {ServerMessage} message
   */
  #confirmRecording({ recording_notice: notice = this.#unconfirmedNotice }) {
    this.#unconfirmedNotice = this.#isResyncPending ? notice : undefined;
    if (notice && !this.#isResyncPending) this.#connection.membership.send({ confirm_recording: notice });
  }

  /** A preview, and the empty roster between two sessions, have no version of their own. */
  #getRosterGeneration() {
    return getGeneration(this.#roster.version || this.#seenVersion);
  }

  /** Turns off each source that is on in the roster but has no track, as after a restore of the store. A later publish() is queued behind it. */
  #repeatLostStops() {
    const kinds = SOURCE_KINDS.filter((kind) => this.self?.[kind] && !this.#publications.tracks.get(kind));
    if (kinds.length > 0) this.#connection.sendRequest({ change: Object.fromEntries(kinds.map((kind) => [kind, false])) }).catch(() => {});
  }

  /**
   * Stops sending each source that the roster has turned off. The forwarder already discards it.
   * @param {boolean} [isAfterRestore] The roster is the first of a new cluster generation.
   * @param {boolean} [isAfterMove] The roster has changed the room.
   */
  #stopDeniedSources(isAfterRestore = false, isAfterMove = false) {
    const { self } = this;
    if (!self || this.#hasEnded()) return;
    for (const kind of this.#publications.listSettledKinds().filter((kind) => !self[kind])) {
      this.#publications.tracks.set(kind, null);
      this.#media.setLocalTrack(kind, null).catch(reportError);
      this.#dispatchUnpublished(kind, isAfterRestore, isAfterMove);
    }
  }

  /** Returns whether the room differs from that of an earlier cluster generation. */
  #updateLastRoom() {
    if (!this.self) return false;
    const isMovedByRestore = this.room !== this.#lastRoom && this.#roomGeneration !== 0 && this.#roomGeneration !== this.#getRosterGeneration();
    this.#lastRoom = this.room;
    this.#roomGeneration = this.#getRosterGeneration();
    return isMovedByRestore;
  }

  /** Stops the sources that a return from a room stops. A restore of the store changes the room without doing so. */
  #stopRoomSources() {
    this.#publications.forbidMicrophoneRestoration();
    for (const kind of this.#publications.listActiveKinds().filter((kind) => kind !== 'camera')) {
      this.publish(kind, null).catch(() => {});
      this.#dispatchUnpublished(kind, true, false);
    }
  }

  /**
   * @param {SourceKind} kind
   * @param {boolean} isAfterRestore
   * @param {boolean} isAfterMove
   */
  #dispatchUnpublished(kind, isAfterRestore, isAfterMove) {
    this.dispatchEvent(Object.assign(new CustomEvent('unpublished', { detail: kind }), { isAfterRestore, isAfterMove }));
  }

  /** @param {ServerMessage} message */
  #updateRoster({ roster, delta, joined, acknowledgement }) {
    if (roster) this.#roster.applySnapshot(roster);
    if (roster || joined) this.#isResyncPending = false;
    const hasGap = delta !== undefined && !this.#roster.applyDelta(delta);
    const isBehind = (acknowledgement?.roster_version ?? 0) > this.#roster.version;
    if ((hasGap || isBehind) && !this.#isResyncPending) {
      this.#isResyncPending = true;
      this.#connection.membership.send({ resync: {} });
    }
  }

  /** @param {SignalingError | null} error */
  #handleInterruption(error) {
    // Only the next `joined` tells whether an action whose answer was lost is enforced.
    this.#isEnforcing = true;
    if (this.#lessonID) this.#setState('reconnecting', error);
    else this.#setState(error ? 'refused' : 'joining', error);
  }

  #hasEnded() {
    return this.state === 'ended';
  }

  /** @param {Error | null} error */
  #end(error) {
    if (this.#hasEnded()) return;
    this.#media.close();
    this.#connection.close(error);
    // After a leave whose acknowledgement was lost, the end is no error.
    this.#setState('ended', this.isLeaving && isExpiry(error) ? null : error);
  }

  /**
   * @param {SessionState} state
   * @param {Error | null} error
   */
  #setState(state, error) {
    this.state = state;
    this.error = error;
    this.#dispatchChange();
  }

  #dispatchChange() {
    this.dispatchEvent(new Event('change'));
  }
}
