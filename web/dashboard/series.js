/** How much history a plot shows. */
export const HISTORY_MS = 120_000;

/** The samples of one quantity during the last HISTORY_MS. */
export class TimeSeries {
  /** @type {{timeMs: number, value: number}[]} Oldest first. */
  samples = [];

  /**
   * @param {number} timeMs
   * @param {number} value
   */
  addSample(timeMs, value) {
    this.samples = [...this.samples.filter((sample) => sample.timeMs >= timeMs - HISTORY_MS), { timeMs, value }];
  }

  getPeak() {
    return Math.max(0, ...this.samples.map(({ value }) => value));
  }
}

/** Load reports arrive in steps, so a rate is averaged over several polls. */
const RATE_WINDOW_MS = 3000;

/** Turns a counter into a rate. */
export class RateMeter {
  #counts = new TimeSeries();
  #epoch = 0;

  /**
   * @param {number} timeMs
   * @param {number} count
   * @param {number} epoch The counter restarts when this changes.
   * @returns {number | null} Increments per second, or null until there are two samples.
   */
  measureRate(timeMs, count, epoch) {
    if (epoch !== this.#epoch) [this.#counts, this.#epoch] = [new TimeSeries(), epoch];
    const { samples } = this.#counts;
    const first = samples.findLast((sample) => sample.timeMs <= timeMs - RATE_WINDOW_MS) ?? samples[0];
    this.#counts.addSample(timeMs, count);
    return first && timeMs > first.timeMs ? (1000 * (count - first.value)) / (timeMs - first.timeMs) : null;
  }
}
