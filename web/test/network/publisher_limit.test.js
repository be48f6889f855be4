import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { launchChromium, launchFirefox, waitUntil } from '../support/browser.js';
import { callFixture, openClientPage, startCounting } from '../support/client_page.js';
import { createHomeNetwork, deploySite } from '../support/site.js';

// The forwarder announces this to a publisher that exceeds 3,000 kbps.
const ANNOUNCED_KBPS = 2400;
const MEASUREMENT_MS = 6000;

// Runs in the publisher's page, as a client would that sets its own rates.
function raiseCameraRates() {
  const { setParameters } = RTCRtpSender.prototype;
  RTCRtpSender.prototype.setParameters = function (parameters) {
    for (const encoding of parameters.encodings) encoding.maxBitrate = 8_000_000;
    if (parameters.encodings[0].scalabilityMode) parameters.encodings[0].scalabilityMode = 'L1T1';
    return setParameters.call(this, parameters);
  };
}

test('a publisher above the rate limit follows REMB, and stays visible', { concurrency: true }, async (context) => {
  const homePrefix = await createHomeNetwork(context);
  const site = await deploySite(context);
  const browsers = { Chromium: await launchChromium(context, homePrefix), Firefox: await launchFirefox(context) };
  await Promise.all(Object.keys(browsers).map((name) => context.test(name, async (context) => {
    const [publisher, viewer] = [await openClientPage(browsers[name], site, (page) => page.evaluateOnNewDocument(raiseCameraRates)), await openClientPage(browsers.Chromium, site)];
    await callFixture(publisher, 'allowAutoplay');
    await publisher.evaluate((token) => fixture.join('teacher', token, { camera: fixture.createCamera(1280, 720, 10, 1000) }), site.createToken({ meeting: name, id: 'teacher' }));
    await callFixture(viewer, 'join', 'viewer', site.createToken({ meeting: name, id: 'viewer' }));
    await callFixture(viewer, 'watch', 'viewer', ['teacher', 2]);
    const measureSentKbps = async (durationMs) => {
      const [getSent, startTime] = [await startCounting(publisher, 'teacher', 'outbound-rtp', 'video'), performance.now()];
      await sleep(durationMs);
      return Math.round((8 * (await getSent()).bytesSent) / (performance.now() - startTime));
    };
    await waitUntil('the publisher approaches the limit', async () => (await measureSentKbps(500)) > 0.75 * ANNOUNCED_KBPS);
    await sleep(4000);
    const getReceived = await startCounting(viewer, 'viewer', 'inbound-rtp', 'video');
    const sentKbps = await measureSentKbps(MEASUREMENT_MS);
    const { framesDecoded } = await getReceived();
    context.diagnostic(`${sentKbps} kbps, and ${framesDecoded} pictures at the viewer`);
    assert.ok(sentKbps < 1.1 * ANNOUNCED_KBPS, `sentKbps is ${sentKbps}`);
    assert.ok(framesDecoded > MEASUREMENT_MS / 200, `framesDecoded is ${framesDecoded}`);
  })));
});
