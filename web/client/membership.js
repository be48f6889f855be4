/** @import { ClientMessage, GatewayAnnouncement, Join, ServerMessage } from './messages.js' */
/** @import { OutcomeListener, RequestBody } from './requests.js' */

import { ConnectionState } from './connection_state.js';
import { GatewayList } from './gateway_list.js';
import {
  ANSWER_TIMEOUT_MS, INITIAL_RETRANSMISSION_TIMEOUT_MS, JOIN_ANSWER_TIMEOUT_MS, JOIN_REPEAT_DELAY_MS,
  MAX_CLIENT_MESSAGE_BYTES, TRANSCRIPTION_ANSWER_TIMEOUT_MS, UNAVAILABLE_GATEWAY_TIMEOUT_MS, UNCERTAIN_JOIN_LIFETIME_MS,
} from './protocol.js';
import { continuesInNextSession, Request, RequestQueues } from './requests.js';
import { createEndedError, SignalingError } from './signaling_error.js';

const BEACON_GATEWAY_COUNT = 3;

/**
 * Performs the I/O of a Membership. No function may call the Membership before it returns.
 * @typedef {object} MembershipHost
 * @property {(gatewayURL: string, timeoutMs: number) => void} openSocket
 * @property {(message: ClientMessage) => void} sendMessage
 * @property {() => void} closeSocket No input of that WebSocket may follow.
 * @property {(gatewayURL: string, timeoutMs: number) => void} requestGateway Leads to handleGatewayResponse if the gateway answers.
 * @property {(gatewayURL: string, messages: ClientMessage[]) => void} sendBeacon
 * @property {() => number} drawRandom From 0 to below 1.
 * @property {() => string} createSessionID
 */

/**
 * The functions whose names start with `on` may call the Membership.
 * @typedef {object} MembershipListener
 * @property {(isResume: boolean) => Omit<Join, 'session_id' | 'connection_sequence'>} createJoin
 * @property {() => string | undefined} findSilentZone Returns the zone of a forwarder whose media has stopped.
 * @property {() => void} [onOpened] Precedes the first join of each connection.
 * @property {(message: ServerMessage) => void} onMessage
 * @property {(error: SignalingError | null) => void} onInterrupted The join or the connection will be retried.
 * @property {(error: SignalingError) => void} onFailed The session is over. It must call close or replaceSession.
 */

/**
 * What the next page needs to continue a session.
 * @typedef {object} SavedMembership
 * @property {string} sessionID
 * @property {boolean} isMember The session was acknowledged.
 * @property {boolean} hasJoined It or an earlier one was.
 * @property {{connectionSequence: number, lastRequestID: number}} counters
 */

/** @param {SignalingError} refusal */
const endsSession = (refusal) => refusal.code === 'session_ended' || refusal.code === 'session_replaced' || refusal.lastRequestID !== undefined;

/**
 * Joins the meeting, resumes the session on each new connection, and repeats requests until they are answered.
 * It performs no I/O and reads no clock: each input has the time of a monotonic clock. The type `membership`
 * of the Go client has the same policy, and both run the traces in api/signaling/testdata/traces.
 */
export class Membership {
  #host;
  #listener;
  #gateways;
  #connection = new ConnectionState();
  #requests = new RequestQueues();
  /** @type {Request | null} The unanswered join or resume. Its deadline is infinite in the lobby. */
  #join = null;
  #joinRepeatCount = 0;
  #joinTimeMs = 0;
  #sessionID;
  /** When a session that is not a member yet takes a new ID. */
  #renewalTimeMs = Infinity;
  #isMember;
  #hasJoined;
  #isClosed = false;
  #counters;
  /** True from a resume until its answer or sendWhileResuming. */
  #isResuming = false;
  /** Whether the gateway has sent a message since the media stopped. */
  #hasOutlastedMedia = false;

  /**
   * @param {string[]} gatewayURLs
   * @param {MembershipHost} host
   * @param {MembershipListener} listener
   * @param {SavedMembership} [saved]
   */
  constructor(gatewayURLs, host, listener, saved) {
    this.#host = host;
    this.#listener = listener;
    this.#gateways = new GatewayList(gatewayURLs);
    this.#sessionID = saved?.sessionID ?? '';
    this.#isMember = saved?.isMember ?? false;
    this.#hasJoined = saved?.hasJoined ?? false;
    this.#counters = { connectionSequence: 0, lastRequestID: 0, ...saved?.counters };
    // The age of the earlier page's join is unknown.
    if (this.#sessionID && !this.#isMember) this.#renewalTimeMs = -Infinity;
  }

  getSavedState() {
    return { sessionID: this.#sessionID, counters: { ...this.#counters } };
  }

  listGatewayURLs() {
    return this.#gateways.listURLs();
  }

  findUnconfirmedChatID() {
    return this.#requests.findUnconfirmedChatID();
  }

  /** @param {number} nowMs */
  getJoinedDurationMs(nowMs) {
    return this.#isJoined ? nowMs - this.#joinTimeMs : 0;
  }

  /** Returns when handleTimer is due. It must also run periodically, to notice a silent zone. */
  getDeadlineMs() {
    return Math.min(this.#connection.deadlineMs, this.#connection.stallMonitor.deadlineMs, ...this.#listSendableRequests().map((request) => request.deadlineMs));
  }

  /** @param {number} nowMs */
  start(nowMs) {
    if (!this.#isClosed) this.#connect(nowMs);
  }

  /** @param {Error | null} cause Why the session has ended. */
  close(cause) {
    this.#isClosed = true;
    for (const request of this.#endSession(cause)) request.listener?.reject(createEndedError());
  }

  /**
   * Ends the session, and prepares another for `start`. Only a `change` that was not applied continues in it.
   * @param {Error} cause
   */
  replaceSession(cause) {
    for (const { body, listener } of this.#endSession(cause)) this.#requests.addRequest(new Request(++this.#counters.lastRequestID, body, listener));
    [this.#sessionID, this.#isMember, this.#connection.failureCount, this.#connection.unavailableCount] = ['', false, 0, 0];
  }

  /**
   * @param {number} nowMs
   * @param {RequestBody} body
   * @param {OutcomeListener} listener Is rejected with a SignalingError that a retry cannot fix.
   */
  submitRequest(nowMs, body, listener) {
    const request = new Request(++this.#counters.lastRequestID, body, listener);
    const byteCount = new TextEncoder().encode(JSON.stringify({ request_id: request.id, ...body })).length;
    // Between two sessions, the next one may be in another lesson.
    if (this.#isClosed || (this.#hasJoined && !this.#isMember && !continuesInNextSession(body) && !body.offer)) {
      listener.reject(createEndedError());
    } else if (byteCount > MAX_CLIENT_MESSAGE_BYTES) {
      // The gateway would close each connection that repeats it.
      listener.reject(new SignalingError({ code: 'invalid_request', message: `the request has ${byteCount} bytes; the limit is ${MAX_CLIENT_MESSAGE_BYTES}` }));
    } else {
      this.#requests.addRequest(request);
      this.#sendDueRequests(nowMs);
    }
  }

  /** @param {ClientMessage} message Has no answer. It is dropped while the connection is down, because a resume restores what it says. */
  send(message) {
    if (this.#isJoined) this.#host.sendMessage(message);
  }

  /** @param {ClientMessage} message For a gateway that holds the resume because it cannot reach the meeting's owner. One is sent per attempt. */
  sendWhileResuming(message) {
    if (this.#isResuming) this.#host.sendMessage(message);
    this.#isResuming = false;
  }

  /** Withdraws a join that waits. If the message is lost, the lobby's entry expires. */
  leaveLobby() {
    if (this.#connection.isOpen) this.#host.sendMessage({ request_id: ++this.#counters.lastRequestID, leave: {} });
  }

  /**
   * Sends the last `change` of a member whose page unloads, ahead of the queued requests.
   * @param {RequestBody} body
   * @param {boolean} isSocketOpen Firefox has closed the WebSocket by then, so a beacon resumes the session for it.
   */
  sendFinalChange(body, isSocketOpen) {
    if (this.#isJoined && isSocketOpen) {
      this.#host.sendMessage({ request_id: ++this.#counters.lastRequestID, ...body });
      return;
    }
    this.#counters.connectionSequence++;
    const resume = { request_id: ++this.#counters.lastRequestID, join: { ...this.#buildJoin(), offer: undefined } };
    const messages = [resume, { request_id: ++this.#counters.lastRequestID, ...body }];
    // The page cannot wait for a failure and try the next gateway. The owner applies a repeated request once.
    for (const gatewayURL of this.listGatewayURLs().slice(0, BEACON_GATEWAY_COUNT)) this.#host.sendBeacon(gatewayURL, messages);
  }

  /** @param {number} nowMs When the host has created the WebSocket, after a probe of the gateway. */
  handleProbeSuccess(nowMs) {
    this.#connection.markConnecting(nowMs);
  }

  /** @param {number} nowMs */
  handleOpen(nowMs) {
    this.#connection.markOpen(nowMs);
    this.#listener.onOpened?.();
    if (this.#isClosed) return;
    this.#prepareJoin(nowMs);
    this.#sendJoin(nowMs);
  }

  /**
   * Reports that the WebSocket has ended, or failed to open.
   * @param {number} nowMs
   * @param {boolean} [isTimeout]
   */
  handleClose(nowMs, isTimeout = false) {
    const connection = this.#connection;
    if (isTimeout) this.#gateways.recordTimeout();
    this.#gateways.selectNext(isTimeout ? this.#findSuspectedZone() : undefined);
    // A member must find a gateway before it expires.
    if (connection.isOpen || this.#isMember) {
      this.#reconnect(nowMs);
      return;
    }
    const retryAfterMs = connection.drawUnopenedRetryMs(nowMs, this.#host.drawRandom());
    this.#reconnect(nowMs, new SignalingError({ code: 'unavailable', message: 'the server is overloaded or unreachable', retry_after_ms: retryAfterMs }), retryAfterMs);
  }

  /**
   * Reports a part of a long message. An answer may be in that message or behind it.
   * @param {number} nowMs
   */
  handleFragment(nowMs) {
    this.#connection.recordMessage(nowMs, {});
    for (const request of this.#listRequestsInFlight()) request.deadlineMs = Math.max(request.deadlineMs, this.#connection.deadlineMs);
  }

  /**
   * @param {number} nowMs
   * @param {ServerMessage} message
   */
  handleMessage(nowMs, message) {
    this.#connection.recordMessage(nowMs, message);
    this.#gateways.recordAnswer();
    if (message.gateways) this.#applyAnnouncement(message.gateways, message.error !== undefined);
    this.#hasOutlastedMedia = this.#listener.findSilentZone() !== undefined;
    const request = this.#listRequestsInFlight().find(({ id }) => id === message.request_id);
    if (!message.error) this.#handleContent(nowMs, message, request);
    else if (!message.request_id) this.#handleConnectionError(nowMs, new SignalingError(message.error));
    else if (request === this.#join) this.#handleJoinRefusal(nowMs, request, new SignalingError(message.error));
    else if (request) this.#handleRefusal(nowMs, request, new SignalingError(message.error));
    if (message.retry_join_after_ms && this.#join && !this.#join.isInFlight) {
      this.#join.deadlineMs = Math.min(this.#join.deadlineMs, nowMs + message.retry_join_after_ms);
    }
    this.#repeatOverdueJoin(nowMs);
    this.#sendDueRequests(nowMs);
  }

  /** @param {number} nowMs */
  handleGatewayResponse(nowMs) {
    this.#connection.stallMonitor.recordResponse(nowMs, this.#connection.createTimeMs);
  }

  /**
   * Reconnects to the same gateway, because TCP binds the WebSocket to the previous address.
   * @param {number} nowMs
   */
  handleAddressChange(nowMs) {
    if (this.#connection.stage !== 'closed') this.#reconnect(nowMs);
  }

  /**
   * Ends the backoff that an outage of the link has caused, the client's own or that of TCP's handshake.
   * @param {number} nowMs
   */
  handlePathRecovery(nowMs) {
    const connection = this.#connection;
    if (connection.stage === 'closed' && connection.deadlineMs < Infinity) {
      [connection.failureCount, connection.deadlineMs] = [0, Math.max(nowMs, this.#join?.deadlineMs ?? nowMs)];
    } else if (connection.isOpening && nowMs - connection.createTimeMs >= INITIAL_RETRANSMISSION_TIMEOUT_MS) {
      connection.failureCount = 0;
      this.#gateways.selectNext();
      this.#reconnect(nowMs);
    }
  }

  /** @param {number} durationMs The page has not run for this long, so the awaited messages may be among its pending events. */
  handlePause(durationMs) {
    if (this.#connection.stage === 'closed') return;
    for (const timer of [this.#connection, this.#connection.stallMonitor, ...this.#listRequestsInFlight()]) timer.deadlineMs += durationMs;
  }

  /** @param {number} nowMs */
  handleTimer(nowMs) {
    const connection = this.#connection;
    if (connection.stage !== 'closed') this.#checkTimeouts(nowMs);
    if (connection.stage === 'closed' && nowMs >= connection.deadlineMs) this.#connect(nowMs);
    for (const request of this.#listRequestsInFlight()) if (nowMs >= request.deadlineMs) this.#failAttempt(nowMs, request);
    this.#sendDueRequests(nowMs);
  }

  get #isJoined() {
    return this.#connection.stage === 'joined';
  }

  #listSendableRequests() {
    if (this.#isJoined) return this.#requests.listFirstRequests();
    return this.#connection.isOpen && this.#join ? [this.#join] : [];
  }

  #listRequestsInFlight() {
    return this.#listSendableRequests().filter((request) => request.isInFlight);
  }

  /** @param {number} nowMs */
  #checkTimeouts(nowMs) {
    const connection = this.#connection;
    const stallAction = connection.stallMonitor.detectStall(nowMs);
    const isZoneSuspected = this.#isZoneSuspected();
    if (isZoneSuspected && connection.requestHeartbeat(nowMs)) this.#host.sendMessage({ heartbeat: {} });
    if (nowMs >= (isZoneSuspected ? connection.zoneLossDeadlineMs : connection.deadlineMs)) {
      if (connection.stage === 'connecting') connection.recordConnectTimeout();
      this.handleClose(nowMs, true);
    } else if (this.#join?.isInFlight && nowMs >= this.#join.deadlineMs) {
      this.handleClose(nowMs);
    } else if (stallAction === 'replace') {
      this.#reconnect(nowMs);
    } else if (stallAction === 'request') {
      this.#host.requestGateway(this.#gateways.currentURL, connection.connectTimeoutMs);
    }
  }

  /** Whether the gateway has been silent since a forwarder of its zone has stopped, and another zone could take the session. */
  #isZoneSuspected() {
    const zone = this.#gateways.currentZone;
    return this.#isJoined && !this.#hasOutlastedMedia && zone !== undefined && zone === this.#listener.findSilentZone() && this.#gateways.hasSeveralZones;
  }

  /** After a timeout and a second silent node, a whole zone may be lost. */
  #findSuspectedZone() {
    if (this.#isJoined) return this.#listener.findSilentZone();
    return this.#connection.isOpening ? this.#gateways.currentZone : undefined;
  }

  /** @param {number} nowMs */
  #connect(nowMs) {
    this.#counters.connectionSequence++;
    this.#prepareJoin(nowMs);
    this.#connection.markConnecting(nowMs);
    this.#host.openSocket(this.#gateways.currentURL, this.#connection.connectTimeoutMs);
  }

  /**
   * Closes the WebSocket and schedules one to the current gateway. The retry interval of a refused join still applies.
   * @param {number} nowMs
   * @param {SignalingError | null} [error]
   * @param {number} [delayMs]
   */
  #reconnect(nowMs, error = null, delayMs = this.#connection.getBackoffMs(1, this.#host.drawRandom())) {
    for (const request of this.#listRequestsInFlight()) this.#failAttempt(nowMs, request);
    this.#connection.failureCount++;
    this.#closeSocket(Math.max(nowMs + delayMs, this.#join?.deadlineMs ?? nowMs));
    this.#listener.onInterrupted(error);
  }

  /** @param {number} reconnectionTimeMs */
  #closeSocket(reconnectionTimeMs) {
    this.#connection.markClosed(reconnectionTimeMs);
    this.#isResuming = false;
    this.#host.closeSocket();
  }

  /** @param {Error | null} cause */
  #endSession(cause) {
    this.#closeSocket(Infinity);
    this.#join = null;
    return this.#requests.endSession(cause);
  }

  /** @param {number} nowMs */
  #prepareJoin(nowMs) {
    this.#sessionID ||= this.#host.createSessionID();
    if (nowMs >= this.#renewalTimeMs) {
      // The higher suffix keeps a delayed join of the earlier ID from replacing this session.
      const [base, renewalCount = 0] = this.#sessionID.split('+');
      [this.#sessionID, this.#join, this.#renewalTimeMs] = [`${base}+${Number(renewalCount) + 1}`, null, Infinity];
    }
    if (!this.#join) [this.#join, this.#joinRepeatCount] = [new Request(++this.#counters.lastRequestID), 0];
  }

  /** @returns {Join} */
  #buildJoin() {
    return { ...this.#listener.createJoin(this.#isMember), session_id: this.#sessionID, connection_sequence: this.#counters.connectionSequence };
  }

  /**
   * @param {number} nowMs
   * @param {number} [deadlineMs]
   */
  #sendJoin(nowMs, deadlineMs = Math.max(nowMs + JOIN_ANSWER_TIMEOUT_MS + this.#connection.retransmissionAllowanceMs, this.#connection.deadlineMs)) {
    this.#join?.startAttempt(nowMs, deadlineMs);
    this.#isResuming = this.#isMember;
    this.#host.sendMessage({ request_id: this.#join?.id, join: this.#buildJoin() });
  }

  /**
   * A lost acknowledgement then delays the first picture by about one heartbeat instead of JOIN_ANSWER_TIMEOUT_MS, which still
   * ends the connection. From the renewal time on, a repetition would replace the connection and lose its answer.
   * @param {number} nowMs
   */
  #repeatOverdueJoin(nowMs) {
    const join = this.#join;
    if (!join?.isInFlight || join.deadlineMs === Infinity || this.#isMember || nowMs >= this.#renewalTimeMs) return;
    if (nowMs < join.startTimeMs + this.#connection.roundTripMs + JOIN_REPEAT_DELAY_MS * 2 ** this.#joinRepeatCount) return;
    const { deadlineMs } = join;
    this.#joinRepeatCount++;
    this.#failAttempt(nowMs, join);
    if (nowMs < this.#renewalTimeMs) this.#sendJoin(nowMs, deadlineMs);
  }

  /** @param {number} nowMs */
  #sendDueRequests(nowMs) {
    for (const request of this.#listSendableRequests().filter(({ isInFlight, deadlineMs }) => !isInFlight && nowMs >= deadlineMs)) {
      if (request !== this.#join) {
        const timeoutMs = request.body.caption?.audio ? TRANSCRIPTION_ANSWER_TIMEOUT_MS : ANSWER_TIMEOUT_MS;
        request.startAttempt(nowMs, nowMs + timeoutMs + this.#connection.retransmissionAllowanceMs);
        this.#host.sendMessage({ request_id: request.id, ...request.body });
      } else if (nowMs < this.#renewalTimeMs) {
        this.#sendJoin(nowMs);
      } else {
        // A gateway accepts one session ID per connection.
        this.handleClose(nowMs);
      }
    }
  }

  /**
   * @param {number} nowMs
   * @param {Request} request
   * @param {SignalingError} [refusal] Without it, the attempt has no answer.
   */
  #failAttempt(nowMs, request, refusal) {
    if (request === this.#join && !this.#isMember && (!refusal || refusal.code === 'outcome_unknown')) {
      // A paused page notices the failure late. A join that waits in the lobby is known to be unapplied until then.
      const uncertainSinceMs = request.deadlineMs === Infinity ? nowMs : request.startTimeMs;
      this.#renewalTimeMs = Math.min(this.#renewalTimeMs, uncertainSinceMs + UNCERTAIN_JOIN_LIFETIME_MS);
    }
    request.failAttempt(nowMs + (refusal?.retryAfterMs ?? 0), refusal);
  }

  /**
   * @param {number} nowMs
   * @param {ServerMessage} message
   * @param {Request | undefined} request The attempt that message answers.
   */
  #handleContent(nowMs, message, request) {
    const announcement = message.joined ?? message.waiting;
    if (announcement && request !== this.#join) {
      // The gateway has accepted a repetition. If it refused the join before, the member is in the roster, so the retry must not wait.
      if (message.joined && this.#join && this.#join.id === message.request_id) this.#join.deadlineMs = nowMs;
      this.#listener.onMessage({ ...message, joined: undefined, waiting: undefined, answer: undefined });
      return;
    }
    if (request && announcement) {
      request.deadlineMs = Infinity;
      [this.#connection.failureCount, this.#connection.unavailableCount] = [0, 0];
      this.#connection.stallMonitor.permitRequest();
      this.#gateways.recordAnnouncement(announcement, this.#host.drawRandom());
    } else if (request && request !== this.#join) {
      this.#requests.removeRequest(request);
      request.listener?.resolve(message);
    }
    if (message.joined) {
      [this.#connection.stage, this.#join, this.#joinTimeMs, this.#renewalTimeMs] = ['joined', null, nowMs, Infinity];
      [this.#isMember, this.#hasJoined, this.#isResuming] = [true, true, false];
      this.#requests.memberIndex = message.joined.member_index;
    }
    this.#listener.onMessage(message);
  }

  /**
   * Takes the list of a refusal only if it is longer than the known one. Otherwise each refusal of an outage would restart the pass over the gateways.
   * @param {GatewayAnnouncement} announcement
   * @param {boolean} isRefusal
   */
  #applyAnnouncement(announcement, isRefusal) {
    if (isRefusal && !this.#gateways.isShorterThan(announcement)) return;
    if (isRefusal) [this.#connection.failureCount, this.#connection.unavailableCount] = [0, 0];
    this.#gateways.recordAnnouncement(announcement, this.#host.drawRandom());
  }

  /**
   * @param {number} nowMs
   * @param {SignalingError} error
   */
  #handleConnectionError(nowMs, error) {
    const gateways = this.#gateways;
    if (error.code === 'outcome_unknown') {
      if (error.otherZone) gateways.selectNext(gateways.currentZone);
      else if (!this.#isJoined) gateways.selectNext();
      else if (!error.sameGateway) gateways.selectNext(this.#listener.findSilentZone());
      this.#reconnect(nowMs, error);
    } else if (error.retryAfterMs === 0) {
      this.#listener.onFailed(error);
    } else if (this.#join?.isInFlight && this.#isGatewayPartitioned(nowMs, error)) {
      this.#handleJoinRefusal(nowMs, this.#join, error);
    } else {
      if (this.#join?.isInFlight) this.#failAttempt(nowMs, this.#join, error);
      gateways.selectNext();
      // A short retry interval leads to the next gateway. The backoff starts once all have failed, and doubles with each pass.
      this.#reconnect(nowMs, error, Math.max(error.retryAfterMs, this.#connection.getBackoffMs(gateways.count, this.#host.drawRandom())));
    }
  }

  /**
   * Whether the refusal of a join suggests that another gateway may succeed.
   * @param {number} nowMs
   * @param {SignalingError} refusal
   */
  #isGatewayPartitioned(nowMs, { code, sameGateway }) {
    const { openTimeMs, roundTripMs, unavailableCount } = this.#connection;
    if (sameGateway && unavailableCount >= this.#gateways.count) return false;
    const isUnavailable = code === 'unavailable' || code === 'outcome_unknown';
    return isUnavailable && this.#gateways.count > 1 && nowMs >= openTimeMs + UNAVAILABLE_GATEWAY_TIMEOUT_MS + roundTripMs;
  }

  /**
   * The retry uses the same connection, because a handshake would add to an overload.
   * @param {number} nowMs
   * @param {Request} join
   * @param {SignalingError} refusal
   */
  #handleJoinRefusal(nowMs, join, refusal) {
    if (refusal.retryAfterMs === 0) {
      this.#listener.onFailed(refusal);
      return;
    }
    this.#isResuming = false;
    this.#failAttempt(nowMs, join, refusal);
    if (this.#isGatewayPartitioned(nowMs, refusal)) {
      this.#gateways.selectNextOutsideOwnerZone();
      this.#connection.unavailableCount++;
      this.#reconnect(nowMs, refusal);
    } else {
      this.#listener.onInterrupted(refusal);
    }
  }

  /**
   * @param {number} nowMs
   * @param {Request} request
   * @param {SignalingError} refusal
   */
  #handleRefusal(nowMs, request, refusal) {
    this.#failAttempt(nowMs, request, refusal);
    if (refusal.retryAfterMs > 0) return;
    // The end of the session says nothing about an earlier attempt, and a change may continue in the next session.
    if (!endsSession(refusal) || !(request.isUncertain || (continuesInNextSession(request.body) && refusal.code === 'session_ended'))) {
      this.#requests.removeRequest(request);
      request.listener?.reject(refusal);
    }
    if (endsSession(refusal)) this.#listener.onFailed(refusal);
  }
}
