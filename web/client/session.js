/** @import { Lobby, Member, Offer, ServerMessage } from './messages.js' */
/** @import { SourceKind, TileRequest } from './sources.js' */

import { GatewayConnection, SignalingError } from './connection.js';
import { MediaConnection } from './media.js';
import { Roster } from './roster.js';
import { SOURCE_KINDS } from './sources.js';

/**
 * @typedef {object} SessionOptions
 * @property {string[]} gatewayURLs Base URLs, tried in order.
 * @property {string} token
 * @property {number[]} [slotLayers] The expected top layer of each video slot. Its length is the most tiles at once.
 */

/**
 * `refused` is retried automatically. `waiting` is the lobby. `ended` is final.
 * @typedef {'idle' | 'joining' | 'refused' | 'waiting' | 'joined' | 'reconnecting' | 'ended'} SessionState
 */

const DEFAULT_SLOT_LAYERS = [2, 0, 0, 0, 0];
const LEAVE_TIMEOUT_MS = 2000;
/** After this time an unacknowledged join may have been applied and have expired, so a repetition needs a new session. */
const UNCERTAIN_JOIN_LIFETIME_MS = 10_000;

/**
 * One participant's stay in a meeting. Its events are:
 * - `change`: any property may have changed.
 * - `chat`: `detail` is a ChatMessage.
 * - `unpublished`: a teacher or a setting stopped the source whose kind is in `detail`.
 */
export class MeetingSession extends EventTarget {
  /** @type {SessionState} */
  state = 'idle';
  /** @type {Error | null} The cause of the state `refused` or `ended`. Null after leave(). */
  error = null;
  /** Member indexes of the dominant speaker and of the one before. Zero is nobody. */
  speaker = { current: 0, previous: 0 };
  /** @type {Lobby} The waiting participants. Only teachers get them. */
  lobby = { count: 0 };

  #options;
  #sessionID = '';
  #sessionStartTime = -Infinity;
  #participantID = '';
  #roster = new Roster();
  #isResyncPending = false;
  /** @type {GatewayConnection} */
  #connection;
  /** @type {MediaConnection} */
  #media;
  /** @type {Offer | undefined} */
  #joinOffer;
  /** @type {Partial<Record<SourceKind, boolean>>} */
  #initialState = {};
  /** While it is not zero, the roster may lag behind the local tracks. */
  #pendingPublishCount = 0;
  /** @type {Promise<unknown>} The gateway takes one roster request at a time. */
  #lastRosterRequest = Promise.resolve();

  /** @param {SessionOptions} options */
  constructor(options) {
    super();
    this.#options = { ...options, slotLayers: options.slotLayers ?? DEFAULT_SLOT_LAYERS };
    this.#connection = new GatewayConnection(options.gatewayURLs, {
      createJoin: (connectionSequence) => this.#createJoin(connectionSequence),
      onMessage: (message) => this.#handleMessage(message),
      onInterrupted: (error) => this.#handleInterruption(error),
      onFailed: (error) => this.#end(error),
    });
    this.#media = new MediaConnection(this.#options.slotLayers.length, {
      send: (body) => this.#connection.send(body),
      sendOffer: (offer) => this.#connection.sendRequest({ offer }),
      onChange: () => this.#dispatchChange(),
      onFailed: (error) => this.#end(error),
    });
  }

  /** @returns {Member[]} In the order of joining. */
  get members() {
    return [...this.#roster.members.values()].sort((first, second) => first.index - second.index);
  }

  /** @returns {Member | undefined} */
  get self() {
    return this.#roster.members.get(this.#participantID);
  }

  /** The meeting's settings, which teachers control. */
  get settings() {
    return this.#roster.settings;
  }

  /** The other members' audio. The stream is replaced after a change of forwarder. */
  get audioStream() {
    return this.#media.audioStream;
  }

  /** The forwarder's estimate of the downlink, or zero. */
  get estimateKbps() {
    return this.#media.estimateKbps;
  }

  get isMediaConnected() {
    return this.#media.transport?.isConnected() ?? false;
  }

  /** Starts joining. Watch `state` for the result. */
  async join() {
    if (this.state !== 'idle') throw new Error(`join() needs the state idle, but it is ${this.state}`);
    this.#setState('joining', null);
    try {
      this.#joinOffer = await this.#media.createOffer();
      if (!this.#hasEnded()) this.#connection.open();
    } catch (error) {
      this.#end(/** @type {Error} */ (error));
    }
  }

  /** Leaves the meeting. If the request is lost, the roster entry expires. */
  async leave() {
    this.#media.close();
    if (this.#participantID && !this.#hasEnded()) {
      const timeout = new Promise((resolve) => setTimeout(resolve, LEAVE_TIMEOUT_MS));
      await Promise.race([this.#sendRosterRequest({ leave: {} }).catch(() => {}), timeout]);
    }
    this.#end(null);
  }

  /**
   * Publishes a track, or stops with null. It may be called before join().
   * @param {SourceKind} kind
   * @param {MediaStreamTrack | null} track
   * @returns {Promise<void>} Rejected with a SignalingError if the member may not publish it.
   */
  async publish(kind, track) {
    this.#pendingPublishCount++;
    try {
      await this.#media.setLocalTrack(kind, track);
      if (this.state === 'idle') this.#initialState[kind] = track !== null;
      else await this.#sendRosterRequest({ change: { [kind]: track !== null } });
    } finally {
      this.#pendingPublishCount--;
      this.#stopDeniedSources();
    }
  }

  /** @param {boolean} isRaised */
  async setHand(isRaised) {
    await this.#sendRosterRequest({ change: { hand: isRaised } });
  }

  /** @param {string} text */
  async sendChat(text) {
    await this.#connection.sendRequest({ chat: { text } });
  }

  /**
   * Performs a teacher's action. docs/protocol.md lists the actions.
   * @param {string} action
   * @param {{participantID?: string, policy?: string}} [parameters]
   */
  async moderate(action, { participantID, policy } = {}) {
    await this.#sendRosterRequest({ moderate: { action, participant_id: participantID, policy } });
  }

  /**
   * Selects the video to receive.
   * @param {TileRequest[]} requests
   */
  setTiles(requests) {
    this.#media.setTiles(requests);
  }

  /**
   * @param {number} sourceID
   * @returns {MediaStreamTrack | null} Null until the source's first picture.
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

  /** @returns {Promise<RTCStatsReport | undefined>} The statistics of the newest transport. */
  async getStats() {
    return this.#media.transport?.peerConnection.getStats();
  }

  /** @param {object} body */
  #sendRosterRequest(body) {
    const response = this.#lastRosterRequest.then(() => {
      if (this.#hasEnded()) throw createEndedError();
      return this.#connection.sendRequest(body);
    });
    this.#lastRosterRequest = response.catch(() => {});
    return response;
  }

  /** @param {number} connectionSequence */
  #createJoin(connectionSequence) {
    if (!this.#participantID && performance.now() - this.#sessionStartTime > UNCERTAIN_JOIN_LIFETIME_MS) {
      // The higher suffix keeps a delayed join of the earlier ID from replacing this session.
      this.#sessionID = `${this.#sessionID.split('+')[0] || crypto.randomUUID()}+${connectionSequence}`;
      this.#sessionStartTime = performance.now();
    }
    const join = {
      token: this.#options.token,
      session_id: this.#sessionID,
      connection_sequence: connectionSequence,
      slot_layers: this.#options.slotLayers,
    };
    if (!this.#participantID) return { ...join, state: this.#initialState, offer: this.#joinOffer };
    return {
      ...join,
      resume: true,
      roster_version: this.#roster.version,
      transports: this.#media.getTransportReferences(),
      subscribe: { tiles: this.#media.tiles },
    };
  }

  /** @param {ServerMessage} message */
  #handleMessage(message) {
    if (Object.keys(message).length === 0) return;
    this.#updateRoster(message);
    if (message.speaker) this.speaker = { current: message.speaker.current, previous: message.speaker.previous ?? 0 };
    this.#media.handleMessage(message);
    this.lobby = message.lobby ?? this.lobby;
    for (const detail of message.chat ?? []) this.dispatchEvent(new CustomEvent('chat', { detail }));
    if (message.joined) {
      this.#participantID = message.joined.participant_id;
      // The tiles may have changed since the join was sent.
      this.#media.sendSubscription();
      this.#setState('joined', null);
    } else if (message.waiting) {
      this.#setState('waiting', null);
    } else {
      this.#dispatchChange();
    }
    this.#stopDeniedSources();
  }

  /** Stops sending each source that the roster has turned off. The forwarder already discards it. */
  #stopDeniedSources() {
    const { self } = this;
    if (!self || this.#pendingPublishCount > 0) return;
    for (const kind of SOURCE_KINDS.filter((kind) => !self[kind] && this.#media.hasLocalTrack(kind))) {
      this.#media.setLocalTrack(kind, null).catch(reportError);
      this.dispatchEvent(new CustomEvent('unpublished', { detail: kind }));
    }
  }

  /** @param {ServerMessage} message */
  #updateRoster({ roster, delta, joined, acknowledgement }) {
    if (roster) this.#roster.applySnapshot(roster);
    if (roster || joined) this.#isResyncPending = false;
    const hasGap = delta !== undefined && !this.#roster.applyDelta(delta);
    const isBehind = (acknowledgement?.roster_version ?? 0) > this.#roster.version;
    if ((hasGap || isBehind) && !this.#isResyncPending) {
      this.#isResyncPending = true;
      this.#connection.send({ resync: {} });
    }
  }

  /** @param {SignalingError | null} error */
  #handleInterruption(error) {
    if (this.#participantID) this.#setState('reconnecting', error);
    else this.#setState(error ? 'refused' : 'joining', error);
  }

  #hasEnded() {
    return this.state === 'ended';
  }

  /** @param {Error | null} error */
  #end(error) {
    if (this.#hasEnded()) return;
    this.#media.close();
    this.#connection.close(createEndedError());
    this.#setState('ended', error);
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

function createEndedError() {
  return new SignalingError({ code: 'session_ended', message: 'The session has ended.' });
}
