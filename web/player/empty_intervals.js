/** @import { Track } from './player.js' */

import { translate } from '../page/localization.js';

/** A shorter interval without a source is a pause in speech. */
const MIN_EMPTY_DURATION_MS = 10_000;

/**
 * @param {Track[]} tracks
 * @param {number} timeMs
 * @returns {string} Empty unless timeMs is within a long interval in which no track has a source.
 */
export function describeEmptyInterval(tracks, timeMs) {
  let [startMs, endMs] = [0, Infinity];
  for (const span of tracks.flatMap(({ spans = [] }) => spans)) {
    if (span.start_ms <= timeMs) startMs = Math.max(startMs, span.end_ms);
    else endMs = Math.min(endMs, span.start_ms);
  }
  const isEmpty = startMs < timeMs && endMs !== Infinity && endMs - startMs >= MIN_EMPTY_DURATION_MS;
  return isEmpty ? translate('Nobody was recorded in the main room at this time. Breakout rooms are never recorded.') : '';
}
