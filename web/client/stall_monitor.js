/** A working gateway completes or refuses the handshakes, and sends its first heartbeat, within half of this time. */
const STALL_TIMEOUT_MS = 2000;
/** The time from the creation of a WebSocket within which its join is promised an answer. */
const MAX_JOIN_ANSWER_TIME_MS = 5000;
/** A join needs four round trips, and the HTTP request three. The remainder is a margin. */
const JOIN_TIME_PER_REQUEST_TIME = 1.4;

/**
 * Recognizes a WebSocket that has ended silently before its first message, as it does when a NAT changes the address.
 * A browser opens one WebSocket to a host at a time (RFC 6455, section 4.1), so an HTTP request tests a new connection.
 */
export class StallMonitor {
  /** When detectStall has a result. */
  deadlineMs = Infinity;
  /** At most one request belongs to each join or resume, so that waiting clients add little to an overload. */
  #hasRequested = false;
  /** @type {number | undefined} Set while the WebSocket has made no progress since the request. */
  #requestTimeMs;

  /** @param {number} nowMs When a WebSocket was created, or has opened. */
  startWait(nowMs) {
    this.endWait();
    if (!this.#hasRequested) this.deadlineMs = nowMs + STALL_TIMEOUT_MS;
  }

  endWait() {
    [this.deadlineMs, this.#requestTimeMs] = [Infinity, undefined];
  }

  /** Follows an acknowledged join or resume. */
  permitRequest() {
    this.#hasRequested = false;
  }

  /**
   * TCP may still be repairing the WebSocket, which therefore gets the time that a replacement's handshakes would take.
   * It gets less if a replacement can only then be answered within MAX_JOIN_ANSWER_TIME_MS.
   * @param {number} nowMs
   * @param {number} createTimeMs When the WebSocket was created.
   */
  recordResponse(nowMs, createTimeMs) {
    if (this.#requestTimeMs === undefined) return;
    const durationMs = nowMs - this.#requestTimeMs;
    const latestTimeMs = createTimeMs + MAX_JOIN_ANSWER_TIME_MS - JOIN_TIME_PER_REQUEST_TIME * durationMs;
    this.deadlineMs = Math.min(nowMs + durationMs, latestTimeMs >= nowMs ? latestTimeMs : Infinity);
  }

  /**
   * @param {number} nowMs
   * @returns {'request' | 'replace' | undefined} Whether to send the HTTP request, or to replace the WebSocket.
   */
  detectStall(nowMs) {
    if (nowMs < this.deadlineMs) return undefined;
    if (this.#requestTimeMs !== undefined) return 'replace';
    [this.deadlineMs, this.#requestTimeMs, this.#hasRequested] = [Infinity, nowMs, true];
    return 'request';
  }
}
