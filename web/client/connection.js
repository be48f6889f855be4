/** @import { ErrorBody, ServerMessage, Waiting } from './messages.js' */
/** @import { RequestBody } from './requests.js' */
/** @import { StallMonitor } from './stall_monitor.js' */

const SIGNALING_PATH = '/v1/signal?fragments=1';
const SUBPROTOCOL = 'galemeet.v1';
const MAX_MESSAGE_BYTES = 256 * 1024;
/** A ping can wait behind a long download. The gateway accepts an empty message instead of its pong. */
const PROGRESS_REPORT_BYTES = 8 * 1024;
const PROGRESS_REPORT_INTERVAL_MS = 3000;
const DEFAULT_HEARTBEAT_INTERVAL_MS = 1000;
/** How late a heartbeat may be. */
const HEARTBEAT_MARGIN_MS = 1000;
/** Replaces that margin once a forwarder of the gateway's zone has stopped too. */
const ZONE_LOSS_HEARTBEAT_MARGIN_MS = 200;
/** The TCP, TLS and WebSocket handshakes take one round trip each. */
const HANDSHAKE_ROUND_TRIP_COUNT = 3;
/** Bounds the measured round trip, which includes the delay of a busy gateway. */
const MAX_ROUND_TRIP_MS = 1000;
/**
 * Covers the handshakes at MAX_ROUND_TRIP_MS with a DNS query and one lost packet. A browser does not
 * show their progress, so the timeout grows by this much with each attempt that it ends.
 */
const CONNECT_TIMEOUT_MS = 5500;
const MAX_CONNECT_TIMEOUT_MS = 3 * CONNECT_TIMEOUT_MS;
/** TCP first repeats a handshake after this time (RFC 6298). */
const INITIAL_RETRANSMISSION_TIMEOUT_MS = 1000;
const LIVENESS_INTERVAL_MS = 100;
/** A browser runs the timers of a hidden page that plays no sound only this often. */
const HIDDEN_TIMER_INTERVAL_MS = 1000;
const MIN_RECONNECT_DELAY_MS = 50;
const MAX_RECONNECT_DELAY_MS = 3000;
/** Bounds the backoff after refusals, so that a member still reaches a gateway that serves again before it expires. */
const MAX_REFUSAL_BACKOFF_MS = 800;
/** The mean delay after a new session's WebSocket fails to open. It doubles with each failure. */
const UNOPENED_RETRY_INTERVAL_MS = 400;
/** The cause may be an outage, so with its jitter of 50% the delay stays within a member's. */
const MAX_UNOPENED_RETRY_INTERVAL_MS = MAX_RECONNECT_DELAY_MS / 1.5;

/** An explicit refusal by the service. */
export class SignalingError extends Error {
  /** @param {ErrorBody} body */
  constructor(body) {
    super(body.message);
    this.code = body.code;
    /** Zero if a retry cannot succeed. */
    this.retryAfterMs = body.retry_after_ms ?? 0;
    /** Only the meeting's owner has changed, so the next connection goes to the same gateway. */
    this.sameGateway = body.same_gateway ?? false;
    this.otherZone = body.other_zone ?? false;
    /** The last `change`, `leave` or `moderate` that an ended session applied, if the meeting remembers the session. */
    this.lastRequestID = body.last_request?.request_id;
    /** With `outcome_unknown` for a chat message, the `id` that it has if it was stored. */
    this.chatID = '';
  }
}

/** Returns the refusal of a request that was not applied before its session ended. */
export function createEndedError() {
  return new SignalingError({ code: 'session_ended', message: 'The session has ended.' });
}

/**
 * @typedef {object} ConnectionListener
 * @property {(connectionSequence: number) => object} createJoin Returns the join message of a new WebSocket.
 * @property {() => string | undefined} findSilentZone Returns the zone of a forwarder whose media has stopped.
 * @property {(gatewayURL: string, timeoutMs: number) => Promise<boolean | null>} [probeGateway] Precedes a WebSocket to a gateway whose last one did not open. Null is a timeout.
 * @property {StallMonitor} [stallMonitor]
 * @property {(gatewayURL: string, path: string, body: string) => void} sendBeacon
 * @property {(message: ServerMessage) => void} onMessage
 * @property {(error: SignalingError | null) => void} onInterrupted The connection will be retried.
 * @property {(error: SignalingError) => void} onFailed The connection will not be retried.
 */

/** @typedef {{connectionSequence: number, lastRequestID: number}} ConnectionCounters */

/**
 * @typedef {object} PendingRequest
 * @property {RequestBody} body
 * @property {number} uncertainAttemptCount The transmissions that may have been applied.
 * @property {(message: ServerMessage) => void} resolve
 * @property {(error: Error) => void} reject
 */

/** @param {string} gatewayURL */
const normalizeURL = (gatewayURL) => new URL(gatewayURL).origin;

/** One session's signaling: it fails over between gateways and repeats requests until they are answered. */
export class GatewayConnection {
  #gatewayURLs;
  #listener;
  #gatewayIndex = 0;
  /** @type {number | undefined} The gateway of the last message, until it has timed out. */
  #lastAnsweredIndex;
  /** @type {Map<string, string>} The zone of each announced gateway URL. */
  #gatewayZones = new Map();
  /** @type {string | undefined} The zone of the meeting's owner, until a reconnection has avoided it. */
  #ownerZone;
  /** @type {WebSocket | null} */
  #socket = null;
  /** @type {Set<string>} The gateways whose last WebSocket has not opened. */
  #unopenedURLs = new Set();
  /** @type {Promise<boolean | null> | undefined} The probe whose success opens the next WebSocket. */
  #probe;
  #isJoined = false;
  #hasJoined = false;
  /** True from a resume until its answer or sendWhileResuming. */
  #isResuming = false;
  #connectionSequence = 0;
  #failureCount = 0;
  /** Counts down with the liveness timer, not with the clock, so that a stalled page does not time out. */
  #remainingSilenceMs = 0;
  /** Whether the gateway has sent a message since the media stopped. */
  #hasOutlastedMedia = false;
  #heartbeatIntervalMs = DEFAULT_HEARTBEAT_INTERVAL_MS;
  #connectTimeoutMs = CONNECT_TIMEOUT_MS;
  #roundTripMs = 0;
  #openTimeMs = 0;
  #joinTimeMs = 0;
  #livenessTimer = 0;
  /** When #remainingSilenceMs last changed. */
  #livenessTimeMs = 0;
  #reconnectTimer = 0;
  #lastRequestID = 0;
  /** Zero when the next join is a new request. */
  #joinRequestID = 0;
  /** @type {Map<number, PendingRequest>} */
  #pendingRequests = new Map();
  #memberIndex = 0;

  /**
   * @param {string[]} gatewayURLs
   * @param {ConnectionListener} listener
   * @param {ConnectionCounters} [counters] Those of an earlier connection of the same session.
   */
  constructor(gatewayURLs, listener, counters) {
    if (counters) [this.#connectionSequence, this.#lastRequestID, this.#hasJoined] = [counters.connectionSequence, counters.lastRequestID, true];
    this.#gatewayURLs = [...new Set(gatewayURLs.map(normalizeURL))];
    this.#listener = listener;
  }

  /** @returns {ConnectionCounters} */
  getCounters() {
    return { connectionSequence: this.#connectionSequence, lastRequestID: this.#lastRequestID };
  }

  /** Returns the known gateways from firstIndex on. By default, that is the one most likely to answer. */
  listGatewayURLs(firstIndex = this.#lastAnsweredIndex ?? this.#gatewayIndex) {
    return [...this.#gatewayURLs.slice(firstIndex), ...this.#gatewayURLs.slice(0, firstIndex)];
  }

  open() {
    this.#livenessTimer = setInterval(() => this.#checkLiveness(), LIVENESS_INTERVAL_MS);
    globalThis.addEventListener?.('online', this.handleAddressChange);
    this.#connect();
  }

  /** Returns the `id` of the unanswered chat message if that may have been stored, else an empty string. */
  findUnconfirmedChatID() {
    const entry = [...this.#pendingRequests].find(([, request]) => request.body.chat && request.uncertainAttemptCount > 0);
    return entry ? `${this.#memberIndex}.${entry[0]}` : '';
  }

  /** @param {Error | null} cause Why the session has ended. */
  close(cause) {
    clearInterval(this.#livenessTimer);
    globalThis.removeEventListener?.('online', this.handleAddressChange);
    clearTimeout(this.#reconnectTimer);
    this.#closeSocket();
    for (const [requestID, request] of this.#pendingRequests) this.#settleEndedRequest(requestID, request, cause);
  }

  /**
   * Reports a request of an ended session as applied, not applied or unknown.
   * @param {number} requestID
   * @param {PendingRequest} request
   * @param {Error | null} cause
   */
  #settleEndedRequest(requestID, request, cause) {
    const lastRequestID = cause instanceof SignalingError && !request.body.chat && !request.body.vote && !request.body.caption ? cause.lastRequestID : undefined;
    if (requestID === lastRequestID) {
      request.resolve({});
    } else if (lastRequestID !== undefined || request.uncertainAttemptCount === 0) {
      request.reject(createEndedError());
    } else {
      const error = new SignalingError({ code: 'outcome_unknown', message: 'The session ended before the answer arrived. The request may have been applied.' });
      if (request.body.chat) error.chatID = this.findUnconfirmedChatID();
      request.reject(error);
    }
    this.#pendingRequests.delete(requestID);
  }

  /**
   * Sends a message that has no answer. It is dropped while the connection is down.
   * @param {object} body
   */
  send(body) {
    if (this.#isJoined) this.#socket?.send(JSON.stringify(body));
  }

  /** Withdraws a join that waits. If the message is lost, the lobby's entry expires. */
  leaveLobby() {
    if (this.#socket?.readyState === WebSocket.OPEN) this.#socket.send(JSON.stringify({ request_id: ++this.#lastRequestID, leave: {} }));
  }

  /**
   * Sends a message to a gateway that holds the resume because it cannot reach the meeting's owner, once per WebSocket.
   * @param {object} body
   */
  sendWhileResuming(body) {
    if (!this.#isResuming) return;
    this.#isResuming = false;
    this.#socket?.send(JSON.stringify(body));
  }

  /**
   * @param {RequestBody} body
   * @returns {Promise<ServerMessage>} Rejected with a SignalingError that a retry cannot fix.
   */
  sendRequest(body) {
    const requestID = ++this.#lastRequestID;
    return new Promise((resolve, reject) => {
      // The gateway would close each connection that repeats it.
      const byteCount = new TextEncoder().encode(JSON.stringify({ request_id: requestID, ...body })).length;
      if (byteCount > MAX_MESSAGE_BYTES) throw new SignalingError({ code: 'invalid_request', message: `the request has ${byteCount} bytes; the limit is ${MAX_MESSAGE_BYTES}` });
      this.#pendingRequests.set(requestID, { body, uncertainAttemptCount: 0, resolve, reject });
      this.#transmitRequest(requestID);
    });
  }

  /**
   * Sends the last `change` of a member whose page unloads. Firefox has closed the WebSocket by then, so a beacon resumes the session for it.
   * @param {RequestBody} body
   */
  sendFinalChange(body) {
    if (this.#isJoined && this.#socket?.readyState === WebSocket.OPEN) {
      this.sendRequest(body).catch(() => {});
      return;
    }
    const join = { ...this.#listener.createJoin(++this.#connectionSequence), offer: undefined };
    const messages = [{ request_id: ++this.#lastRequestID, join }, { request_id: ++this.#lastRequestID, ...body }];
    this.#listener.sendBeacon(this.listGatewayURLs()[0], SIGNALING_PATH, JSON.stringify(messages));
  }

  /** @param {number} requestID */
  #transmitRequest(requestID) {
    const request = this.#pendingRequests.get(requestID);
    if (!request || !this.#isJoined) return;
    request.uncertainAttemptCount++;
    this.send({ request_id: requestID, ...request.body });
  }

  #connect() {
    const gatewayURL = this.#gatewayURLs[this.#gatewayIndex];
    const probe = (this.#probe = this.#unopenedURLs.has(gatewayURL) ? this.#listener.probeGateway?.(gatewayURL, this.#connectTimeoutMs) : undefined);
    if (!probe) this.#openSocket(gatewayURL);
    probe?.then((isReachable) => {
      if (probe !== this.#probe) return;
      if (isReachable === null) this.#avoidZone(this.#gatewayZones.get(gatewayURL));
      if (isReachable) this.#openSocket(gatewayURL);
      else this.#handleUnopenedSocket();
    });
  }

  /** @param {string} gatewayURL */
  #openSocket(gatewayURL) {
    this.#unopenedURLs.add(gatewayURL);
    const url = new URL(SIGNALING_PATH, gatewayURL);
    url.protocol = url.protocol.replace('http', 'ws');
    const socket = new WebSocket(url, SUBPROTOCOL);
    this.#socket = socket;
    this.#setRemainingSilence(this.#connectTimeoutMs);
    this.#heartbeatIntervalMs = DEFAULT_HEARTBEAT_INTERVAL_MS;
    this.#openTimeMs = performance.now();
    this.#listener.stallMonitor?.startWait(gatewayURL, this.#connectTimeoutMs);
    socket.onopen = () => {
      this.#roundTripMs = Math.min((performance.now() - this.#openTimeMs) / HANDSHAKE_ROUND_TRIP_COUNT, MAX_ROUND_TRIP_MS);
      this.#unopenedURLs.delete(gatewayURL);
      this.#connectTimeoutMs = CONNECT_TIMEOUT_MS;
      this.#listener.stallMonitor?.startWait(gatewayURL, this.#connectTimeoutMs);
      this.#remainingSilenceMs = Math.max(this.#remainingSilenceMs, this.#getSilenceTimeoutMs());
      socket.onclose = () => this.#reconnect(null);
      this.#joinRequestID ||= ++this.#lastRequestID;
      const join = this.#listener.createJoin(++this.#connectionSequence);
      socket.send(JSON.stringify({ request_id: this.#joinRequestID, join }));
      this.#isResuming = this.#hasJoined;
    };
    this.#receiveMessages(socket);
    socket.onclose = () => this.#handleUnopenedSocket();
  }

  /**
   * A browser reports only whole WebSocket messages, so a long text arrives as binary fragments and a final text message.
   * @param {WebSocket} socket
   */
  #receiveMessages(socket) {
    const decoder = new TextDecoder('utf-8', { ignoreBOM: true });
    let [prefix, unreportedBytes, reportTimeMs] = ['', 0, performance.now()];
    socket.binaryType = 'arraybuffer';
    socket.onmessage = ({ data }) => {
      this.#listener.stallMonitor?.endWait();
      unreportedBytes += data.byteLength ?? data.length;
      if (unreportedBytes >= PROGRESS_REPORT_BYTES && performance.now() - reportTimeMs >= PROGRESS_REPORT_INTERVAL_MS) {
        [unreportedBytes, reportTimeMs] = [0, performance.now()];
        socket.send('{}');
      }
      if (typeof data === 'string') {
        const text = prefix + data;
        prefix = '';
        this.#handleMessage(JSON.parse(text));
      } else {
        prefix += decoder.decode(data);
        this.#setRemainingSilence(this.#getSilenceTimeoutMs());
      }
    };
  }

  /** @param {Waiting} list */
  #addGateways({ gateway_urls: urls = [], gateway_zones: zones = [] }) {
    this.#gatewayURLs = [...new Set([...this.#gatewayURLs, ...urls.map(normalizeURL)])];
    zones.forEach((zone, index) => this.#gatewayZones.set(normalizeURL(urls[index]), zone));
    this.#ownerZone = zones[0];
  }

  /**
   * A browser hides why a WebSocket did not open, so an overloaded gateway's TLS alert looks like a
   * gateway that is down. The join was not sent in either case. A member retries sooner, before it expires.
   */
  #handleUnopenedSocket() {
    const meanMs = Math.min(UNOPENED_RETRY_INTERVAL_MS * 2 ** this.#failureCount, MAX_UNOPENED_RETRY_INTERVAL_MS);
    /** @type {ErrorBody} */
    const refusal = { code: 'unavailable', message: 'the server is overloaded or unreachable', retry_after_ms: Math.floor(meanMs * (0.5 + Math.random())) };
    this.#reconnect(this.#hasJoined ? null : new SignalingError(refusal));
  }

  /** Includes the round trip of an exchange, and another in which TCP repairs a lost segment. */
  #getSilenceTimeoutMs() {
    return this.#heartbeatIntervalMs + HEARTBEAT_MARGIN_MS + 2 * this.#roundTripMs;
  }

  /** @param {ServerMessage} message */
  #handleMessage(message) {
    this.#lastAnsweredIndex = this.#gatewayIndex;
    this.#hasOutlastedMedia = this.#listener.findSilentZone() !== undefined;
    this.#heartbeatIntervalMs = message.heartbeat_interval_ms ?? this.#heartbeatIntervalMs;
    this.#setRemainingSilence(this.#getSilenceTimeoutMs());
    const requestID = message.request_id ?? 0;
    if (message.error) {
      this.#handleError(requestID, new SignalingError(message.error));
      return;
    }
    if (message.joined) {
      this.#isJoined = this.#hasJoined = true;
      this.#joinTimeMs = performance.now();
      this.#isResuming = false;
      this.#joinRequestID = 0;
      this.#failureCount = 0;
      this.#memberIndex = message.joined.member_index;
      this.#addGateways(message.joined);
      for (const pendingID of this.#pendingRequests.keys()) this.#transmitRequest(pendingID);
    } else if (message.waiting) {
      this.#failureCount = 0;
      this.#addGateways(message.waiting);
    }
    if (message.joined || message.waiting) this.#listener.stallMonitor?.permitRequest();
    this.#listener.onMessage(message);
    this.#pendingRequests.get(requestID)?.resolve(message);
    this.#pendingRequests.delete(requestID);
  }

  /**
   * @param {number} requestID
   * @param {SignalingError} error
   */
  #handleError(requestID, error) {
    if (requestID === 0 || requestID === this.#joinRequestID) {
      if (requestID !== 0 && ['unavailable', 'outcome_unknown'].includes(error.code)) {
        // The owner may be lost with its zone. Later attempts include that zone, which may be the only one that reaches it.
        this.#avoidZone(this.#ownerZone);
        this.#ownerZone = undefined;
      } else if (error.otherZone) {
        this.#avoidZone(this.#gatewayZones.get(this.#gatewayURLs[this.#gatewayIndex]));
      } else if (this.#isJoined && error.code === 'outcome_unknown' && !error.sameGateway) {
        this.#avoidZone(this.#listener.findSilentZone());
      }
      if (error.retryAfterMs > 0) this.#reconnect(error);
      else this.#listener.onFailed(error);
      return;
    }
    const request = this.#pendingRequests.get(requestID);
    if (!request) return;
    if (error.code !== 'outcome_unknown') request.uncertainAttemptCount--;
    if (error.retryAfterMs > 0) {
      setTimeout(() => this.#transmitRequest(requestID), error.retryAfterMs);
    } else if (error.lastRequestID !== undefined && request.uncertainAttemptCount > 0) {
      this.#settleEndedRequest(requestID, request, error);
    } else {
      request.reject(error);
      this.#pendingRequests.delete(requestID);
    }
  }

  /** Reconnects to the same gateway, because TCP binds the WebSocket to the previous address. */
  handleAddressChange = () => {
    if (this.#socket) this.#reconnect(null, true);
  };

  /** Ends the backoff that an outage of the link has caused, the client's own or that of TCP's handshake. */
  handlePathRecovery() {
    const isStalled = this.#socket?.readyState === WebSocket.CONNECTING && performance.now() - this.#openTimeMs >= INITIAL_RETRANSMISSION_TIMEOUT_MS;
    if (this.#socket && !isStalled) return;
    clearTimeout(this.#reconnectTimer);
    this.#failureCount = 0;
    this.#reconnect(null);
  }

  getJoinedDurationMs() {
    return this.#isJoined ? performance.now() - this.#joinTimeMs : 0;
  }

  /** @param {number} durationMs */
  #setRemainingSilence(durationMs) {
    this.#remainingSilenceMs = durationMs;
    this.#livenessTimeMs = performance.now();
  }

  #checkLiveness() {
    const elapsedMs = globalThis.document?.hidden ? Math.min(performance.now() - this.#livenessTimeMs, HIDDEN_TIMER_INTERVAL_MS) : LIVENESS_INTERVAL_MS;
    this.#setRemainingSilence(this.#remainingSilenceMs - elapsedMs);
    if (this.#listener.stallMonitor?.detectStall(elapsedMs)) {
      this.#unopenedURLs.delete(this.#gatewayURLs[this.#gatewayIndex]);
      this.handleAddressChange();
    }
    const isZoneSuspected = this.#isZoneSuspected();
    if (isZoneSuspected) this.#requestHeartbeat();
    if (!this.#socket || this.#remainingSilenceMs >= (isZoneSuspected ? HEARTBEAT_MARGIN_MS - ZONE_LOSS_HEARTBEAT_MARGIN_MS : 0)) return;
    if (this.#lastAnsweredIndex === this.#gatewayIndex) this.#lastAnsweredIndex = undefined;
    if (this.#socket.readyState === WebSocket.CONNECTING) {
      this.#connectTimeoutMs = Math.min(this.#connectTimeoutMs + CONNECT_TIMEOUT_MS, MAX_CONNECT_TIMEOUT_MS);
      this.#avoidZone(this.#gatewayZones.get(this.#gatewayURLs[this.#gatewayIndex]));
      this.#handleUnopenedSocket();
    } else {
      if (this.#isJoined) this.#avoidZone(this.#listener.findSilentZone());
      this.#reconnect(null);
    }
  }

  /** Whether the gateway has been silent since a forwarder of its zone has stopped, and another zone could take the session. */
  #isZoneSuspected() {
    const zone = this.#gatewayZones.get(this.#gatewayURLs[this.#gatewayIndex]);
    return this.#isJoined && !this.#hasOutlastedMedia && zone !== undefined && zone === this.#listener.findSilentZone() &&
      new Set(this.#gatewayZones.values()).size > 1;
  }

  /** Makes the next heartbeat due after a round trip, unless it is due sooner or the gateway has announced that it is congested. */
  #requestHeartbeat() {
    const timeoutMs = HEARTBEAT_MARGIN_MS + this.#roundTripMs;
    if (this.#remainingSilenceMs <= timeoutMs || this.#heartbeatIntervalMs !== DEFAULT_HEARTBEAT_INTERVAL_MS) return;
    this.send({ heartbeat: {} });
    this.#setRemainingSilence(timeoutMs);
  }

  /**
   * Makes the next reconnection leave a zone that may be lost, where each silent gateway would cost a timeout.
   * @param {string | undefined} zone
   */
  #avoidZone(zone) {
    const offset = this.listGatewayURLs(this.#gatewayIndex).slice(1).findIndex((url) => this.#gatewayZones.get(url) !== zone);
    if (zone && offset > 0) this.#gatewayIndex += offset;
  }

  /**
   * @param {SignalingError | null} error
   * @param {boolean} [keepsGateway]
   */
  #reconnect(error, keepsGateway = error?.sameGateway && this.#isJoined) {
    if (!keepsGateway) this.#gatewayIndex = (this.#gatewayIndex + 1) % this.#gatewayURLs.length;
    this.#closeSocket();
    const delayMs = error ? Math.max(error.retryAfterMs, this.#getRefusalBackoffMs()) : Math.min(MIN_RECONNECT_DELAY_MS * 2 ** this.#failureCount, MAX_RECONNECT_DELAY_MS) * Math.random();
    this.#failureCount++;
    this.#reconnectTimer = setTimeout(() => this.#connect(), delayMs);
    this.#listener.onInterrupted(error);
  }

  /** A short retry_after_ms leads to the next gateway. The backoff starts once all have failed, and doubles with each pass. */
  #getRefusalBackoffMs() {
    const passCount = Math.floor(this.#failureCount / this.#gatewayURLs.length);
    return passCount === 0 ? 0 : (Math.min(MIN_RECONNECT_DELAY_MS * 2 ** passCount, MAX_REFUSAL_BACKOFF_MS) * (1 + Math.random())) / 2;
  }

  #closeSocket() {
    if (this.#socket) {
      this.#socket.onopen = this.#socket.onmessage = this.#socket.onclose = null;
      this.#socket.close();
    }
    this.#socket = null;
    this.#probe = undefined;
    this.#listener.stallMonitor?.endWait();
    this.#isJoined = this.#isResuming = false;
  }
}
