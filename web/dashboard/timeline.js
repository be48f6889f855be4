// Plots a lesson's sessions, and the metrics of one, over the same time axis.

import { cloneTemplate, findElement, setText, setVisible } from '../page/dom.js';
import { formatClockTime, formatPercent, formatSeconds } from './format.js';
import { renderRows, setPath } from './widgets.js';

/** @import { QualityPeriod, QualitySession } from './api.js' */
/** @typedef {{startMs: number, endMs: number}} TimeRange */

/** The size of a row's viewBox. */
const WIDTH = 1000;
const HEIGHT = 100;
/** Keeps a brief period of a long lesson, and a small value, visible. */
const MIN_BAR_SIZE = { width: 3, height: 6 };
const TICK_COUNT = 3;
const EVENT_TEXTS = { failover: 'failover from', move: 'move from', takeover: 'takeover by' };

const formatPermille = (/** @type {number} */ permille) => formatPercent(permille / 1000);
const formatHeight = (/** @type {number} */ height) => `${height}p`;

/** @type {[label: string, getValue: (period: QualityPeriod) => number | undefined, formatValue: (value: number) => string, minScale: number][]} */
const METRICS = [
  ['Frozen time', (period) => (1000 * (period.freeze_ms ?? 0)) / period.duration_ms, formatPermille, 1000],
  ['Received layer', (period) => period.received_height, formatHeight, 720],
  ['Sent layer', (period) => period.sent_height, formatHeight, 720],
  ['Downlink loss', (period) => period.downlink_loss_permille, formatPermille, 100],
  ['Uplink loss', (period) => period.uplink_loss_permille, formatPermille, 100],
  ['Downlink rate deficit', (period) => period.downlink_deficit_permille, formatPermille, 1000],
  ['Uplink rate deficit', (period) => period.uplink_deficit_permille, formatPermille, 1000],
  ['Round trip', (period) => period.round_trip_ms, (roundTripMs) => `${roundTripMs} ms`, 400],
  ['CPU-limited time', (period) => period.cpu_limit_permille, formatPermille, 1000],
];

/**
 * @template {{start_unix_ms: number, duration_ms: number}} Period
 * @param {Period[]} periods
 * @param {TimeRange} range
 * @param {(period: Period) => number} getShare The height of a bar, relative to the row's.
 */
function drawBars(periods, { startMs, endMs }, getShare) {
  const scale = WIDTH / Math.max(endMs - startMs, 1);
  return periods.filter(getShare).map((period) => {
    const height = Math.max(HEIGHT * getShare(period), MIN_BAR_SIZE.height).toFixed(1);
    return `M${((period.start_unix_ms - startMs) * scale).toFixed(1)} ${HEIGHT}v-${height}h${Math.max(period.duration_ms * scale, MIN_BAR_SIZE.width).toFixed(1)}v${height}Z`;
  }).join('');
}

/**
 * @param {Node | string} label
 * @param {string} summary
 * @param {Record<string, string>} paths By class name.
 */
function createRow(label, summary, paths) {
  const row = cloneTemplate('#timeline-row-template');
  findElement('.label', HTMLElement, row).append(label);
  setText('.summary', summary, row);
  for (const [className, commands] of Object.entries(paths)) setPath(`.${className}`, commands, row);
  return row;
}

/** @param {QualitySession} session */
const describeParticipant = (session) => `${session.name || session.participant_id} (${session.role})`;

/**
 * @param {QualitySession[]} sessions
 * @param {TimeRange} range
 * @param {(session: QualitySession) => void} onSelect Is also called for the first session.
 */
export function renderSessionRows(sessions, range, onSelect) {
  const buttons = sessions.map((session) => Object.assign(document.createElement('button'), { textContent: describeParticipant(session), title: session.participant_id }));
  findElement('#sessions', HTMLElement).replaceChildren(...sessions.map((session, index) => {
    const { periods, events = [] } = session;
    buttons[index].addEventListener('click', () => {
      for (const button of buttons) button.ariaPressed = String(button === buttons[index]);
      onSelect(session);
    });
    const findings = [...new Set(periods.flatMap((period) => period.conditions ?? []))].map((kind) => kind.replace('_', ' ').replace('cpu', 'CPU'));
    if (session.freeze_ms > 0) findings.push(`${formatSeconds(session.freeze_ms)} frozen`);
    return createRow(buttons[index], findings.join(', ') || (periods.length > 0 ? 'unimpaired' : 'no report'), {
      reserved: drawBars(periods, range, () => 1),
      draining: drawBars(periods, range, (period) => (period.conditions ? 1 : 0)),
      unavailable: drawBars(periods, range, (period) => (period.freeze_ms ? 0.45 : 0)),
      full: drawBars(events.map((event) => ({ start_unix_ms: event.unix_ms, duration_ms: 0 })), range, () => 1),
    });
  }));
  renderRows('#time-axis', Array.from({ length: TICK_COUNT }, (_, index) => [formatClockTime(range.startMs + ((range.endMs - range.startMs) * index) / (TICK_COUNT - 1))]));
  setVisible('#metrics-section', sessions.length > 0);
  buttons[0]?.click();
}

/**
 * @param {QualitySession} session
 * @param {TimeRange} range
 */
export function renderMetrics(session, range) {
  const { periods, events = [] } = session;
  const forwarders = [...new Set(periods.flatMap((period) => period.forwarder ?? []))];
  setText('#metrics-title', describeParticipant(session));
  setText('#metrics-servers', [
    `Forwarders: ${forwarders.join(', ') || 'none'}`, ...events.map((event) => `${EVENT_TEXTS[event.kind]} ${event.server} at ${formatClockTime(event.unix_ms)}`),
  ].join('; '));
  findElement('#metrics', HTMLElement).replaceChildren(...METRICS.map(([label, getValue, formatValue, minScale]) => {
    const peak = Math.max(0, ...periods.map((period) => getValue(period) ?? 0));
    return createRow(label, peak > 0 ? `up to ${formatValue(peak)}` : 'none', { present: drawBars(periods, range, (period) => (getValue(period) ?? 0) / Math.max(peak, minScale)) });
  }));
}
