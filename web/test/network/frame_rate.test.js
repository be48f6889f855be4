import { test } from 'node:test';
import { launchChromium, launchFirefox, waitUntil } from '../support/browser.js';
import { callFixture, openClientPage, startCounting } from '../support/client_page.js';
import { imitateSafari } from '../support/imitations.js';
import { LimitedLink } from '../support/limited_link.js';
import { CONTROLLER_ADDRESS, createHomeNetwork, deploySite } from '../support/site.js';

const FRAME_RATE = 30;
// The lowest of three temporal layers has a quarter of the pictures, and about 55% of the rate.
const MAX_REDUCED_PICTURE_SHARE = 0.35;
const LINK_SHARE_OF_BASE_LAYER = 0.85;
const ADJUSTMENT_RATIO = 1.1;
const ADJUSTMENT_INTERVAL_MS = 2000;
const REQUIRED_DELTA_FRAME_COUNT = 10;
const IP_OVERHEAD_BYTES = 28 + 16;

test('a link that is too narrow for the base layer carries its lowest temporal layer', async (context) => {
  await createHomeNetwork(context);
  const site = await deploySite(context);
  const chromium = await launchChromium(context);
  const publisher = await openClientPage(chromium, site, (page) => page.evaluateOnNewDocument(imitateSafari));
  await publisher.evaluate((token, frameRate) => fixture.join('camera', token, { camera: fixture.createCamera(320, 180, frameRate) }), site.createToken({ id: 'camera' }), FRAME_RATE);

  for (const [id, browser] of Object.entries({ chromium, firefox: await launchFirefox(context) })) {
    await context.test(id, async (subtest) => {
      const link = new LimitedLink(subtest, { address: CONTROLLER_ADDRESS, roundTripMs: 40 });
      const page = await openClientPage(browser, site, (page) => link.attach(page));
      await callFixture(page, 'join', id, site.createToken({ id }));
      await callFixture(page, 'watch', id, ['camera', 0]);
      const isReduced = () => page.evaluate((id) => fixture.sessions[id].hasReducedFrameRate(fixture.findSourceID(id, 'camera')), id);

      // Returns the IP rate and the decoded share of the sent pictures, over a run of delta frames.
      const measureDeltaFrames = async (frameCount) => {
        const restart = async () => [await startCounting(page, id, 'inbound-rtp', 'video'), await startCounting(publisher, 'camera', 'outbound-rtp', 'video'), performance.now()];
        let [countReceived, countSent, startTime] = await restart();
        let received;
        await waitUntil(`${id} decodes ${frameCount} consecutive delta frames`, async () => {
          received = await countReceived();
          if (received.keyFramesDecoded === 0) return received.framesDecoded >= frameCount;
          [countReceived, countSent, startTime] = await restart();
          return false;
        });
        const ipBytes = received.bytesReceived + received.headerBytesReceived + received.packetsReceived * IP_OVERHEAD_BYTES;
        return { kbps: (8 * ipBytes) / (performance.now() - startTime), pictureShare: received.framesDecoded / (await countSent()).framesEncoded };
      };

      const full = await measureDeltaFrames(2 * REQUIRED_DELTA_FRAME_COUNT);
      link.downlinkKbps = LINK_SHARE_OF_BASE_LAYER * full.kbps;
      // The encoder's rate varies with the load of the host, so the link follows it.
      const adjustLink = async () => {
        const isSuspended = await page.evaluate((id) => fixture.sessions[id].isSuspended(fixture.findSourceID(id, 'camera')), id);
        if (!(await isReduced())) link.downlinkKbps *= isSuspended ? ADJUSTMENT_RATIO : 1 / ADJUSTMENT_RATIO;
      };
      const timer = setInterval(() => adjustLink().catch(() => {}), ADJUSTMENT_INTERVAL_MS);
      subtest.after(() => clearInterval(timer));
      let reduced;
      await waitUntil(`${id} decodes only the lowest temporal layer`, async () => {
        if (!(await isReduced())) return false;
        reduced = await measureDeltaFrames(REQUIRED_DELTA_FRAME_COUNT);
        return reduced.pictureShare < MAX_REDUCED_PICTURE_SHARE;
      });
      clearInterval(timer);
      subtest.diagnostic(`${Math.round(full.kbps)} kbps at the full frame rate, and ${Math.round(reduced.kbps)} kbps for ${reduced.pictureShare.toFixed(2)} of the pictures`);

      link.downlinkKbps = Infinity;
      await waitUntil(`${id} is told that the full frame rate is back`, async () => !(await isReduced()));
      await waitUntil(`${id} decodes the other temporal layers`, async () => (await measureDeltaFrames(REQUIRED_DELTA_FRAME_COUNT)).pictureShare > 2 * MAX_REDUCED_PICTURE_SHARE);
      await callFixture(page, 'leaveAll');
    });
  }
});
