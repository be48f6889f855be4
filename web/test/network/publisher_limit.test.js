import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { launchChromium, launchFirefox, waitUntil } from '../support/browser.js';
import { callFixture, openClientPage, startCounting } from '../support/client_page.js';
import { createHomeNetwork, deploySite } from '../support/site.js';

const LIMIT_KBPS = 3000;
// The forwarder announces this to a publisher that exceeds LIMIT_KBPS.
const ANNOUNCED_KBPS = 2400;
const REACTION_MS = 4000;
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

// Firefox reports no estimate, which counts as zero.
async function measureMaxEstimateKbps(publisher) {
  let maxKbps = 0;
  for (const endTime = performance.now() + MEASUREMENT_MS; performance.now() < endTime; await sleep(200)) {
    const pairs = await callFixture(publisher, 'listStatistics', 'teacher', 'candidate-pair');
    maxKbps = Math.max(maxKbps, ...pairs.map(({ availableOutgoingBitrate = 0 }) => availableOutgoingBitrate / 1000));
  }
  return maxKbps;
}

test('a publisher above the rate limit follows REMB, and stays visible', async (context) => {
  const homePrefix = await createHomeNetwork(context);
  const site = await deploySite(context);
  const browsers = { Chromium: await launchChromium(context, homePrefix), Firefox: await launchFirefox(context) };
  const countRateLimits = () => site.sumMetric('galemeet_forwarder_rate_limit_requests_total');
  // One at a time, because the metric does not identify the publisher.
  for (const name of Object.keys(browsers)) await context.test(name, async (context) => {
    const [publisher, viewer] = [await openClientPage(browsers[name], site, (page) => page.evaluateOnNewDocument(raiseCameraRates)), await openClientPage(browsers.Chromium, site)];
    context.after(() => Promise.all([publisher.close(), viewer.close()]));
    await callFixture(publisher, 'allowAutoplay');
    await publisher.evaluate((token) => fixture.join('teacher', token, { camera: fixture.createCamera(1280, 720, 10, 1000) }), site.createToken({ meeting: name, id: 'teacher' }));
    await callFixture(viewer, 'join', 'viewer', site.createToken({ meeting: name, id: 'viewer' }));
    const initialRateLimitCount = await countRateLimits();
    await callFixture(viewer, 'watch', 'viewer', ['teacher', 2]);
    const measureSentKbps = async (durationMs) => {
      const [getSent, startTime] = [await startCounting(publisher, 'teacher', 'outbound-rtp', 'video'), performance.now()];
      await sleep(durationMs);
      return Math.round((8 * (await getSent()).bytesSent) / (performance.now() - startTime));
    };
    let [excessMs, peakKbps] = [0, 0];
    await waitUntil('the forwarder announces the limit', async () => {
      const kbps = await measureSentKbps(500);
      if (kbps > LIMIT_KBPS) excessMs += 500;
      peakKbps = Math.max(peakKbps, kbps);
      return (await countRateLimits()) > initialRateLimitCount;
    });
    assert.ok(excessMs <= REACTION_MS, `excessMs is ${excessMs}`);
    assert.ok(peakKbps > 0.75 * ANNOUNCED_KBPS, `peakKbps is ${peakKbps}`);
    context.diagnostic(`a peak of ${peakKbps} kbps, and ${excessMs} ms above the limit before REMB`);
    await sleep(REACTION_MS - excessMs);
    const getReceived = await startCounting(viewer, 'viewer', 'inbound-rtp', 'video');
    const [sentKbps, maxEstimateKbps] = await Promise.all([measureSentKbps(MEASUREMENT_MS), measureMaxEstimateKbps(publisher)]);
    const { framesDecoded } = await getReceived();
    context.diagnostic(`${sentKbps} kbps, and ${framesDecoded} pictures at the viewer`);
    assert.ok(maxEstimateKbps <= ANNOUNCED_KBPS, `maxEstimateKbps is ${maxEstimateKbps}`);
    assert.ok(sentKbps < 1.1 * ANNOUNCED_KBPS, `sentKbps is ${sentKbps}`);
    assert.ok(framesDecoded > MEASUREMENT_MS / 200, `framesDecoded is ${framesDecoded}`);
  });
});
