import { AUTOMATIC_REJOIN_TIMEOUT_MS } from './protocol.js';

/** The messages that were buffered during a sleep arrive within this time. */
const BUFFER_DRAIN_MS = 5000;

/**
 * Only the wall clock spans a reload or a sleep. If it was set back, the duration is unknown, and counts as too long.
 * @param {number} startUnixMs
 * @param {number} timeoutMs
 */
export function hasTimedOut(startUnixMs, timeoutMs) {
  return Math.abs(Date.now() - startUnixMs) >= timeoutMs;
}

/** Measures the time since a gateway has last confirmed the session, across sleeps and steps of the wall clock. */
export class ContactTimer {
  /** A page that resumes a session sets it. */
  contactUnixMs = 0;
  #contactTimeMs = performance.now();
  /** @type {number | undefined} When the first message after the timeout arrived. */
  #firstLateTimeMs;

  hasRecentContact() {
    return !hasTimedOut(this.contactUnixMs, AUTOMATIC_REJOIN_TIMEOUT_MS) && performance.now() - this.#contactTimeMs < AUTOMATIC_REJOIN_TIMEOUT_MS;
  }

  recordAcknowledgement() {
    [this.contactUnixMs, this.#contactTimeMs, this.#firstLateTimeMs] = [Date.now(), performance.now(), undefined];
  }

  /** A message that was buffered during a sleep does not shorten that sleep. Messages that keep arriving show that the clock was set. */
  recordMessage() {
    this.#firstLateTimeMs ??= performance.now();
    if (this.hasRecentContact() || performance.now() - this.#firstLateTimeMs >= BUFFER_DRAIN_MS) this.recordAcknowledgement();
  }
}
