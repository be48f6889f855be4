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
const SAMPLE_MS = 500;
const FRAME_RATE = 10;

// Runs in the publisher's page, as a client would that sets its own rates.
function raiseCameraRates() {
  const { setParameters } = RTCRtpSender.prototype;
  RTCRtpSender.prototype.setParameters = function (parameters) {
    for (const encoding of parameters.encodings) encoding.maxBitrate = 8_000_000;
    if (parameters.encodings[0].scalabilityMode) parameters.encodings[0].scalabilityMode = 'L1T1';
    return setParameters.call(this, parameters);
  };
}

// Runs in the publisher's page. Its camera skips pictures on a loaded machine, so rates are relative to pictureCount.
function startCamera(frameRate) {
  const { drawClock } = fixture;
  fixture.pictureCount = 0;
  fixture.drawClock = (canvas) => {
    fixture.pictureCount++;
    drawClock(canvas);
  };
  fixture.camera = fixture.createCamera(1280, 720, frameRate, 1000);
}

function readProgress(publisher) {
  return publisher.evaluate(async () => {
    const videos = await fixture.listStatistics('teacher', 'outbound-rtp', 'video');
    return { bitCount: videos.reduce((sum, video) => sum + 8 * video.bytesSent, 0), pictureCount: fixture.pictureCount, timeMs: performance.now() };
  });
}

// Samples the publisher's rate without gaps. The returned function completes the current sample, and gives the results.
async function startSampling(publisher) {
  let [isRunning, previous] = [true, await readProgress(publisher)];
  const sampleRates = async () => {
    let [excessMs, peakKbps] = [0, 0];
    while (isRunning) {
      await sleep(SAMPLE_MS);
      const current = await readProgress(publisher);
      const [bitCount, pictureCount, durationMs] = ['bitCount', 'pictureCount', 'timeMs'].map((name) => current[name] - previous[name]);
      if (bitCount / durationMs > LIMIT_KBPS) excessMs += SAMPLE_MS;
      if (pictureCount > 0) peakKbps = Math.max(peakKbps, Math.round((bitCount * FRAME_RATE) / pictureCount / 1000));
      previous = current;
    }
    return { excessMs, peakKbps };
  };
  const results = sampleRates();
  return () => {
    isRunning = false;
    return results;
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
    await publisher.evaluate(startCamera, FRAME_RATE);
    await publisher.evaluate((token) => fixture.join('teacher', token, { camera: fixture.camera }), site.createToken({ meeting: name, id: 'teacher' }));
    const stopSampling = await startSampling(publisher);
    await callFixture(viewer, 'join', 'viewer', site.createToken({ meeting: name, id: 'viewer' }));
    const initialRateLimitCount = await countRateLimits();
    await callFixture(viewer, 'watch', 'viewer', ['teacher', 2]);
    const measureSentKbps = async (durationMs) => {
      const [getSent, startTime] = [await startCounting(publisher, 'teacher', 'outbound-rtp', 'video'), performance.now()];
      await sleep(durationMs);
      return Math.round((8 * (await getSent()).bytesSent) / (performance.now() - startTime));
    };
    await waitUntil('the forwarder announces the limit', async () => (await countRateLimits()) > initialRateLimitCount || sleep(SAMPLE_MS));
    const { excessMs, peakKbps } = await stopSampling();
    assert.ok(excessMs <= REACTION_MS, `excessMs is ${excessMs}`);
    assert.ok(peakKbps > 0.75 * ANNOUNCED_KBPS, `peakKbps is ${peakKbps}`);
    context.diagnostic(`a peak of ${peakKbps} kbps, and ${excessMs} ms above the limit before REMB`);
    await sleep(REACTION_MS - excessMs);
    const getReceived = await startCounting(viewer, 'viewer', 'inbound-rtp', 'video');
    const initial = await readProgress(publisher);
    const [sentKbps, maxEstimateKbps] = await Promise.all([measureSentKbps(MEASUREMENT_MS), measureMaxEstimateKbps(publisher)]);
    const pictureCount = (await readProgress(publisher)).pictureCount - initial.pictureCount;
    const { framesDecoded } = await getReceived();
    context.diagnostic(`${sentKbps} kbps, and ${framesDecoded} of ${pictureCount} pictures at the viewer`);
    assert.ok(maxEstimateKbps <= ANNOUNCED_KBPS, `maxEstimateKbps is ${maxEstimateKbps}`);
    assert.ok(sentKbps < 1.1 * ANNOUNCED_KBPS, `sentKbps is ${sentKbps}`);
    assert.ok(framesDecoded > Math.max(pictureCount / 2, MEASUREMENT_MS / 200), `framesDecoded is ${framesDecoded} of ${pictureCount}`);
  });
});
