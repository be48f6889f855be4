// The playback page.

/** @import { Track } from './player.js' */

import { takeToken } from '../page/credential.js';
import { findElement, setText, setVisible } from '../page/dom.js';
import { defineMessages, formatTime, localizePage, translate } from '../page/localization.js';
import { readItem, writeItem } from '../page/storage.js';
import { startCaptions } from './captions.js';
import { describeEmptyInterval } from './empty_intervals.js';
import { Player } from './player.js';

/** @typedef {{cause: keyof typeof GAP_TEXTS, time_ms: number, duration_ms: number}} Gap */
/** @typedef {{title: string, start_time: string, duration_ms: number, tracks: Track[], gaps: Gap[]}} Manifest */

const GAP_TEXTS = defineMessages({ pause: 'The recording was paused', recorder: 'A part was not recorded', freeze: 'The connection was interrupted' });
const GAP_NOTICE_DURATION_MS = 3000;
/** The delay of a reload doubles between these bounds while failures follow each other. */
const [MIN_RELOAD_DELAY_MS, MAX_RELOAD_DELAY_MS] = [1000, 16_000];
const POSITION_STORAGE_KEY = 'galemeet.position';
/** @type {Record<string, string>} By the response's Error-Code header. */
const ERROR_TEXTS = defineMessages({
  invalid_token: 'This link is incomplete or no longer valid. Ask your teacher for a new one.',
  token_expired: 'This link has expired. Ask your teacher for a new one.',
  not_found: 'This recording is not available.',
  not_ready: 'This recording is not ready yet. Try again a minute after the lesson has ended.',
  unavailable: 'The recording cannot be loaded now. Try again in a minute.',
  default: 'The recording could not be loaded. Check your connection, and reload this page.',
});

/** @param {number} durationMs */
function formatDuration(durationMs) {
  return new Date(durationMs).toISOString().slice(11, 19).replace(/^00:0?|^0/, '');
}

/** @param {Gap} gap */
function describeGap({ cause, duration_ms: durationMs }) {
  return durationMs > 0 ? translate('{cause} ({count} s)', { cause: translate(GAP_TEXTS[cause]), count: Math.ceil(durationMs / 1000) }) : translate(GAP_TEXTS[cause]);
}

/**
 * @param {Gap[]} gaps
 * @param {HTMLAudioElement} clock
 */
function renderGaps(gaps, clock) {
  setVisible('#gaps', gaps.length > 0);
  setText('#gaps summary', translate('Pauses and missing parts: {count}', { count: gaps.length }));
  for (const gap of gaps) {
    const button = Object.assign(document.createElement('button'), { textContent: `${formatDuration(gap.time_ms)} ${describeGap(gap)}` });
    button.addEventListener('click', () => (clock.currentTime = gap.time_ms / 1000));
    findElement('#gaps ul', HTMLElement).appendChild(document.createElement('li')).append(button);
  }
}

/** @param {string} baseURL */
function fetchManifest(baseURL) {
  return fetch(`${baseURL}manifest.json`, { cache: 'no-store' }).catch(() => null);
}

/** @param {Response | null} response */
function describeFailure(response) {
  return translate(ERROR_TEXTS[response?.headers.get('Error-Code') ?? ''] ?? ERROR_TEXTS.default);
}

/**
 * Explains the failure of a media element, and reloads the element unless the gateway refuses the link.
 * @param {Player} player
 * @param {HTMLElement} container
 * @param {string} baseURL
 */
function recoverFromFailures(player, container, baseURL) {
  let [isRecovering, delayMs, reloadTime] = [false, 0, -Infinity];
  const handleError = async () => {
    if (isRecovering) return;
    isRecovering = true;
    delayMs = performance.now() - reloadTime > MAX_RELOAD_DELAY_MS ? MIN_RELOAD_DELAY_MS : Math.min(2 * delayMs, MAX_RELOAD_DELAY_MS);
    // A media element does not reveal the response that made it fail.
    const response = await fetchManifest(baseURL);
    setText('#problem', describeFailure(response));
    if (response?.status === 403 || response?.status === 404) return;
    await new Promise((resolve) => setTimeout(resolve, delayMs));
    [isRecovering, reloadTime] = [false, performance.now()];
    player.reloadFailedElements();
  };
  container.addEventListener('error', handleError, { capture: true });
  // The captions are not reloaded, so their failure stays visible.
  const hasFailure = () => player.listFailedElements().length > 0 || container.querySelector('track')?.readyState === HTMLTrackElement.ERROR;
  container.addEventListener('loadeddata', () => hasFailure() || setText('#problem', ''), { capture: true });
}

/**
 * Continues at the position before a reload.
 * @param {HTMLAudioElement} clock
 * @param {string} recordingKey
 */
function retainPosition(clock, recordingKey) {
  const saved = readItem(POSITION_STORAGE_KEY);
  if (saved?.recordingKey === recordingKey) clock.currentTime = saved.time;
  addEventListener('pagehide', () => writeItem(POSITION_STORAGE_KEY, { recordingKey, time: clock.currentTime }));
}

/**
 * @param {Manifest} manifest
 * @param {string} baseURL
 */
function startPlayer({ title, start_time: startTime, tracks, gaps }, baseURL) {
  document.title = `${title} · galemeet`;
  setText('#title', title);
  setText('#start-time', formatTime(startTime, { dateStyle: 'full', timeStyle: 'short' }));
  const clock = findElement('#clock', HTMLAudioElement);
  const stage = findElement('#stage', HTMLElement);
  const container = findElement('#player', HTMLElement);
  const speedSelect = findElement('#speed', HTMLSelectElement);
  const player = new Player(clock, stage, tracks, ({ name }) => `${baseURL}${name}.webm`);
  retainPosition(clock, `${title} ${startTime}`);
  const hasVideo = tracks.some(({ name, spans }) => !name.startsWith('audio') && spans?.length);
  const defaultState = hasVideo ? '' : translate('This recording has only sound.');
  player.addEventListener('change', () => {
    player.speed = Number(speedSelect.value);
    const timeMs = Math.round(1000 * clock.currentTime);
    const gap = gaps.findLast(({ time_ms: gapTimeMs }) => gapTimeMs <= timeMs && timeMs < gapTimeMs + GAP_NOTICE_DURATION_MS);
    setText('#state', player.isBuffering ? translate('Loading…') : gap ? describeGap(gap) : describeEmptyInterval(tracks, timeMs) || defaultState);
  });
  stage.addEventListener('click', () => (clock.paused ? clock.play().catch(() => {}) : clock.pause()));
  recoverFromFailures(player, container, baseURL);
  setVisible('#full-screen', document.fullscreenEnabled);
  findElement('#full-screen', HTMLElement).addEventListener('click', () => (document.fullscreenElement ? document.exitFullscreen() : container.requestFullscreen()));
  startCaptions(clock, `${baseURL}captions.vtt`);
  renderGaps(gaps, clock);
  container.hidden = false;
}

/** @returns {Promise<string>} The reason why nothing can be played, or an empty string. */
async function loadRecording() {
  const token = takeToken();
  await localizePage();
  if (!token) return translate('Open the complete link to the recording that your school gave you.');
  if (!document.createElement('video').canPlayType('video/webm; codecs="vp9,opus"')) return translate('This browser cannot play recordings. Use a current Chrome, Edge or Firefox.');
  const baseURL = `/playback/${token}/`;
  const response = await fetchManifest(baseURL);
  if (!response?.ok) return describeFailure(response);
  startPlayer(await response.json(), baseURL);
  return '';
}

setText('#problem', await loadRecording());
