import { PATH_POLL_INTERVAL_MS } from './path_monitor.js';
import { DIRECT_PATH_TIMEOUT_MS } from './protocol.js';

/** The timeout starts after the poll in which the checks began. Polls are counted, so that a stalled page does not blame the path. */
const DIRECT_PATH_POLL_COUNT = DIRECT_PATH_TIMEOUT_MS / PATH_POLL_INTERVAL_MS + 1;
/** A relayed session waits less, because its server may be lost with the forwarder, and no direct path needs a head start. */
const RELAYED_PATH_POLL_COUNT = 2;

/** Decides when a session uses TURN, and in which order. A session with a direct path opens no allocation. It has no I/O. */
export class TURNPolicy {
  /** @type {(RTCIceServer & {urls: string[]}) | undefined} That of the last `joined`. */
  credentials;
  /** The last path was relayed or unanswered, so the next transport starts with TURN. */
  #needsTURN = false;
  /** The URL that the statistics give for the selected path, or an empty string. */
  #selectedURL = '';
  /** @type {string[]} The servers whose paths have gone silent, the latest last. */
  #demotedURLs = [];
  /** @type {number | null} Null unless the path to a new forwarder has yet to be selected. */
  #remainingPollCount = null;
  /** @type {string | undefined} That of the last working path. */
  #selectedPairID;

  /** @returns {RTCIceServer | undefined} Undefined unless the session needs TURN, and the cluster has it. */
  getServer() {
    if (!this.#needsTURN || !this.credentials) return undefined;
    return { ...this.credentials, urls: [...this.credentials.urls].sort((first, second) => this.#demotedURLs.indexOf(first) - this.#demotedURLs.indexOf(second)) };
  }

  /** Starts the timeout for the forwarder of an answer or adoption. */
  expectResponse() {
    this.#remainingPollCount = this.#needsTURN ? RELAYED_PATH_POLL_COUNT : DIRECT_PATH_POLL_COUNT;
  }

  /**
   * @param {any[]} statistics The entries of an RTCStatsReport.
   * @returns {boolean} True once, when no path to a new forwarder was selected in time.
   */
  observeStatistics(statistics) {
    const selectedID = statistics.find((entry) => entry.type === 'transport')?.selectedCandidatePairId;
    const selectedPair = statistics.find((entry) => entry.type === 'candidate-pair' && entry.state === 'succeeded' && (entry.id === selectedID || entry.selected));
    const local = selectedPair && statistics.find((entry) => entry.id === selectedPair.localCandidateId);
    if (local) {
      if (selectedPair.id !== this.#selectedPairID) this.#remainingPollCount = null;
      this.#selectedPairID = selectedPair.id;
      // Behind a NAT, a relayed candidate has the type prflx.
      this.#needsTURN = local.candidateType === 'relay' || Boolean(local.relayProtocol);
      this.#selectedURL = local.url ?? '';
    }
    if (this.#remainingPollCount === null || --this.#remainingPollCount !== 0) return false;
    this.handleInterruption(true);
    return this.credentials !== undefined;
  }

  /**
   * Prepares the ICE restart of a path that has stopped delivering.
   * @param {boolean} isUnresponsive False for the first restart, which stays direct so that the viewers of a crashed forwarder open no allocations.
   */
  handleInterruption(isUnresponsive) {
    this.#needsTURN ||= isUnresponsive;
    // Chromium keeps a silent path for 3 s, unless a newer one has at least its priority, which follows the order of the URLs.
    const silentURL = this.credentials?.urls.find((url) => this.#selectedURL.startsWith(url.toLowerCase().split('?')[0]));
    if (silentURL) this.#demotedURLs = [...this.#demotedURLs.filter((url) => url !== silentURL), silentURL];
  }
}
