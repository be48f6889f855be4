import { MAX_CAPTION_DURATION_MS } from './protocol.js';

/** Covers the longest caption, and a sender's delay of the same length. */
const RETENTION_MS = 2 * MAX_CAPTION_DURATION_MS;

/** Remembers when the session received each roster version of the last RETENTION_MS. Times are those of performance.now(). */
export class VersionHistory {
  /** @type {{receiveTimeMs: number, version: number}[]} Oldest first. */
  #entries = [];

  /**
   * @param {number} nowMs
   * @param {number} version Is ignored unless it exceeds the last one.
   */
  addVersion(nowMs, version) {
    if (version <= (this.#entries.at(-1)?.version ?? 0)) return;
    while (this.#entries.length > 1 && this.#entries[1].receiveTimeMs <= nowMs - RETENTION_MS) this.#entries.shift();
    this.#entries.push({ receiveTimeMs: nowMs, version });
  }

  /**
   * @param {number} timeMs
   * @returns {number | undefined} The version at timeMs, or the oldest one for an earlier time.
   */
  findVersionAt(timeMs) {
    return (this.#entries.filter(({ receiveTimeMs }) => receiveTimeMs <= timeMs).at(-1) ?? this.#entries.at(0))?.version;
  }
}
