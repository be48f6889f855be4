// The connection test page.

import { takeToken } from '../page/credential.js';
import { LevelMeter } from '../page/device_picker.js';
import { DEVICE_KINDS, LocalDevices } from '../page/devices.js';
import { attachTrack, findElement, setText, setVisible } from '../page/dom.js';
import { defineMessages, formatNumber, localizePage, translate } from '../page/localization.js';
import { countStudents, measureBandwidth } from './bandwidth.js';
import { PathProber, RefusalError } from './path_prober.js';

/** @typedef {'good' | 'warning' | 'bad' | 'pending'} State */
/** @typedef {{purpose: keyof typeof PURPOSE_TEXTS, ports: string, hosts: string[]}} FirewallRule */

const NETWORK_CHECKS = ['gateway', 'udp', 'tcp', 'turn', 'bandwidth'];
const PURPOSE_TEXTS = defineMessages({ gateway: 'Sign-in and chat (WebSocket)', udp: 'Media over UDP', tcp: 'Media over TCP', turn: 'Media over TLS' });
const VERDICT_TEXTS = defineMessages({
  good: 'This network is ready for classes.',
  withoutUDP: 'Classes work here, but with more delay. Allow UDP in the firewall for the best quality.',
  narrow: 'Classes work here, but the line is too slow for full video quality.',
  unmeasured: 'Classes can connect, but the bandwidth could not be measured.',
  blocked: 'This network blocks classes. Allow the connections below in the firewall.',
  invalidLink: 'This link is incomplete or has expired. Ask the operator of the service for a new one.',
  unavailable: 'The service cannot run the test now. Try again in a minute.',
});
const START_TIMEOUT_MS = 15_000;
const MAX_ATTEMPT_COUNT = 3;
const RETRY_DELAY_MS = 2000;
const TONE_DURATION_S = 1;

/** @param {number} durationMs */
function sleep(durationMs) {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}

/**
 * @param {string} id
 * @param {State} state
 * @param {string} text
 */
function renderCheck(id, state, text) {
  findElement(`#${id}`, HTMLElement).dataset.state = state;
  setText(id === 'verdict' ? '#verdict' : `#${id} span`, text);
}

/** @param {FirewallRule[]} rules */
function renderRules(rules) {
  const body = findElement('#firewall tbody', HTMLTableSectionElement);
  body.replaceChildren();
  for (const { purpose, ports, hosts } of rules) {
    const row = body.insertRow();
    row.insertCell().textContent = translate(PURPOSE_TEXTS[purpose]);
    for (const values of [[`${purpose === 'udp' ? 'UDP' : 'TCP'}\u00a0${ports}`], hosts]) {
      row.insertCell().append(...values.flatMap((textContent) => [Object.assign(document.createElement('code'), { textContent, dir: 'ltr' }), ' ']));
    }
  }
  setVisible('#firewall', true);
}

/**
 * @param {string} id
 * @param {(() => ReturnType<PathProber['probePath']>)[]} probes One for each server.
 * @returns {Promise<boolean>} True if any of them connects.
 */
async function checkPath(id, probes) {
  renderCheck(id, 'pending', translate('Testing…'));
  const results = [];
  for (const probe of probes) results.push(await probe());
  const [first, ...others] = results.filter((result) => result !== null);
  if (!first) renderCheck(id, 'bad', translate('Blocked'));
  else if (others.length + 1 < probes.length) renderCheck(id, 'warning', translate('Servers that answer: {count} of {total}', { count: others.length + 1, total: probes.length }));
  else renderCheck(id, 'good', first.roundTripMs === undefined ? translate('Works') : translate('Works, with a round trip of {count} ms', { count: Math.max(1, Math.round(first.roundTripMs)) }));
  return first !== undefined;
}

/**
 * @param {string} token That of the run.
 * @param {number} [attemptCount] A gateway that restarts or stalls also closes its WebSockets.
 * @returns {Promise<'udp' | 'other' | null>} The best path that works.
 */
async function checkPaths(token, attemptCount = MAX_ATTEMPT_COUNT) {
  const prober = new PathProber();
  try {
    renderCheck('gateway', 'pending', translate('Testing…'));
    await prober.join(token);
    renderCheck('gateway', 'good', translate('Works'));
    const hasUDP = await checkPath('udp', [() => prober.probePath('udp')]);
    const hasTCP = await checkPath('tcp', [() => prober.probePath('tcp')]);
    if (!prober.turn) renderCheck('turn', 'warning', translate('The service has no TURN server.'));
    const hasTURN = prober.turn && (await checkPath('turn', prober.turn.urls.map((url) => () => prober.probePath('udp', url))));
    if (hasUDP) return 'udp';
    return hasTCP || hasTURN ? 'other' : null;
  } catch (error) {
    if (attemptCount > 1) return sleep(RETRY_DELAY_MS).then(() => checkPaths(token, attemptCount - 1));
    if (error instanceof RefusalError) throw error;
    renderCheck('gateway', 'bad', translate('Blocked'));
    return null;
  } finally {
    prober.leave();
  }
}

/**
 * @param {string} token That of the link.
 * @returns {Promise<number | null>} The number of students, or null after a failure.
 */
async function checkBandwidth(token) {
  renderCheck('bandwidth', 'pending', translate('Testing…'));
  try {
    const rates = [await measureBandwidth(token, 'download'), await measureBandwidth(token, 'upload')];
    const count = countStudents(rates[0], rates[1]);
    const [download, upload] = rates.map((rate) => formatNumber(rate, { maximumSignificantDigits: 2 }));
    renderCheck('bandwidth', count > 0 ? 'good' : 'warning', translate('{download} Mbit/s down, {upload} Mbit/s up. Students at full quality: about {count}', { download, upload, count }));
    return count;
  } catch {
    renderCheck('bandwidth', 'warning', translate('The measurement failed.'));
    return null;
  }
}

/**
 * @param {string} token
 * @returns {Promise<[State, keyof typeof VERDICT_TEXTS]>}
 */
async function checkNetwork(token) {
  const response = await fetch('/connection-test/start', { method: 'POST', headers: { Authorization: `Bearer ${token}` }, signal: AbortSignal.timeout(START_TIMEOUT_MS) });
  if (!response.ok) return ['bad', response.status === 403 ? 'invalidLink' : 'unavailable'];
  const run = await response.json();
  renderRules(run.rules);
  const bestPath = await checkPaths(run.token);
  const studentCount = await checkBandwidth(token);
  if (!bestPath) return ['bad', 'blocked'];
  if (bestPath !== 'udp') return ['warning', 'withoutUDP'];
  if (studentCount === null) return ['warning', 'unmeasured'];
  return studentCount > 0 ? ['good', 'good'] : ['warning', 'narrow'];
}

/** @param {LocalDevices} devices */
function renderDevices(devices) {
  for (const kind of DEVICE_KINDS) {
    const track = devices.tracks[kind];
    if (devices.problems[kind]) renderCheck(kind, 'bad', devices.problems[kind]);
    else if (track) renderCheck(kind, 'good', track.label || translate('Works'));
    else renderCheck(kind, 'pending', devices.isStarting(kind) ? translate('Testing…') : translate('Not tested'));
  }
  attachTrack(findElement('#camera video', HTMLVideoElement), devices.tracks.camera);
  setVisible('#camera video', devices.tracks.camera !== null);
  setVisible('#microphone-level', devices.tracks.microphone !== null);
}

function playTone() {
  const context = new AudioContext();
  const oscillator = new OscillatorNode(context);
  oscillator.connect(new GainNode(context, { gain: 0.1 })).connect(context.destination);
  oscillator.onended = () => context.close();
  oscillator.start();
  oscillator.stop(TONE_DURATION_S);
}

/** @param {string[]} ids */
function resetChecks(ids) {
  for (const id of ids) renderCheck(id, 'pending', translate('Not tested'));
}

const token = takeToken();
await localizePage();
const devices = new LocalDevices();
const levelMeter = new LevelMeter();
const startButton = findElement('#start', HTMLButtonElement);
resetChecks([...NETWORK_CHECKS, ...DEVICE_KINDS]);
devices.addEventListener('change', () => {
  renderDevices(devices);
  levelMeter.setTrack(devices.tracks.microphone);
});
findElement('#play-tone', HTMLButtonElement).addEventListener('click', playTone);
startButton.addEventListener('click', async () => {
  // A disabled button would lose the focus.
  if (startButton.ariaDisabled === 'true') return;
  startButton.ariaDisabled = 'true';
  resetChecks(NETWORK_CHECKS);
  renderCheck('verdict', 'pending', translate('Testing…'));
  for (const kind of DEVICE_KINDS) if (!devices.isRequested(kind)) devices.toggle(kind);
  const [state, verdict] = await checkNetwork(token).catch(() => /** @type {const} */ (['bad', 'unavailable']));
  resetChecks(NETWORK_CHECKS.filter((id) => findElement(`#${id}`, HTMLElement).dataset.state === 'pending'));
  const isSupported = findElement('#unsupported', HTMLElement).hidden;
  renderCheck('verdict', isSupported ? state : 'bad', isSupported ? translate(VERDICT_TEXTS[verdict]) : translate('This browser cannot join a class.'));
  startButton.ariaDisabled = 'false';
});
