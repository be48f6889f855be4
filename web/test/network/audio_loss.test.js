import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { launchChromium, launchFirefox } from '../support/browser.js';
import { callFixture, openClientPage, startCounting } from '../support/client_page.js';
import { LimitedLink } from '../support/limited_link.js';
import { CONTROLLER_ADDRESS, createHomeNetwork, deploySite } from '../support/site.js';

const ROUND_TRIP_MS = Number(process.env.GALEMEET_TEST_ROUND_TRIP_MS ?? 40);
const ADAPTATION_MS = 8000;
// At 50 packets per second, the measurement holds about 100 bursts of mean length 3.
const MEASUREMENT_MS = 60_000;
const STALL_INTERVAL_MS = 500;

// Without an output device, Firefox plays by a timer, and after a stall of the machine it conceals the missed time at once.
// Returns the samples that the listener has concealed in the same intervals as the control, a session of its page without loss.
async function countStalledSamples(speaker, page) {
  const getReceived = await startCounting(page, 'control', 'inbound-rtp', 'audio');
  const getSent = await startCounting(speaker, 'speaker', 'outbound-rtp', 'audio');
  const countConcealedSamples = () => page.evaluate(() => Promise.all(['listener', 'control'].map(async (id) =>
    (await fixture.listStatistics(id, 'inbound-rtp', 'audio')).reduce((sum, slot) => sum + (slot.concealedSamples ?? 0), 0))));
  const endTime = performance.now() + MEASUREMENT_MS - STALL_INTERVAL_MS;
  let [sampleCount, previous] = [0, await countConcealedSamples()];
  while (performance.now() < endTime) {
    await sleep(STALL_INTERVAL_MS);
    const current = await countConcealedSamples();
    sampleCount += Math.min(...current.map((count, index) => count - previous[index]));
    previous = current;
  }
  // A gap in what the forwarder sends to both sessions is no stall. It can join frames, so packet counts differ.
  const [{ bytesSent }, { bytesReceived }] = [await getSent(), await getReceived()];
  assert.ok(bytesReceived >= 0.95 * bytesSent, `the control has received ${bytesReceived} of ${bytesSent} bytes`);
  return sampleCount;
}

// Each case is a meeting of one speaker and one listener, of which one is behind a lossy link. They run at once.
test('audio survives 10% loss', { concurrency: true }, async (context) => {
  const homePrefix = await createHomeNetwork(context);
  const site = await deploySite(context);
  const browsers = { Chromium: await launchChromium(context, homePrefix), Firefox: await launchFirefox(context) };
  const cases = ['Chromium', 'Firefox'].flatMap((name) => ['uplink', 'downlink'].flatMap((direction) => [[name, direction, 1, 0.02], [name, direction, 3, 0.05]]));
  const meetings = [];
  for (const [index, [name, direction]] of cases.entries()) {
    const link = new LimitedLink(context, { address: CONTROLLER_ADDRESS, roundTripMs: ROUND_TRIP_MS });
    const pages = [await openClientPage(browsers[name], site, (page) => link.attach(page)), await openClientPage(browsers.Chromium, site)];
    const [speaker, listener] = direction === 'uplink' ? pages : pages.reverse();
    const createToken = (id) => site.createToken({ meeting: `meeting-${index}`, id });
    await speaker.evaluate(async (token) => fixture.join('speaker', token, { microphone: await fixture.createAudibleMicrophone() }), createToken('speaker'));
    await callFixture(listener, 'listen', 'listener', createToken('listener'));
    const hasControl = name === 'Firefox' && direction === 'downlink';
    if (hasControl) {
      link.hasLossOnNewPaths = false;
      await callFixture(listener, 'listen', 'control', createToken('control'));
      link.hasLossOnNewPaths = true;
    }
    meetings.push({ link, speaker, listener, hasControl });
  }
  await Promise.all(cases.map(([name, direction, burstLength, maxConcealedShare], index) =>
    context.test(`on the ${direction} of ${name}, in bursts of ${burstLength}`, async (context) => {
      const { link, speaker, listener, hasControl } = meetings[index];
      Object.assign(link[`${direction}Loss`], { share: 0.1, burstLength });
      await sleep(ADAPTATION_MS);
      const getGrowth = await startCounting(listener, 'listener', 'inbound-rtp', 'audio');
      const [stalledSampleCount] = await Promise.all([hasControl ? countStalledSamples(speaker, listener) : 0, sleep(MEASUREMENT_MS)]);
      const growth = await getGrowth();
      // Only one slot plays, at 48 kHz. Chromium plays nothing during a stall.
      const playedSampleCount = Math.min(growth.totalSamplesReceived - stalledSampleCount, 48 * MEASUREMENT_MS);
      const concealedShare = (growth.concealedSamples - stalledSampleCount) / playedSampleCount;
      context.diagnostic(`${(100 * concealedShare).toFixed(1)}% concealed, ${Math.round(stalledSampleCount / 48)} ms in stalls, jitter buffer ${Math.round((1000 * growth.jitterBufferDelay) / growth.jitterBufferEmittedCount)} ms`);
      assert.ok(growth.totalAudioEnergy > 0 && growth.jitterBufferEmittedCount > 0.8 * playedSampleCount, `${growth.jitterBufferEmittedCount} of ${playedSampleCount} samples came from packets`);
      assert.ok(concealedShare < maxConcealedShare, `concealedShare is ${concealedShare}`);
    }),
  ));
});
