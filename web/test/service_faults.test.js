import assert from 'node:assert/strict';
import { test } from 'node:test';
import { joinMeeting, launchChromium, openPage, waitForText, waitUntil } from './support/browser.js';
import { getText, waitForJoin } from './support/class_pages.js';
import { startCluster } from './support/cluster.js';

const SAMPLE_RATE = 8000;
const DURATION_S = 60;

// Runs in a page. The first answer waits for resumeProbe, so that its forwarder can be killed before the handshake.
function holdFirstAnswer() {
  const { setRemoteDescription } = RTCPeerConnection.prototype;
  RTCPeerConnection.prototype.setRemoteDescription = async function (description) {
    if (!globalThis.heldSDP) await new Promise((resolve) => Object.assign(globalThis, { heldSDP: description.sdp, resumeProbe: resolve }));
    return setRemoteDescription.call(this, description);
  };
}

// Runs in a page. It counts the readings of statistics, and runs no timer while areTimersSuspended is set.
function installTimerSuspension() {
  globalThis.pollCount = 0;
  const { getStats } = RTCPeerConnection.prototype;
  RTCPeerConnection.prototype.getStats = function () {
    globalThis.pollCount++;
    return getStats.call(this);
  };
  for (const name of ['setTimeout', 'setInterval']) {
    const startTimer = globalThis[name];
    globalThis[name] = (callback, ...parameters) => startTimer((...values) => globalThis.areTimersSuspended || callback(...values), ...parameters);
  }
}

// Returns a WAV file of silence.
function createSound() {
  const file = Buffer.alloc(44 + SAMPLE_RATE * DURATION_S, 0x80);
  file.write('RIFF....WAVEfmt ');
  file.write('data', 36);
  for (const [offset, value] of [[4, file.length - 8], [16, 16], [20, 0x10001], [24, SAMPLE_RATE], [28, SAMPLE_RATE], [32, 0x80001], [40, file.length - 44]]) file.writeUInt32LE(value, offset);
  return file;
}

test('the pages notice a failure and name its true cause', async (context) => {
  const [cluster, browser] = await Promise.all([startCluster(context, ['--turn-servers', '0']), launchChromium(context, [], 5)]);

  // A recording of two overlapping voices, whose link works until isRevoked or isUnavailable is set.
  const openPlayer = async (subtest, link = { isRevoked: false }) => {
    const createTrack = (name) => ({ name, offset_ms: 0, duration_ms: 1000 * DURATION_S, spans: [{ start_ms: 0, end_ms: 1000 * DURATION_S }] });
    const manifest = { title: 'Cells', start_time: '2030-09-02T08:00:00Z', gaps: [], tracks: ['audio-1', 'audio-2'].map(createTrack) };
    const page = await openPage(browser, `${cluster.gateway_urls[0]}/playback.html#token=a.b.c`, async (page) => {
      await page.setRequestInterception(true);
      page.on('request', (request) => {
        if (!request.url().includes('/playback/')) return request.continue();
        if (link.isRevoked) return request.respond({ status: 403, headers: { 'Error-Code': 'invalid_token' } });
        if (link.isUnavailable) return request.respond({ status: 503, headers: { 'Error-Code': 'unavailable' } });
        if (request.url().endsWith('.json')) return request.respond({ body: JSON.stringify(manifest) });
        return request.respond(request.url().endsWith('.vtt') ? { body: 'WEBVTT\n' } : { contentType: 'audio/wav', headers: { 'Accept-Ranges': 'bytes' }, body: createSound() });
      });
    });
    subtest.after(() => page.close());
    await page.waitForFunction(() => document.querySelector('#clock').duration > 0);
    return page;
  };

  await context.test("the player's volume applies to every voice", async (subtest) => {
    const page = await openPlayer(subtest);
    await page.$eval('#clock', (clock) => Object.assign(clock, { muted: true, volume: 0.5 }));
    await page.waitForFunction(() => [...document.querySelectorAll('audio')].every(({ muted, volume }) => muted && volume === 0.5), { polling: 50 });
  });

  await context.test('the player keeps its position across a reload, and explains a recording without video', async (subtest) => {
    const page = await openPlayer(subtest);
    await page.$eval('#clock', (clock) => (clock.currentTime = 20));
    await page.reload();
    await page.waitForFunction(() => document.querySelector('#clock').duration > 0);
    assert.equal(await page.$eval('#clock', (clock) => clock.currentTime), 20);
    await waitForText(page, '#state', 'only sound');
  });

  await context.test('the player names a link that was revoked during the playback', async (subtest) => {
    const link = { isRevoked: false };
    const page = await openPlayer(subtest, link);
    link.isRevoked = true;
    await page.$eval('#clock', (clock) => (clock.src += '?uncached'));
    await page.waitForSelector('#problem:not(:empty)');
    assert.match(await getText(page, '#problem'), /no longer valid/);
  });

  await context.test('the player resumes every track at its position after an outage of the storage', async (subtest) => {
    const link = { isUnavailable: false };
    const page = await openPlayer(subtest, link);
    link.isUnavailable = true;
    await page.$$eval('audio', (elements) => {
      for (const element of elements) {
        element.src += '?uncached';
        element.addEventListener('playing', () => (element.resumeTime ??= element.currentTime));
      }
      document.querySelector('#clock').currentTime = 20;
      document.querySelector('#clock').play().catch(() => {});
    });
    await waitForText(page, '#problem', 'cannot be loaded now');
    link.isUnavailable = false;
    await page.waitForFunction(() => [...document.querySelectorAll('audio')].every(({ resumeTime }) => resumeTime !== undefined), { polling: 50 });
    for (const time of await page.$$eval('audio', (elements) => elements.map(({ resumeTime }) => resumeTime))) assert.ok(time >= 19, `a track resumed at ${time} s`);
    assert.equal(await getText(page, '#problem'), '');
  });

  await context.test('a hidden page polls its media path without its own timers', async (subtest) => {
    const page = await joinMeeting(browser, cluster.createLink({ meeting: 'hidden', id: 'viewer', role: 'viewer' }), (page) => page.evaluateOnNewDocument(installTimerSuspension));
    subtest.after(() => page.close());
    await page.waitForFunction(() => globalThis.session?.isMediaConnected);
    const countPolls = () => page.evaluate(() => globalThis.pollCount);
    const waitForPolls = async () => {
      const initialCount = await countPolls();
      await waitUntil('the page has polled 4 times', async () => (await countPolls()) >= initialCount + 4);
    };
    await page.evaluate(() => Object.defineProperty(document, 'hidden', { value: true }));
    await waitForPolls();
    await page.evaluate(() => (globalThis.areTimersSuspended = true));
    await waitForPolls();
  });

  await context.test("a page that unloads without its WebSocket turns its camera off although its gateway is unreachable", async (subtest) => {
    const joinAs = (id, preparePage) => joinMeeting(browser, cluster.createLink({ meeting: 'beacon', id }), preparePage);
    const [viewer, sender] = [await joinAs('viewer'), await joinAs('sender')];
    subtest.after(() => Promise.all([viewer.close(), sender.close()]));
    for (const page of [viewer, sender]) await waitForJoin(page);
    await viewer.waitForFunction(() => session.members.find(({ id }) => id === 'sender')?.camera);
    await sender.evaluate(() => {
      const [sendBeacon, ownHost] = [navigator.sendBeacon.bind(navigator), new URL(session.gatewayURLs[0]).host];
      navigator.sendBeacon = (url, body) => new URL(url).host === ownHost || sendBeacon(url, body);
      // Firefox has closed the WebSocket before the event pagehide.
      Object.defineProperty(WebSocket.prototype, 'readyState', { value: WebSocket.CLOSED });
      session.suspend();
    });
    await viewer.waitForFunction(() => !session.members.find(({ id }) => id === 'sender')?.camera);
    assert.equal(await viewer.evaluate(() => session.members.length), 2, 'the camera was on until the member expired');
  });

  const runTestWithFault = async (injectFault) => {
    const page = await openPage(browser, cluster.runCommand('connection-test-link', cluster.gateway_urls[0]), (page) => page.evaluateOnNewDocument(holdFirstAnswer));
    await page.waitForSelector('#gateway[data-state]');
    await page.click('#start');
    const sdp = await waitUntil('the first probe has its answer', () => page.evaluate(() => globalThis.heldSDP));
    injectFault(sdp.match(/^a=candidate:\S+ \d+ udp \d+ (\S+)/m)[1]);
    await page.evaluate(() => globalThis.resumeProbe());
    return page;
  };

  await context.test("a probe is repeated after its forwarder's crash", async () => {
    const page = await runTestWithFault(cluster.killForwarder);
    await page.waitForSelector('#udp:not([data-state="pending"])');
    assert.match(await getText(page, '#udp span'), /Works/);
    await page.close();
  });

  await context.test("a gateway's crash is not blamed on the network", async () => {
    const page = await runTestWithFault(cluster.killFirstGateway);
    await page.waitForSelector('#start[aria-disabled="false"]');
    assert.match(await getText(page, '#verdict'), /The service cannot run the test/);
  });
});
