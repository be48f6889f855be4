/** @import { ServerMessage } from './messages.js' */

import {
  FIRST_MESSAGE_TIMEOUT_MS, HANDSHAKE_COUNT, HEARTBEAT_INTERVAL_MS, HEARTBEAT_TIMEOUT_MS, MAX_FIRST_MESSAGE_TIMEOUT_MS, MAX_OVERLOAD_RETRY_INTERVAL_MS,
  MAX_RECONNECTION_DELAY_MS, MAX_ROUND_TRIP_TIME_MS, MIN_RECONNECTION_DELAY_MS, OVERLOAD_REFUSAL_DELAY_MS, OVERLOAD_RETRY_INTERVAL_MS, ZONE_LOSS_HEARTBEAT_MARGIN_MS,
} from './protocol.js';
import { StallMonitor } from './stall_monitor.js';

/**
 * Covers the handshakes at MAX_ROUND_TRIP_TIME_MS with a DNS query and one lost packet. A browser does not
 * show their progress, so the timeout grows by this much with each attempt that it ends.
 */
const CONNECT_TIMEOUT_MS = 5500;
const MAX_CONNECT_TIMEOUT_MS = 3 * CONNECT_TIMEOUT_MS;
/**
 * The mean delay after a new session's WebSocket fails to open for an unknown cause. It doubles with each failure. The gateway
 * may be down or have a full queue, so the delay lies between those that the Go client has for the two causes.
 */
const UNOPENED_RETRY_INTERVAL_MS = 400;
const MAX_UNOPENED_RETRY_INTERVAL_MS = 2000;
/** After more failures Chromium delays each WebSocket itself, in the end by 1 to 5 s, which would look like an overload. */
const MAX_UNDELAYED_FAILURE_COUNT = 10;
/** A router reports a host as unreachable after three ARP requests of 1 s. */
const UNREACHABLE_HOST_DELAY_MS = 3000;
/** How late a heartbeat may be. */
const HEARTBEAT_MARGIN_MS = HEARTBEAT_TIMEOUT_MS - HEARTBEAT_INTERVAL_MS;

/** The stage, the timeouts and the backoff of a session's WebSocket, across reconnections. It performs no I/O. */
export class ConnectionState {
  /** @type {'closed' | 'connecting' | 'open' | 'receiving' | 'joined'} `receiving` follows the first message, and `joined` an acknowledged join or resume. */
  stage = 'closed';
  /** The silence timeout, or in the stage `closed` the time of the next connection. */
  deadlineMs = Infinity;
  /** When the last WebSocket was created. */
  createTimeMs = 0;
  /** When its handshakes ended. */
  openTimeMs = 0;
  roundTripMs = 0;
  connectTimeoutMs = CONNECT_TIMEOUT_MS;
  /** Counts the connections since the last acknowledged join or resume. */
  failureCount = 0;
  /** Counts those that the client has left because their gateway could not serve the join. */
  unavailableCount = 0;
  stallMonitor = new StallMonitor();
  #overloadCount = 0;
  #heartbeatIntervalMs = HEARTBEAT_INTERVAL_MS;
  /** @type {number | undefined} How much earlier than the regular heartbeat a requested one is due. */
  #requestedHeartbeatLeadMs;

  /** Whether the WebSocket accepts messages. */
  get isOpen() {
    return this.stage !== 'closed' && this.stage !== 'connecting';
  }

  /** Whether the WebSocket has yet to deliver its first message. */
  get isOpening() {
    return this.stage === 'connecting' || this.stage === 'open';
  }

  /** What the link adds to a timeout. */
  get retransmissionAllowanceMs() {
    return 2 * this.roundTripMs;
  }

  /** Replaces deadlineMs once a forwarder of the gateway's zone has stopped too. */
  get zoneLossDeadlineMs() {
    return this.deadlineMs - HEARTBEAT_MARGIN_MS - (this.#requestedHeartbeatLeadMs ?? 0) + ZONE_LOSS_HEARTBEAT_MARGIN_MS;
  }

  /**
   * Makes the next heartbeat due after a round trip, unless it is due sooner.
   * @param {number} nowMs
   * @returns {boolean} False if one was requested already, or if the gateway has announced that it is congested.
   */
  requestHeartbeat(nowMs) {
    if (this.#requestedHeartbeatLeadMs !== undefined || this.#heartbeatIntervalMs !== HEARTBEAT_INTERVAL_MS) return false;
    this.#requestedHeartbeatLeadMs = Math.max(this.deadlineMs - HEARTBEAT_MARGIN_MS - (nowMs + this.roundTripMs), 0);
    return true;
  }

  /** @param {number} nowMs */
  markConnecting(nowMs) {
    [this.stage, this.createTimeMs, this.deadlineMs, this.#heartbeatIntervalMs] = ['connecting', nowMs, nowMs + this.connectTimeoutMs, HEARTBEAT_INTERVAL_MS];
    this.stallMonitor.startWait(nowMs);
  }

  /**
   * The first message also gets the time that a replacement would need to get as far, which covers TCP's backoff.
   * @param {number} nowMs
   */
  markOpen(nowMs) {
    [this.stage, this.openTimeMs, this.connectTimeoutMs] = ['open', nowMs, CONNECT_TIMEOUT_MS];
    this.roundTripMs = Math.min((nowMs - this.createTimeMs) / HANDSHAKE_COUNT, MAX_ROUND_TRIP_TIME_MS);
    const timeoutMs = Math.min(FIRST_MESSAGE_TIMEOUT_MS * 2 ** Math.floor(this.failureCount / 2), MAX_FIRST_MESSAGE_TIMEOUT_MS);
    this.deadlineMs = nowMs + timeoutMs + (HANDSHAKE_COUNT + 1) * this.roundTripMs;
    this.stallMonitor.startWait(nowMs);
  }

  /** @param {number} reconnectionTimeMs */
  markClosed(reconnectionTimeMs) {
    [this.stage, this.deadlineMs] = ['closed', reconnectionTimeMs];
    this.stallMonitor.endWait();
  }

  /**
   * @param {number} nowMs
   * @param {ServerMessage} message
   */
  recordMessage(nowMs, message) {
    if (this.stage === 'open') this.stage = 'receiving';
    this.#heartbeatIntervalMs = message.heartbeat_interval_ms ?? this.#heartbeatIntervalMs;
    this.deadlineMs = nowMs + this.#heartbeatIntervalMs + HEARTBEAT_MARGIN_MS + this.retransmissionAllowanceMs;
    this.#requestedHeartbeatLeadMs = undefined;
    this.stallMonitor.endWait();
  }

  recordConnectTimeout() {
    this.connectTimeoutMs = Math.min(this.connectTimeoutMs + CONNECT_TIMEOUT_MS, MAX_CONNECT_TIMEOUT_MS);
  }

  /**
   * @param {number} attemptCount The backoff doubles after this many failures, and is zero until then.
   * @param {number} randomShare From 0 to below 1.
   */
  getBackoffMs(attemptCount, randomShare) {
    const doublingCount = Math.floor(this.failureCount / attemptCount);
    return doublingCount === 0 ? 0 : (Math.min(MIN_RECONNECTION_DELAY_MS * 2 ** doublingCount, MAX_RECONNECTION_DELAY_MS) * (1 + randomShare)) / 2;
  }

  /**
   * Returns a newcomer's delay after a WebSocket that has failed to open. A browser hides an overloaded gateway's TLS alert, but
   * that takes OVERLOAD_REFUSAL_DELAY_MS, or twice as long in Chromium. A stopped gateway resets the connection sooner.
   * @param {number} nowMs
   * @param {number} randomShare From 0 to below 1.
   */
  drawUnopenedRetryMs(nowMs, randomShare) {
    const elapsedMs = nowMs - this.createTimeMs;
    const isOverloaded = elapsedMs >= OVERLOAD_REFUSAL_DELAY_MS && elapsedMs < UNREACHABLE_HOST_DELAY_MS && this.failureCount < MAX_UNDELAYED_FAILURE_COUNT + this.#overloadCount;
    const meanMs = isOverloaded
      ? Math.min(OVERLOAD_RETRY_INTERVAL_MS * 2 ** this.#overloadCount++, MAX_OVERLOAD_RETRY_INTERVAL_MS)
      : Math.min(UNOPENED_RETRY_INTERVAL_MS * 2 ** this.failureCount, MAX_UNOPENED_RETRY_INTERVAL_MS);
    return Math.floor(meanMs * (0.5 + randomShare));
  }
}
