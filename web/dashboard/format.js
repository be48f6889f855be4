const countFormat = new Intl.NumberFormat('en', { maximumFractionDigits: 0 });
const preciseFormat = new Intl.NumberFormat('en', { maximumSignificantDigits: 3 });

/** @param {number} count */
export function formatCount(count) {
  return countFormat.format(count);
}

/**
 * @param {number} count
 * @param {string} noun In the singular.
 */
export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? '' : 's'}`;
}

/** @param {number} kbps */
export function formatRate(kbps) {
  const units = ['kbit/s', 'Mbit/s', 'Gbit/s', 'Tbit/s'];
  const exponent = Math.min(units.length - 1, Math.max(0, Math.floor(Math.log10(kbps) / 3)));
  return `${preciseFormat.format(kbps / 1000 ** exponent)} ${units[exponent]}`;
}

/** @param {number} durationMs */
export function formatSeconds(durationMs) {
  return `${preciseFormat.format(Math.round(durationMs / 100) / 10)} s`;
}

/** @param {number} unixMs */
export function formatClockTime(unixMs) {
  return new Date(unixMs).toLocaleTimeString([], { hourCycle: 'h23' });
}

/** @param {number} share */
export function formatPercent(share) {
  return `${(100 * share).toFixed(share > 0 && share < 0.0995 ? 1 : 0)}%`;
}

/**
 * @param {number} part
 * @param {number} whole
 */
export function computeShare(part, whole) {
  return whole > 0 ? part / whole : 0;
}

/**
 * @template T
 * @param {T[]} items
 * @param {(item: T) => number} getValue
 */
export function sumValues(items, getValue) {
  return items.reduce((sum, item) => sum + getValue(item), 0);
}
