/** The time between two calls of UplinkProber.updateLimits. */
export const UPLINK_POLL_INTERVAL_MS = 125;
/** Above anything that the client sends. */
const UNLIMITED_KBPS = 10_000;
/** The polls with a low estimate that each phase lasts. A trial is long enough to empty a token bucket and to fill a queue. */
const POLL_COUNTS = { unlimited: 16, hold: 6, trial: 10, ramp: 16 };
/** A hold lasts up to this many polls while the uplink is congested. */
const MAX_HOLD_POLL_COUNT = 12;
/** The polls that a minimum lasts. Chromium's loss-based estimate adopts it at the end of an observation of at least 250 ms. */
const MINIMUM_POLL_COUNT = 3;
/** The polls between two requests for a probe. */
const PROBE_POLL_COUNT = 2;
/** The polls within which a rate above the capacity causes loss or a backoff. */
const FEEDBACK_POLL_COUNT = 5;
/** The polls for which a loss limits Chromium's estimate: 15 observations. */
const LOSS_WINDOW_POLL_COUNT = 40;
/** A trial's rate, relative to the estimate before it. */
const TRIAL_GAIN = { min: 1.25, typical: 1.5, max: 1.8 };
/** A trial's rate, relative to the reference rate. A lower one can pass the same bottleneck, and a higher one only lengthens its queue. */
const RETRIAL_GAIN = { min: 0.95, max: 1.1 };
/** The factor of one step of a ramp. An estimate that has risen by as much is the result of a probe. */
const RAMP_GAIN = 2;
/** A rate has failed if the estimate is below this share of it. A loss alone lowers the estimate only to the acknowledged rate. */
const FAILURE_SHARE = { typical: 0.8, afterLoss: 0.75 };
/** The uplink has a queue if the round trip exceeds its base by this much. */
const QUEUE_DELAY_MS = 50;
/** The base round trip rises by this much per poll, so that it follows a change of the path. */
const BASE_ROUND_TRIP_DRIFT_MS = 0.1;

/** @typedef {{minKbps: number, maxKbps: number}} RateLimits */

/**
 * @param {number} rateKbps
 * @param {number} baseKbps
 * @param {{min: number, max: number}} gain The range of the result, relative to baseKbps.
 */
function clampRate(rateKbps, baseKbps, gain) {
  return Math.min(Math.max(rateKbps, gain.min * baseKbps), gain.max * baseKbps);
}

/** Derives the state of the uplink from the camera's RTCP feedback. */
class CongestionMonitor {
  /** Is true without a sample of the round trip. */
  hasQueue = true;
  #baseRoundTripMs = Infinity;
  #nackCount = 0;
  #lossFreePollCount = Infinity;

  /**
   * @param {number} roundTripMs The latest sample, or Infinity.
   * @param {number} nackCount
   * @param {number} elapsedPollCount
   */
  observeFeedback(roundTripMs, nackCount, elapsedPollCount) {
    this.#baseRoundTripMs = Math.min(this.#baseRoundTripMs + elapsedPollCount * BASE_ROUND_TRIP_DRIFT_MS, roundTripMs);
    this.hasQueue = roundTripMs >= this.#baseRoundTripMs + QUEUE_DELAY_MS;
    this.#lossFreePollCount = nackCount > this.#nackCount ? 0 : this.#lossFreePollCount + elapsedPollCount;
    this.#nackCount = nackCount;
  }

  isCongested() {
    return this.hasQueue || this.#lossFreePollCount < FEEDBACK_POLL_COUNT;
  }

  /** Reports whether Chromium reacts to a loss of a congestion that has ended. */
  hasObsoleteLoss() {
    return !this.isCongested() && this.#lossFreePollCount < LOSS_WINDOW_POLL_COUNT;
  }
}

/**
 * Finds the end of an uplink's bottleneck. Chromium raises a low estimate by only 8% per second, but probes up to its
 * maximum whenever that is raised. A token bucket passes so short a probe at any rate, and the encoder would then
 * overflow the queue. So a hold drains the queue, a trial tests a modest rate, and only then a ramp lifts the maximum.
 * Chromium drops a probe while the delay changes, and for 4 s after a loss. A brief minimum raises the estimate in any
 * state. It also suspends the backoff, so it is never set while the uplink is congested.
 */
export class UplinkProber {
  /** @type {RateLimits} Is replaced at each change. */
  limits = { minKbps: 0, maxKbps: UNLIMITED_KBPS };
  /** @type {keyof typeof POLL_COUNTS} */
  #phase = 'unlimited';
  #pollCount = 0;
  #pollTimeMs = Infinity;
  /** Polls are too late to end a minimum on time, as in a hidden tab. */
  #isThrottled = false;
  /** The rate that the current trial or ramp tests. */
  #testedKbps = 0;
  /** The rate of the latest trial that failed, or else of the first that passed. Zero before both. */
  #referenceKbps = 0;
  /** The polls after which the ramp doubles its minimum, unless a probe has succeeded. */
  #stepPollCount = 0;
  /** The current trial has started without a minimum, and Chromium has not reached its rate. */
  #isAwaitingProbe = false;
  #congestion = new CongestionMonitor();

  /** @param {{estimateKbps: number, requiredKbps: number, roundTripMs: number, nackCount: number, timeMs: number}} sample */
  updateLimits({ estimateKbps, requiredKbps, roundTripMs, nackCount, timeMs }) {
    const elapsedPollCount = Math.max(Math.round((timeMs - this.#pollTimeMs) / UPLINK_POLL_INTERVAL_MS), 1);
    this.#pollTimeMs = timeMs;
    this.#pollCount += elapsedPollCount;
    this.#isThrottled = elapsedPollCount > MINIMUM_POLL_COUNT;
    this.#congestion.observeFeedback(roundTripMs, nackCount, elapsedPollCount);
    if (this.limits.minKbps > 0) {
      if (this.#pollCount >= MINIMUM_POLL_COUNT) this.#setLimits(0, this.limits.maxKbps);
    } else if (estimateKbps >= requiredKbps) {
      this.#referenceKbps = 0;
      this.#startPhase('unlimited', UNLIMITED_KBPS);
    } else if (this.#phase === 'trial') {
      this.#updateTrial(estimateKbps);
    } else if (this.#phase === 'ramp') {
      this.#updateRamp(estimateKbps, requiredKbps);
    } else if (this.#phase === 'hold') {
      if (this.#pollCount >= (this.#congestion.isCongested() ? MAX_HOLD_POLL_COUNT : POLL_COUNTS.hold)) this.#startTrial(estimateKbps);
    } else if (this.#pollCount >= POLL_COUNTS.unlimited) {
      this.#startPhase('hold', estimateKbps);
    }
  }

  /** @param {number} estimateKbps */
  #startTrial(estimateKbps) {
    const typicalKbps = TRIAL_GAIN.typical * estimateKbps;
    this.#testedKbps = clampRate(clampRate(typicalKbps, this.#referenceKbps || typicalKbps, RETRIAL_GAIN), estimateKbps, TRIAL_GAIN);
    this.#isAwaitingProbe = !this.#allowsMinimum();
    this.#startPhase('trial', this.#testedKbps, this.#isAwaitingProbe ? 0 : this.#testedKbps);
  }

  /** @param {number} estimateKbps */
  #updateTrial(estimateKbps) {
    if (!this.#isBelowTestedRate(estimateKbps)) {
      this.#isAwaitingProbe = false;
      if (this.#pollCount >= POLL_COUNTS.trial) this.#finishTrial(estimateKbps);
    } else if (!this.#isAwaitingProbe) {
      this.#referenceKbps = this.#testedKbps;
      this.#startPhase('hold', estimateKbps);
    } else if (this.#allowsMinimum()) {
      this.#startTrial(estimateKbps);
    } else if (this.#pollCount >= POLL_COUNTS.trial) {
      this.#startPhase('hold', estimateKbps);
    }
  }

  /** @param {number} estimateKbps */
  #finishTrial(estimateKbps) {
    if (this.#congestion.hasQueue) {
      this.#startPhase('hold', estimateKbps);
    } else if (this.#referenceKbps === 0 || this.#testedKbps < RETRIAL_GAIN.min * this.#referenceKbps) {
      // After a deep backoff, a trial can pass below the bottleneck's rate.
      this.#referenceKbps ||= this.#testedKbps;
      this.#startTrial(estimateKbps);
    } else {
      // Lost padding blocks probes too, but causes no NACK.
      this.#stepPollCount = this.#congestion.hasObsoleteLoss() ? PROBE_POLL_COUNT : FEEDBACK_POLL_COUNT;
      this.#startPhase('ramp', UNLIMITED_KBPS);
    }
  }

  /**
   * @param {number} estimateKbps
   * @param {number} requiredKbps
   */
  #updateRamp(estimateKbps, requiredKbps) {
    if (estimateKbps >= RAMP_GAIN * this.#testedKbps) {
      this.#startPhase('unlimited', UNLIMITED_KBPS);
    } else if (this.#isBelowTestedRate(estimateKbps) || this.#congestion.hasQueue || this.#pollCount >= POLL_COUNTS.ramp) {
      this.#startPhase('hold', estimateKbps);
    } else if (this.#pollCount >= this.#stepPollCount && this.#allowsMinimum()) {
      this.#stepPollCount = FEEDBACK_POLL_COUNT;
      this.#testedKbps = Math.min(RAMP_GAIN * this.#testedKbps, requiredKbps);
      this.#startPhase('ramp', UNLIMITED_KBPS, this.#testedKbps);
    } else if (this.#pollCount % PROBE_POLL_COUNT === 0 || this.#isThrottled) {
      this.#setLimits(0, this.limits.maxKbps + 1);
    }
  }

  #allowsMinimum() {
    return !this.#congestion.isCongested() && !this.#isThrottled;
  }

  /** @param {number} estimateKbps */
  #isBelowTestedRate(estimateKbps) {
    return estimateKbps < this.#testedKbps * (this.#congestion.hasObsoleteLoss() ? FAILURE_SHARE.afterLoss : FAILURE_SHARE.typical);
  }

  /**
   * @param {keyof typeof POLL_COUNTS} phase
   * @param {number} maxKbps
   * @param {number} [minKbps]
   */
  #startPhase(phase, maxKbps, minKbps = 0) {
    [this.#phase, this.#pollCount] = [phase, 0];
    this.#setLimits(Math.round(minKbps), Math.round(maxKbps));
  }

  /**
   * @param {number} minKbps
   * @param {number} maxKbps
   */
  #setLimits(minKbps, maxKbps) {
    if (minKbps !== this.limits.minKbps || maxKbps !== this.limits.maxKbps) this.limits = { minKbps, maxKbps };
  }
}

/**
 * Chromium applies any video section's limits to the whole connection. Those of a slot reconfigure no encoder.
 * @param {string} answerSDP
 * @param {RateLimits} limits
 */
export function limitSendRate(answerSDP, { minKbps, maxKbps }) {
  const start = answerSDP.lastIndexOf('m=video');
  const section = answerSDP
    .slice(start)
    .replace(/(^c=.*\r\n)(?:b=AS:\d+\r\n)?/m, `$1b=AS:${maxKbps}\r\n`)
    .replace(/( profile-id=0)(?:;x-google-min-bitrate=\d+)?/, `$1;x-google-min-bitrate=${minKbps}`);
  return answerSDP.slice(0, start) + section;
}
