import { createGrowthGetter } from './quality.js';

/** Leaves only the base layer. */
const MAX_LEVEL = 2;
const INTERVAL_MS = 5000;
/** Half of a picture interval. The browser's own `cpu` reason outlasts an overload by 10 s or more. */
const MAX_ENCODE_SECONDS = 1 / 60;
/** The share of all cores that the decoders may use. */
const MAX_DECODE_SHARE = 0.75;
/** The time without overload after which the level falls. It doubles each time that an overload follows a fall. */
const RECOVERY_DELAY_MS = { min: 20_000, max: 320_000 };

/** Decides how much video the device's CPU can handle. It has no I/O. */
export class CPUMonitor {
  /** The number of layers to omit. */
  level = 0;
  #coreCount;
  /** @type {Map<string, any>} */
  #previousEntries = new Map();
  #previousTimeMs = -Infinity;
  #recoveryDelayMs = RECOVERY_DELAY_MS.min;
  #recoveryTimeMs = 0;
  #hasRecovered = false;

  /** @param {number} coreCount */
  constructor(coreCount) {
    this.#coreCount = coreCount;
  }

  /**
   * @param {any[]} statistics The entries of an RTCStatsReport.
   * @param {number} timeMs
   * @returns {boolean} True if level has changed.
   */
  observeStatistics(statistics, timeMs) {
    if (timeMs - this.#previousTimeMs < INTERVAL_MS) return false;
    const previousLevel = this.level;
    if (this.#isOverloaded(statistics, (timeMs - this.#previousTimeMs) / 1000)) {
      if (this.#hasRecovered) this.#recoveryDelayMs = Math.min(2 * this.#recoveryDelayMs, RECOVERY_DELAY_MS.max);
      this.#setLevel(Math.min(this.level + 1, MAX_LEVEL), timeMs);
    } else if (this.level > 0 && timeMs >= this.#recoveryTimeMs) {
      this.#setLevel(this.level - 1, timeMs);
    }
    this.#previousEntries = new Map(statistics.map((entry) => [entry.id, entry]));
    this.#previousTimeMs = timeMs;
    return this.level !== previousLevel;
  }

  /**
   * @param {number} level
   * @param {number} timeMs
   */
  #setLevel(level, timeMs) {
    this.#hasRecovered = level < this.level;
    this.level = level;
    this.#recoveryTimeMs = timeMs + this.#recoveryDelayMs;
  }

  /**
   * @param {any[]} statistics
   * @param {number} elapsedSeconds
   */
  #isOverloaded(statistics, elapsedSeconds) {
    const getGrowth = createGrowthGetter(this.#previousEntries);
    const isEncoderSlow = statistics.some((entry) => entry.qualityLimitationReason === 'cpu' && getGrowth(entry, 'totalEncodeTime') > MAX_ENCODE_SECONDS * getGrowth(entry, 'framesEncoded'));
    const decodeSeconds = statistics.reduce((sum, entry) => sum + (entry.powerEfficientDecoder ? 0 : getGrowth(entry, 'totalDecodeTime')), 0);
    return isEncoderSlow || decodeSeconds > MAX_DECODE_SHARE * this.#coreCount * elapsedSeconds;
  }
}
