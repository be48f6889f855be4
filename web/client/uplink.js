/** The time between two calls of UplinkProber.updateLimit. */
export const UPLINK_POLL_INTERVAL_MS = 250;
/** Above anything that the client sends. */
const UNLIMITED_KBPS = 10_000;
/** The polls with a low estimate that each phase lasts. A trial is long enough to empty a token bucket and to fill a queue. */
const POLL_COUNTS = { unlimited: 8, hold: 3, trial: 5 };
/** The polls after a trial within which a probe raises the estimate, if Chromium has sent one. */
const PROBE_POLL_COUNT = 4;
/** The estimate from which a probe has succeeded, relative to the trial's limit. */
const PROBE_GAIN = 2;
/** A trial's limit, relative to the estimate before it. */
const TRIAL_GAIN = 1.5;
/** A trial has failed if the estimate is below this share of its limit. It is the share to which Chromium backs off. */
const BACKOFF_SHARE = 0.85;

/**
 * Finds the end of an uplink's bottleneck. Chromium raises a low estimate by only 8% per second, but probes up to its
 * limit whenever that is raised. A token bucket passes so short a probe at any rate. The encoder would then overflow
 * the queue, and Chromium sends no probe for 4 s after a loss. So the limit is lifted only after a trial at a modest rate.
 * Chromium drops a probe that it may not send, so the limit is raised again while the link carries the trial's rate.
 */
export class UplinkProber {
  limitKbps = UNLIMITED_KBPS;
  /** @type {keyof typeof POLL_COUNTS} */
  #phase = 'unlimited';
  #pollCount = 0;
  /** The limit of the latest trial that failed, or zero. */
  #failedKbps = 0;
  /** The limit of the trial before this unlimited phase, until a probe succeeds. Otherwise zero. */
  #passedKbps = 0;

  /**
   * @param {number} estimateKbps
   * @param {number} requiredKbps
   */
  updateLimit(estimateKbps, requiredKbps) {
    this.#pollCount++;
    if (estimateKbps >= PROBE_GAIN * this.#passedKbps) this.#passedKbps = 0;
    if (estimateKbps >= requiredKbps) {
      this.#failedKbps = 0;
      this.#startPhase('unlimited', UNLIMITED_KBPS);
    } else if (this.#phase === 'trial' && this.#pollCount > 1 && estimateKbps < BACKOFF_SHARE * this.limitKbps) {
      this.#failedKbps = this.limitKbps;
      this.#startPhase('hold', estimateKbps);
    } else if (this.#pollCount >= (estimateKbps < this.#passedKbps ? PROBE_POLL_COUNT : POLL_COUNTS[this.#phase])) {
      if (this.#phase === 'unlimited') this.#startPhase('hold', estimateKbps);
      else if (this.#phase === 'hold' || this.limitKbps < BACKOFF_SHARE * this.#failedKbps) this.#startPhase('trial', TRIAL_GAIN * estimateKbps);
      else this.#startPhase('unlimited', UNLIMITED_KBPS, this.limitKbps);
    } else if (this.#passedKbps > 0 && this.#pollCount > 1 && estimateKbps >= this.#passedKbps) {
      this.limitKbps++;
    }
  }

  /**
   * @param {keyof typeof POLL_COUNTS} phase
   * @param {number} limitKbps
   * @param {number} [passedKbps]
   */
  #startPhase(phase, limitKbps, passedKbps = 0) {
    [this.#phase, this.#pollCount, this.limitKbps, this.#passedKbps] = [phase, 0, Math.ceil(limitKbps), passedKbps];
  }
}

/**
 * Chromium applies any video section's limit to the whole connection. That of a slot reconfigures no encoder.
 * @param {string} answerSDP
 * @param {number} limitKbps
 */
export function limitSendRate(answerSDP, limitKbps) {
  const start = answerSDP.lastIndexOf('m=video');
  return answerSDP.slice(0, start) + answerSDP.slice(start).replace(/(^c=.*\r\n)(?:b=AS:\d+\r\n)?/m, `$1b=AS:${limitKbps}\r\n`);
}
