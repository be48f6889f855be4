/** A working gateway completes or refuses the handshakes, and sends its first heartbeat, within half of this time. */
const STALL_TIMEOUT_MS = 2000;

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
   * @param {number} nowMs
   */
  recordResponse(nowMs) {
    if (this.#requestTimeMs !== undefined) this.deadlineMs = nowMs + (nowMs - this.#requestTimeMs);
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
