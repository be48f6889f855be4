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
/** @typedef {{token: string, rules: FirewallRule[], down_turn_urls?: string[], unreachable_turn_urls?: string[]}} Run */
/** @typedef {'blocked' | 'unavailable' | 'undecided'} Failure The fault of the network, of the service, or of either. */

const NETWORK_CHECKS = ['gateway', 'udp', 'tcp', 'turn', 'bandwidth'];
const PURPOSE_TEXTS = defineMessages({ gateway: 'Sign-in and chat (WebSocket)', udp: 'Media over UDP', tcp: 'Media over TCP', turn: 'Media over TLS' });
const VERDICT_TEXTS = defineMessages({
  good: 'This network is ready for classes.',
  withoutUDP: 'Classes work here, but with more delay. Allow UDP in the firewall for the best quality.',
  narrow: 'Classes work here, but the line is too slow for full video quality.',
  unmeasured: 'Classes can connect, but the bandwidth could not be measured.',
  blocked: 'This network blocks classes. Allow the connections below in the firewall.',
  undecided: 'Classes cannot connect from here. Allow the connections below in the firewall. If they are allowed, tell the operator of the service.',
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
 * Also shows the servers that run now.
 * @param {string} token That of the link.
 * @param {boolean} [probesTURN] Makes the gateway test the external TURN servers.
 * @returns {Promise<Run>} Rejected unless the gateway and the leader work.
 */
async function startRun(token, probesTURN = false) {
  const response = await fetch(`/connection-test/start${probesTURN ? '?probe_turn' : ''}`, { method: 'POST', headers: { Authorization: `Bearer ${token}` }, signal: AbortSignal.timeout(START_TIMEOUT_MS) });
  if (!response.ok) throw new RefusalError(`the start of a run has the status ${response.status}`, { cause: response.status });
  const run = await response.json();
  renderRules(run.rules);
  return run;
}

/**
 * @param {PathProber} prober
 * @param {'udp' | 'tcp'} protocol
 */
async function checkDirectPath(prober, protocol) {
  renderCheck(protocol, 'pending', translate('Testing…'));
  return renderPath(protocol, [await prober.probePath(protocol)]);
}

/**
 * @param {PathProber} prober
 * @param {string} token That of the link.
 * @returns {Promise<'works' | Failure>}
 */
async function checkTURN(prober, token) {
  if (!prober.turn) {
    renderCheck('turn', 'warning', translate('The service has no TURN server.'));
    return 'blocked';
  }
  renderCheck('turn', 'pending', translate('Testing…'));
  const probes = [];
  for (const url of prober.turn.urls) probes.push({ url, result: await prober.probePath('udp', url) });
  const { down_turn_urls: downURLs = [], unreachable_turn_urls: unreachableURLs = [] } = probes.every(({ result }) => result) ? {} : await startRun(token, true);
  const omittedURLs = [...downURLs, ...unreachableURLs, ...prober.answeringTURNURLs];
  const results = probes.filter(({ url, result }) => result || !omittedURLs.includes(url)).map(({ result }) => result);
  if (results.length > 0) return renderPath('turn', results) ? 'works' : 'blocked';
  if (prober.answeringTURNURLs.size > 0) {
    renderCheck('turn', 'warning', translate('The service’s TURN servers answer, but do not relay media.'));
    return 'unavailable';
  }
  if (probes.some(({ url }) => unreachableURLs.includes(url))) {
    renderCheck('turn', 'warning', translate('Either the service’s TURN servers are down, or this network blocks them.'));
    return 'undecided';
  }
  renderCheck('turn', 'warning', translate('Not tested, because the service’s TURN servers are down.'));
  return 'unavailable';
}

/**
 * @param {string} id
 * @param {Awaited<ReturnType<PathProber['probePath']>>[]} results One for each server.
 * @returns {boolean} True if any of them connects.
 */
function renderPath(id, results) {
  const [first, ...others] = results.filter((result) => result !== null);
  if (!first) renderCheck(id, 'bad', translate('Blocked'));
  else if (others.length + 1 < results.length) renderCheck(id, 'warning', translate('Servers that answer: {count} of {total}', { count: others.length + 1, total: results.length }));
  else renderCheck(id, 'good', first.roundTripMs === undefined ? translate('Works') : translate('Works, with a round trip of {count} ms', { count: Math.max(1, Math.round(first.roundTripMs)) }));
  return first !== undefined;
}

/**
 * @param {string} token That of the link.
 * @param {number} [attemptCount] A gateway that restarts or stalls also closes its WebSockets.
 * @returns {Promise<'udp' | 'other' | Failure>} The best path that works, or why none does. Rejected after a failure of the service.
 */
async function checkPaths(token, attemptCount = MAX_ATTEMPT_COUNT) {
  const run = await startRun(token);
  const prober = new PathProber();
  try {
    renderCheck('gateway', 'pending', translate('Testing…'));
    await prober.join(run.token);
    renderCheck('gateway', 'good', translate('Works'));
    const hasUDP = await checkDirectPath(prober, 'udp');
    const hasTCP = await checkDirectPath(prober, 'tcp');
    const turnResult = await checkTURN(prober, token);
    if (hasUDP) return 'udp';
    return hasTCP || turnResult === 'works' ? 'other' : turnResult;
  } catch (error) {
    if (attemptCount > 1) return sleep(RETRY_DELAY_MS).then(() => checkPaths(token, attemptCount - 1));
    if (error instanceof RefusalError) throw error;
    // Only a gateway that still answers over HTTP shows that the network blocks its WebSocket.
    await startRun(token);
    renderCheck('gateway', 'bad', translate('Blocked'));
    return 'blocked';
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
  const bestPath = await checkPaths(token);
  if (bestPath === 'unavailable') return ['bad', 'unavailable'];
  const studentCount = await checkBandwidth(token);
  if (bestPath === 'blocked' || bestPath === 'undecided') return ['bad', bestPath];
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
  const [state, verdict] = await checkNetwork(token).catch((error) => /** @type {const} */ (['bad', error.cause === 403 ? 'invalidLink' : 'unavailable']));
  resetChecks(NETWORK_CHECKS.filter((id) => findElement(`#${id}`, HTMLElement).dataset.state === 'pending'));
  const isSupported = findElement('#unsupported', HTMLElement).hidden;
  renderCheck('verdict', isSupported ? state : 'bad', isSupported ? translate(VERDICT_TEXTS[verdict]) : translate('This browser cannot join a class.'));
  startButton.ariaDisabled = 'false';
});
