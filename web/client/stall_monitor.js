/** A working gateway completes or refuses the handshakes, and sends its first heartbeat, within half of this time. */
const STALL_TIMEOUT_MS = 2000;

/**
 * Recognizes a WebSocket that has ended silently before its first message, as it does when a NAT changes the address.
 * A browser opens one WebSocket to a host at a time (RFC 6455, section 4.1), so an HTTP request tests a new connection.
 */
export class StallMonitor {
  #requestGateway;
  /** At most one request belongs to each join or resume, so that waiting clients add little to an overload. */
  #hasRequested = false;
  /** @type {{gatewayURL: string, requestTimeoutMs: number, remainingMs: number, isAnswered: boolean} | null} The time since the WebSocket's last progress. */
  #wait = null;

  /** @param {(gatewayURL: string, timeoutMs: number) => Promise<boolean | null>} requestGateway Resolves with whether the gateway has answered. */
  constructor(requestGateway) {
    this.#requestGateway = requestGateway;
  }

  /**
   * @param {string} gatewayURL That of a WebSocket that has just been created, or has just opened.
   * @param {number} requestTimeoutMs
   */
  startWait(gatewayURL, requestTimeoutMs) {
    this.#wait = this.#hasRequested ? null : { gatewayURL, requestTimeoutMs, remainingMs: STALL_TIMEOUT_MS, isAnswered: false };
  }

  endWait() {
    this.#wait = null;
  }

  /** Follows an acknowledged join or resume. */
  permitRequest() {
    this.#hasRequested = false;
  }

  /**
   * @param {number} elapsedMs The time since the last call.
   * @returns {boolean} True if the WebSocket should be replaced.
   */
  detectStall(elapsedMs) {
    const wait = this.#wait;
    if (!wait || (wait.remainingMs -= elapsedMs) > 0) return false;
    if (wait.isAnswered) return true;
    [wait.remainingMs, this.#hasRequested] = [Infinity, true];
    const startTimeMs = performance.now();
    this.#requestGateway(wait.gatewayURL, wait.requestTimeoutMs).then((isAnswered) => {
      // TCP may still be repairing the WebSocket, which therefore gets the time that a replacement's handshakes would take.
      if (isAnswered) Object.assign(wait, { isAnswered, remainingMs: performance.now() - startTimeMs });
    });
    return false;
  }
}
