import assert from 'node:assert/strict';
import { test } from 'node:test';
import { getStatistics, launchChromium, openPage, waitForText, waitUntil } from './support/browser.js';
import { startCluster } from './support/cluster.js';
import { installDevices } from './support/devices.js';

async function waitForSentPackets(page, kind) {
  const countPackets = async () => (await getStatistics(page, 'outbound-rtp')).reduce((sum, entry) => sum + (entry.kind === kind ? entry.packetsSent : 0), 0);
  const initialCount = await countPackets();
  await waitUntil(`${kind} is sent`, async () => (await countPackets()) > initialCount + 10);
}

test('the meeting page handles slow, denied, missing and unplugged devices, and wrong links', async (context) => {
  const cluster = await startCluster(context);
  const browser = await launchChromium(context);
  const openLink = async (subtest, link, deviceOptions = {}) => {
    const page = await openPage(browser, link, (newPage) => newPage.evaluateOnNewDocument(installDevices, deviceOptions));
    subtest.after(() => page.close());
    return page;
  };
  const openDeviceCheck = async (subtest, id, deviceOptions) => {
    const page = await openLink(subtest, cluster.createLink({ meeting: id, id }), deviceOptions);
    await page.waitForSelector('#join', { visible: true });
    return page;
  };
  const pressJoin = async (page) => {
    await page.click('#join');
    await page.waitForFunction(() => globalThis.session?.state === 'joined');
  };

  await context.test('a press keeps a starting device off, on the device check and in the meeting', async (subtest) => {
    const page = await openDeviceCheck(subtest, 'canceled', { isSlow: true });
    await page.click('#preview-camera');
    await pressJoin(page);
    await page.click('#microphone');
    await page.evaluate(() => devices.heldRequests.forEach((resolve) => resolve()));
    await page.waitForFunction(() => devices.tracks.length === 2);
    await page.evaluate(() => session.setHand(true));
    assert.deepEqual(await page.evaluate(() => [...devices.tracks.map((track) => track.readyState), Boolean(session.self.microphone || session.self.camera)]), ['ended', 'ended', false]);
  });

  await context.test('slow devices are shown as on, and are sent in whatever order they start', async (subtest) => {
    const page = await openDeviceCheck(subtest, 'slow', { isSlow: true });
    await page.select('#microphone-choice', 'headset');
    await pressJoin(page);
    await page.waitForSelector('#camera[aria-pressed="true"][aria-busy="true"]');
    await page.evaluate(() => devices.heldRequests.reverse().forEach((resolve, index) => setTimeout(resolve, 100 * index)));
    await page.waitForFunction(() => devices.tracks.length === 3 && session.self.microphone && session.self.camera);
    for (const kind of ['audio', 'video']) await waitForSentPackets(page, kind);
    assert.deepEqual(await page.evaluate(() => [devices.listLiveIDs('audio'), devices.listLiveIDs('video')]), [['headset'], ['webcam']]);
  });

  await context.test('a denied permission names its remedy until it is granted', async (subtest) => {
    const page = await openDeviceCheck(subtest, 'denied', { isDenied: true });
    await waitForText(page, '#camera-problem', 'site settings');
    await pressJoin(page);
    await page.click('#microphone');
    await waitForText(page, '#notice', 'site settings');
    await page.evaluate(() => (devices.isDenied = false));
    await page.click('#camera');
    await page.waitForFunction(() => session.self.camera);
  });

  await context.test('a revoked permission is not reported as a disconnection', async (subtest) => {
    const page = await openDeviceCheck(subtest, 'revoked');
    await page.waitForSelector('#preview-camera[aria-busy="false"]');
    await page.browserContext().overridePermissions(cluster.gateway_urls[0], []);
    await page.evaluate(() => devices.unplug('video', 'webcam'));
    await waitForText(page, '#camera-problem', 'site settings');
  });

  await context.test('a missing camera is explained, and the microphone works', async (subtest) => {
    const page = await openDeviceCheck(subtest, 'missing', { ids: { audio: ['built-in'], video: [] } });
    await waitForText(page, '#camera-problem', 'No camera was found');
    await pressJoin(page);
    await waitForSentPackets(page, 'audio');
    await page.waitForFunction(() => session.self.microphone && !session.self.camera);
  });

  await context.test('a microphone is chosen in the meeting, and another works after it is unplugged', async (subtest) => {
    const page = await openDeviceCheck(subtest, 'unplugged');
    await pressJoin(page);
    await page.locator('#devices').click();
    await page.waitForSelector('#device-dialog option[value="headset"]');
    await page.select('#microphone-choice', 'headset');
    await page.waitForFunction(() => String(devices.listLiveIDs('audio')) === 'headset');
    await page.evaluate(() => devices.unplug('audio', 'headset'));
    await waitForText(page, '#microphone-problem', 'disconnected');
    await page.waitForFunction(() => !session.self.microphone && !document.querySelector('option[value="headset"]'));
    await page.keyboard.press('Escape');
    await page.click('#microphone');
    await page.waitForFunction(() => session.self.microphone && String(devices.listLiveIDs('audio')) === 'built-in');
    await waitForSentPackets(page, 'audio');
  });

  await context.test('a camera is changed where only one can be open, and a busy one leaves the previous one on', async (subtest) => {
    const page = await openDeviceCheck(subtest, 'switched', { ids: { audio: ['built-in'], video: ['front', 'back', 'busy'] }, busyIDs: ['busy'], isExclusive: true });
    await page.waitForSelector('#preview-camera[aria-busy="false"]');
    await pressJoin(page);
    await page.locator('#devices').click();
    await page.select('#camera-choice', 'back');
    await page.waitForFunction(() => String(devices.listLiveIDs('video')) === 'back');
    await page.select('#camera-choice', 'busy');
    await waitForText(page, '#camera-problem', 'previous one stays on');
    await page.waitForFunction(() => String(devices.listLiveIDs('video')) === 'back' && document.querySelector('#camera-choice').value === 'back' && session.self.camera);
    await waitForSentPackets(page, 'video');
  });

  await context.test("an error of the browser is not shown in the browser's words", async (subtest) => {
    const page = await openDeviceCheck(subtest, 'failing');
    await page.evaluate(() => {
      RTCPeerConnection.prototype.addTransceiver = () => {
        throw new DOMException('Invalid RtpTransceiverInit');
      };
    });
    await page.click('#join');
    await waitForText(page, '#ended-reason', 'could not continue in this browser');
  });

  await context.test('a wrong link is explained before any device starts', async (subtest) => {
    const expiringToken = cluster.createToken({ id: 'late', extraFlags: ['--lifetime', '1s'] });
    await waitUntil('the token has expired', () => Date.now() / 1000 > JSON.parse(Buffer.from(expiringToken.split('.')[1], 'base64url')).exp);
    for (const [token, expectedText] of [
      ['', 'complete meeting link'],
      ['truncated', 'complete meeting link'],
      [cluster.runCommand('token', '--api', 'portal'), 'complete meeting link'],
      [cluster.createToken({ id: 'cut' }).slice(0, -5), 'not valid'],
      [expiringToken, 'has expired'],
      [cluster.createToken({ id: 'early', extraFlags: ['--not-before', new Date(Date.now() + 86_400_000).toISOString()] }), 'link works from'],
    ]) {
      const page = await openLink(subtest, `${cluster.gateway_urls[0]}/#token=${token}`, { isSlow: true });
      await waitForText(page, '#ended-reason', expectedText);
      assert.equal(await page.evaluate(() => devices.heldRequests.length), 0);
    }
  });
});
