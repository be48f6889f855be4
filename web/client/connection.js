/** @import { MembershipListener, SavedMembership } from './membership.js' */
/** @import { ServerMessage } from './messages.js' */
/** @import { RequestBody } from './requests.js' */

import { buildHTTPURL, requestGateway } from './gateway_probe.js';
import { Membership } from './membership.js';
import { FRAGMENTS_PARAMETER, PATH, PROGRESS_REPORT, PROGRESS_REPORT_BYTES, PROGRESS_REPORT_INTERVAL_MS, SUBPROTOCOL } from './protocol.js';

const SIGNALING_PATH = `${PATH}?${FRAGMENTS_PARAMETER}=1`;
/** The longest time between two timers. A longer gap is a pause of the page. */
const MAX_TIMER_INTERVAL_MS = 100;
/** A browser runs the timers of a hidden page that plays no sound only this often. */
const HIDDEN_TIMER_INTERVAL_MS = 1000;

/** @typedef {(gatewayURL: string, timeoutMs: number) => Promise<boolean | null>} GatewayProbe Null is a timeout. */

/** Runs a Membership on the browser's WebSocket, timers and clock. */
export class GatewayConnection {
  /** Its methods with the parameter `nowMs` need this class, which then schedules the timer. */
  membership;
  #probeGateway;
  /** @type {WebSocket | null} */
  #socket = null;
  /** @type {Set<string>} The gateways whose last WebSocket has not opened. */
  #unopenedURLs = new Set();
  /** @type {Promise<boolean | null> | undefined} The probe whose success opens the next WebSocket. */
  #probe;
  #timer = 0;
  #lastInputTimeMs = 0;

  /**
   * @param {string[]} gatewayURLs
   * @param {MembershipListener} listener
   * @param {{saved?: SavedMembership, probeGateway?: GatewayProbe}} [options] probeGateway precedes a WebSocket to a gateway whose last one did not open.
   */
  constructor(gatewayURLs, listener, { saved, probeGateway } = {}) {
    this.#probeGateway = probeGateway;
    this.membership = new Membership(gatewayURLs, {
      openSocket: (gatewayURL, timeoutMs) => this.#connect(gatewayURL, timeoutMs),
      sendMessage: (message) => this.#socket?.send(JSON.stringify(message)),
      closeSocket: () => this.#closeSocket(),
      requestGateway: (gatewayURL, timeoutMs) => this.#requestGateway(gatewayURL, timeoutMs),
      sendBeacon: (gatewayURL, messages) => navigator.sendBeacon?.(buildHTTPURL(gatewayURL, SIGNALING_PATH), JSON.stringify(messages)),
      drawRandom: () => Math.random(),
      createSessionID: () => crypto.randomUUID(),
    }, listener, saved);
  }

  open() {
    globalThis.addEventListener?.('online', this.handleAddressChange);
    this.#applyInput((nowMs) => this.membership.start(nowMs));
  }

  /** @param {Error | null} cause Why the session has ended. */
  close(cause) {
    globalThis.removeEventListener?.('online', this.handleAddressChange);
    this.membership.close(cause);
    clearTimeout(this.#timer);
  }

  /**
   * @param {RequestBody} body
   * @returns {Promise<ServerMessage>} Rejected with a SignalingError that a retry cannot fix.
   */
  sendRequest(body) {
    return new Promise((resolve, reject) => this.#applyInput((nowMs) => this.membership.submitRequest(nowMs, body, { resolve, reject })));
  }

  getJoinedDurationMs() {
    return this.membership.getJoinedDurationMs(performance.now());
  }

  /** @param {RequestBody} body */
  sendFinalChange(body) {
    this.membership.sendFinalChange(body, this.#socket?.readyState === WebSocket.OPEN);
  }

  handleAddressChange = () => this.#applyInput((nowMs) => this.membership.handleAddressChange(nowMs));

  handlePathRecovery() {
    this.#applyInput((nowMs) => this.membership.handlePathRecovery(nowMs));
  }

  /** @param {(nowMs: number) => void} input */
  #applyInput(input) {
    const nowMs = performance.now();
    const pauseMs = nowMs - this.#lastInputTimeMs - (globalThis.document?.hidden ? HIDDEN_TIMER_INTERVAL_MS : MAX_TIMER_INTERVAL_MS);
    if (pauseMs > 0) this.membership.handlePause(pauseMs);
    this.#lastInputTimeMs = nowMs;
    try {
      input(nowMs);
    } finally {
      this.#scheduleTimer();
    }
  }

  #scheduleTimer() {
    clearTimeout(this.#timer);
    const delayMs = Math.max(Math.ceil(this.membership.getDeadlineMs() - performance.now()), 0);
    if (delayMs === Infinity) return;
    this.#timer = setTimeout(() => this.#applyInput((nowMs) => this.membership.handleTimer(nowMs)), Math.min(delayMs, MAX_TIMER_INTERVAL_MS));
  }

  /**
   * @param {string} gatewayURL
   * @param {number} timeoutMs
   */
  #connect(gatewayURL, timeoutMs) {
    const probe = (this.#probe = this.#unopenedURLs.has(gatewayURL) ? this.#probeGateway?.(gatewayURL, timeoutMs) : undefined);
    if (!probe) this.#openSocket(gatewayURL);
    probe?.then((isReachable) => {
      if (probe !== this.#probe) return;
      if (isReachable) this.#openSocket(gatewayURL);
      this.#applyInput((nowMs) => (isReachable ? this.membership.handleProbeSuccess(nowMs) : this.membership.handleClose(nowMs, isReachable === null)));
    });
  }

  /**
   * @param {string} gatewayURL
   * @param {number} timeoutMs
   */
  async #requestGateway(gatewayURL, timeoutMs) {
    if (!(await requestGateway(gatewayURL, timeoutMs))) return;
    this.#unopenedURLs.delete(gatewayURL);
    this.#applyInput((nowMs) => this.membership.handleGatewayResponse(nowMs));
  }

  /** @param {string} gatewayURL */
  #openSocket(gatewayURL) {
    this.#unopenedURLs.add(gatewayURL);
    const url = new URL(SIGNALING_PATH, gatewayURL);
    url.protocol = url.protocol.replace('http', 'ws');
    const socket = (this.#socket = new WebSocket(url, SUBPROTOCOL));
    socket.onopen = () => {
      this.#unopenedURLs.delete(gatewayURL);
      this.#applyInput((nowMs) => this.membership.handleOpen(nowMs));
    };
    socket.onclose = () => this.#applyInput((nowMs) => this.membership.handleClose(nowMs));
    this.#receiveMessages(socket);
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
      unreportedBytes += data.byteLength ?? data.length;
      if (unreportedBytes >= PROGRESS_REPORT_BYTES && performance.now() - reportTimeMs >= PROGRESS_REPORT_INTERVAL_MS) {
        [unreportedBytes, reportTimeMs] = [0, performance.now()];
        socket.send(PROGRESS_REPORT);
      }
      if (typeof data === 'string') {
        const text = prefix + data;
        prefix = '';
        this.#applyInput((nowMs) => this.membership.handleMessage(nowMs, JSON.parse(text)));
      } else {
        prefix += decoder.decode(data);
        this.#applyInput((nowMs) => this.membership.handleFragment(nowMs));
      }
    };
  }

  #closeSocket() {
    if (this.#socket) {
      this.#socket.onopen = this.#socket.onmessage = this.#socket.onclose = null;
      this.#socket.close();
    }
    this.#socket = null;
    this.#probe = undefined;
  }
}
