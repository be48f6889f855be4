import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { launchChromium, launchFirefox, waitUntil } from '../support/browser.js';
import { callFixture, openClientPage } from '../support/client_page.js';
import { createHomeNetwork, deploySite } from '../support/site.js';

// A forwarder replays no keyframe of this age.
const STILL_DURATION_MS = 5000;

test('a late viewer gets the picture of a camera that produces no further frames', async (context) => {
  const homePrefix = await createHomeNetwork(context);
  const site = await deploySite(context);
  const chromium = await launchChromium(context, homePrefix);
  const viewerPage = await openClientPage(chromium, site);
  for (const [name, browser] of [['chromium', chromium], ['firefox', await launchFirefox(context)]]) {
    await context.test(name, async () => {
      const page = await openClientPage(browser, site);
      const waitForPicture = async (id) => {
        await callFixture(viewerPage, 'join', id, site.createToken({ meeting: name, id }));
        await callFixture(viewerPage, 'watch', id, ['teacher', 0]);
        await waitUntil(`${id} decodes a picture`, async () => (await callFixture(viewerPage, 'listStatistics', id, 'inbound-rtp', 'video'))[0]?.framesDecoded > 0);
      };
      await page.evaluate((token) => {
        const canvas = Object.assign(document.createElement('canvas'), { width: 320, height: 180 });
        globalThis.drawingTimer = setInterval(() => fixture.drawClock(canvas), 100);
        canvas.getContext('2d');
        return fixture.join('teacher', token, { camera: canvas.captureStream().getVideoTracks()[0] });
      }, site.createToken({ meeting: name, id: 'teacher' }));
      await waitForPicture(`${name}-early`);
      await page.evaluate(() => clearInterval(globalThis.drawingTimer));
      await sleep(STILL_DURATION_MS);
      await waitForPicture(`${name}-late`);
    });
  }
});
