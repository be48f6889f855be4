import { MEDIA_SILENCE_TIMEOUT_MS, PATH_FAILURE_TIMEOUT_MS, SILENCE_REPORT_INTERVAL_MS, SILENCE_REPORT_TIMEOUT_MS } from './protocol.js';

/** The time between two calls of PathMonitor.observe. */
export const PATH_POLL_INTERVAL_MS = 250;
/** Media counts as flowing, and then as interrupted, after this many consecutive polls. */
const FLOW_POLL_COUNT = Math.floor(MEDIA_SILENCE_TIMEOUT_MS / PATH_POLL_INTERVAL_MS);
/** Checks have this many polls to be answered. */
const REPORT_POLL_COUNT = FLOW_POLL_COUNT + SILENCE_REPORT_TIMEOUT_MS / PATH_POLL_INTERVAL_MS;
const REPORT_INTERVAL_POLL_COUNT = SILENCE_REPORT_INTERVAL_MS / PATH_POLL_INTERVAL_MS;
const RESTART_INTERVAL_POLL_COUNT = 4;
const FAILURE_POLL_COUNT = FLOW_POLL_COUNT + PATH_FAILURE_TIMEOUT_MS / PATH_POLL_INTERVAL_MS;
/** A browser runs the timers of a hidden page that plays no sound once per second, which slows the polls if PollTimer's worker is blocked. */
const MAX_POLL_WEIGHT = 1000 / PATH_POLL_INTERVAL_MS;
const PACKET_COUNT_BITS = 26;

/** Notices that a path has stopped delivering, which takes a browser 5 s or more. */
export class PathMonitor {
  /** Consecutive polls without a datagram. */
  #silentPollCount = 0;
  /** Consecutive polls with media, before those. */
  #flowPollCount = 0;
  /** The value of silentPollCount at the last report. */
  #reportedPollCount = 0;
  #pollTimeMs = 0;
  /** @type {Map<string, {bytesReceived?: number, responsesReceived?: number}>} */
  #previousPairs = new Map();
  /** @type {Map<number, number>} The address changes that each forwarder has reported, by its range of SSRCs. */
  #addressChangeCounts = new Map();

  /**
   * A NAT hides a change of its address from the page. The forwarder counts them in the top bits of its sender reports' packet counts.
   * @param {any[]} statistics The entries of an RTCStatsReport.
   * @returns {boolean} True once for each change.
   */
  observeAddressChange(statistics) {
    let hasChanged = false;
    for (const { ssrc, packetsSent } of statistics.filter((entry) => entry.type === 'remote-outbound-rtp')) {
      const [ssrcRange, changeCount] = [ssrc >>> 16, packetsSent >>> PACKET_COUNT_BITS];
      // The difference wraps. It is negative for an idle slot, which keeps its last report.
      if ((changeCount - (this.#addressChangeCounts.get(ssrcRange) ?? 0)) << PACKET_COUNT_BITS > 0) {
        this.#addressChangeCounts.set(ssrcRange, changeCount);
        hasChanged = true;
      }
    }
    return hasChanged;
  }

  /** @returns {boolean} True if the report of a lasting silence is due again. It then counts as sent. */
  takeRepeatedReport() {
    const isDue = this.isUnresponsive() && this.#silentPollCount >= this.#reportedPollCount + REPORT_INTERVAL_POLL_COUNT;
    if (isDue) this.#reportedPollCount = this.#silentPollCount;
    return isDue;
  }

  /**
   * @param {any[]} statistics Those of the last call of observe.
   * @returns {number} The earliest time for the poll that may find an interruption, or Infinity if the next one cannot.
   */
  computeInterruptionDelayMs(statistics) {
    if (this.#flowPollCount < FLOW_POLL_COUNT || this.#silentPollCount !== FLOW_POLL_COUNT - 1) return Infinity;
    const pairs = statistics.filter((entry) => entry.type === 'candidate-pair' && entry.lastPacketReceivedTimestamp);
    const silenceMs = Math.min(...pairs.map((pair) => pair.timestamp - pair.lastPacketReceivedTimestamp));
    return pairs.length > 0 ? Math.max(FLOW_POLL_COUNT * PATH_POLL_INTERVAL_MS - silenceMs, 0) : Infinity;
  }

  /** Starts again, for a new path. */
  reset() {
    this.#silentPollCount = this.#flowPollCount = 0;
  }

  /** @returns {boolean} True if media has flowed, and has then stopped. */
  isInterrupted() {
    return this.#flowPollCount >= FLOW_POLL_COUNT && this.#silentPollCount >= FLOW_POLL_COUNT;
  }

  /**
   * TCP delivers nothing for a round trip when its window is full, and for two after a loss.
   * @param {any[]} statistics The entries of an RTCStatsReport.
   * @returns {boolean} True if a working TCP connection could cause the current silence.
   */
  mayBeTCPStall(statistics) {
    const pair = statistics.find((entry) => entry.type === 'candidate-pair' && entry.selected);
    return this.#silentPollCount * PATH_POLL_INTERVAL_MS < 2 * 1000 * (pair?.currentRoundTripTime ?? 0);
  }

  /** @returns {boolean} True if the connectivity checks after an interruption have no response either. */
  isUnresponsive() {
    return this.isInterrupted() && this.#silentPollCount >= REPORT_POLL_COUNT;
  }

  /** @returns {boolean} True if nothing has arrived for as long as a path with media is given. */
  isSilent() {
    return this.#silentPollCount >= FAILURE_POLL_COUNT;
  }

  /**
   * @param {Iterable<any>} statistics The entries of an RTCStatsReport.
   * @param {boolean} [canReplace] False while no gateway could answer an offer.
   * @returns {'restart' | 'report' | 'replace' | 'recovered' | null} Whether to restart ICE, tell the gateway, or open a new connection, or whether a reported silence has ended.
   */
  observe(statistics, canReplace = true) {
    const pairs = [...statistics].filter((entry) => entry.type === 'candidate-pair');
    const hasGrown = (/** @type {'bytesReceived' | 'responsesReceived'} */ name) =>
      pairs.some((pair) => pair[name] > (this.#previousPairs.get(pair.id)?.[name] ?? 0));
    const [hasMedia, hasResponse] = [hasGrown('bytesReceived'), hasGrown('responsesReceived')];
    this.#previousPairs = new Map(pairs.map((pair) => [pair.id, pair]));
    const pollWeight = this.#measurePollWeight();
    if (hasMedia || hasResponse) {
      const wasReported = this.isUnresponsive();
      this.#flowPollCount = hasMedia ? (this.#silentPollCount === 0 ? this.#flowPollCount : 0) + 1 : 0;
      this.#silentPollCount = 0;
      return wasReported ? 'recovered' : null;
    }
    // A poll ends at its first action, so that a restart's checks have time to be answered before the report.
    for (let index = 0; index < pollWeight; index++) {
      const action = this.#countSilentPoll(canReplace);
      if (action) return action;
    }
    return null;
  }

  /** Returns how many polls this one stands for. Until FLOW_POLL_COUNT polls were silent that is 1, because sparse traffic fills long polls. */
  #measurePollWeight() {
    const previousTimeMs = this.#pollTimeMs;
    this.#pollTimeMs = performance.now();
    if (!globalThis.document?.hidden || this.#silentPollCount < FLOW_POLL_COUNT) return 1;
    return Math.max(1, Math.min(Math.round((this.#pollTimeMs - previousTimeMs) / PATH_POLL_INTERVAL_MS), MAX_POLL_WEIGHT));
  }

  /** @param {boolean} canReplace */
  #countSilentPoll(canReplace) {
    this.#silentPollCount++;
    if (this.#flowPollCount < FLOW_POLL_COUNT) return null;
    if (this.isSilent() && canReplace) return 'replace';
    if (this.#silentPollCount === REPORT_POLL_COUNT) {
      this.#reportedPollCount = REPORT_POLL_COUNT;
      return 'report';
    }
    return this.#silentPollCount % RESTART_INTERVAL_POLL_COUNT === FLOW_POLL_COUNT ? 'restart' : null;
  }
}
