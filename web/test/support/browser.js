import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { existsSync } from 'node:fs';
import { createServer } from 'node:net';
import { delimiter, join } from 'node:path';
import { pipeline } from 'node:stream';
import { setTimeout as sleep } from 'node:timers/promises';
import puppeteer from 'puppeteer-core';

const WAIT_TIMEOUT_MS = Number(process.env.GALEMEET_TEST_TIMEOUT_MS ?? 90_000);

export function findExecutable(variableName, names) {
  const paths = process.env.PATH.split(delimiter).flatMap((directory) => names.map((name) => join(directory, name)));
  const path = process.env[variableName] ?? paths.find(existsSync);
  if (!path) throw new Error(`none of ${names.join(', ')} is on PATH, and ${variableName} is not set`);
  return path;
}

// commandPrefix runs the browser through another program, such as nsenter.
export function launchChromium(context, commandPrefix = [], frameRate = 30, extraArguments = []) {
  return launchChromiumWithCapture(context, commandPrefix, [`--use-fake-device-for-media-stream=fps=${frameRate}`, '--use-fake-ui-for-media-stream', ...extraArguments]);
}

// captureArguments select what getUserMedia and getDisplayMedia return.
export async function launchChromiumWithCapture(context, commandPrefix, captureArguments) {
  const browserArguments = puppeteer.defaultArgs({
    args: [
      ...captureArguments,
      '--allow-loopback-in-peer-connection',
      '--disable-features=WebRtcHideLocalIpsWithMdns',
      '--disable-component-update',
      '--disable-gpu',
      '--disable-quic',
      // acceptInsecureCerts does not apply to TURN.
      '--ignore-certificate-errors',
      ...(process.getuid?.() === 0 ? ['--no-sandbox'] : []),
    ],
  });
  const [executablePath, ...args] = [...commandPrefix, findExecutable('CHROMIUM', ['chromium', 'chromium-browser', 'google-chrome']), ...browserArguments];
  return launchBrowser(context, { executablePath, args, ignoreDefaultArgs: true, pipe: true });
}

// Firefox listens on the loopback address of its own network namespace. This makes a port of the test's namespace lead there.
async function forwardDebuggingPort(context, [program, ...programArguments]) {
  const server = createServer((socket) => {
    const script = `const socket = net.connect(${port}, '127.0.0.1'); process.stdin.pipe(socket).on('error', () => {}).pipe(process.stdout)`;
    const relay = spawn(program, [...programArguments, process.execPath, '--eval', script]);
    pipeline(relay.stdout, socket, relay.stdin, () => relay.kill());
  });
  await once(server.listen(0, '127.0.0.1'), 'listening');
  const { port } = server.address();
  context.after(() => server.close());
  return port;
}

export async function launchFirefox(context, commandPrefix = [], extraPreferences = {}) {
  const firefoxPath = findExecutable('FIREFOX', ['firefox-esr', 'firefox']);
  const [executablePath, ...args] = [...commandPrefix, firefoxPath, '--headless'];
  return launchBrowser(context, {
    browser: 'firefox',
    executablePath,
    args,
    ignoreDefaultArgs: true,
    debuggingPort: commandPrefix.length > 0 ? await forwardDebuggingPort(context, commandPrefix) : 0,
    extraPrefsFirefox: {
      'media.navigator.streams.fake': true,
      'media.navigator.permission.disabled': true,
      'media.peerconnection.ice.obfuscate_host_addresses': false,
      'media.autoplay.default': 0,
      'media.gmp-manager.updateEnabled': false,
      ...extraPreferences,
    },
  });
}

async function launchBrowser(context, options) {
  const browser = await puppeteer.launch({ ...options, acceptInsecureCerts: true, timeout: WAIT_TIMEOUT_MS, defaultViewport: { width: 1280, height: 760 } });
  context.after(() => browser.close());
  return browser;
}

// Runs in a page. The client would otherwise omit layers and tiles whenever the test machine is overloaded.
function hideCodecTimes() {
  const { values } = RTCStatsReport.prototype;
  RTCStatsReport.prototype.values = function () {
    return [...values.call(this)].map((entry) => ({ ...entry, totalEncodeTime: undefined, totalDecodeTime: undefined })).values();
  };
}

// Opens link in its own window, which stays in the foreground. An uncaught error fails the test.
export async function openPage(browser, link, preparePage = () => {}) {
  const page = await (await browser.createBrowserContext()).newPage();
  page.setDefaultTimeout(WAIT_TIMEOUT_MS);
  page.on('pageerror', (error) => {
    // Firefox also reports a failed WebSocket here. The client retries it.
    if (!error.message.includes('/v1/signal')) setImmediate(() => { throw error; });
  });
  await page.evaluateOnNewDocument(hideCodecTimes);
  await preparePage(page);
  await page.goto(link);
  return page;
}

export async function joinMeeting(browser, link, preparePage) {
  const page = await openPage(browser, link, preparePage);
  await page.waitForSelector('#join', { visible: true });
  if (await page.$eval('#preview', (preview) => !preview.hidden)) {
    await page.waitForSelector('#preview-camera[aria-pressed="true"][aria-busy="false"]');
    await page.waitForSelector('#preview-microphone[aria-pressed="true"][aria-busy="false"]');
  }
  await page.click('#join');
  return page;
}

export async function pressButton(page, selector) {
  await page.waitForSelector(`${selector}:enabled`, { visible: true });
  await page.focus(selector);
  await page.keyboard.press(' ');
}

// Returns the first truthy result of getValue.
export async function waitUntil(description, getValue) {
  const deadline = Date.now() + WAIT_TIMEOUT_MS;
  while (Date.now() < deadline) {
    const value = await getValue();
    if (value) return value;
    await sleep(50);
  }
  throw new Error(`timed out after ${WAIT_TIMEOUT_MS} ms waiting until ${description}`);
}

export function waitForText(page, selector, text) {
  return page.waitForFunction((selector, text) => document.querySelector(selector)?.textContent.includes(text), { polling: 100 }, selector, text);
}

export function getTileState(page, memberID, kind = 'camera') {
  return page.evaluate((selector) => {
    const video = document.querySelector(`${selector} video`);
    const track = video?.srcObject?.getTracks()[0];
    return { height: video?.videoHeight ?? 0, trackID: track?.id, frameCount: video?.mozPaintedFrames ?? video?.getVideoPlaybackQuality().totalVideoFrames ?? 0 };
  }, `.tile[data-member-id="${memberID}"][data-kind="${kind}"]`);
}

// Waits until the tile has decoded 15 further frames while its state satisfies isExpected.
export async function waitForVideo(page, memberID, { kind, isExpected = () => true } = {}) {
  let first = null;
  let state = null;
  try {
    return await waitUntil(`the video of ${memberID} plays with ${isExpected}`, async () => {
      state = await getTileState(page, memberID, kind);
      if (!isExpected(state) || first?.trackID !== state.trackID) first = null;
      else if (first && state.frameCount >= first.frameCount + 15) return state;
      if (isExpected(state)) first ??= state;
      return null;
    });
  } catch (error) {
    throw new Error(`${error.message}; the last state was ${JSON.stringify(state)}`, { cause: error });
  }
}

export function getStatistics(page, type) {
  return page.evaluate(async (type) => [...((await session.getStats())?.values() ?? [])].filter((entry) => entry.type === type), type);
}

// Returns the remote candidate of the path on which the page sends.
export function getForwarderCandidate(page) {
  return getSelectedCandidate(page, 'remoteCandidateId');
}

export function getLocalCandidate(page) {
  return getSelectedCandidate(page, 'localCandidateId');
}

async function getSelectedCandidate(page, sideKey) {
  // Firefox never settles the statistics of a connection that closes meanwhile.
  const entries = await page.evaluate(async () => [...((await Promise.race([session.getStats(), new Promise((resolve) => setTimeout(resolve, 20_000))]))?.values() ?? [])]);
  const selectedID = entries.find((entry) => entry.type === 'transport')?.selectedCandidatePairId;
  const pair = entries.find((entry) => entry.type === 'candidate-pair' && (entry.id === selectedID || entry.selected));
  return entries.find((entry) => entry.id === pair?.[sideKey]);
}

export async function waitForAudio(page) {
  const getEnergy = async () => (await getStatistics(page, 'inbound-rtp')).reduce((sum, entry) => sum + (entry.totalAudioEnergy ?? 0), 0);
  const initialEnergy = await getEnergy();
  await waitUntil('more audio is decoded', async () => (await getEnergy()) > initialEnergy + 0.001);
}
