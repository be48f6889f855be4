import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { joinMeeting, launchChromium, openPage, waitForText, waitForVideo } from './support/browser.js';
import { startCluster } from './support/cluster.js';
import { installColorCamera } from './support/devices.js';
import { installSignalingFaults, joinWithoutMedia } from './support/members.js';

// Runs in a page. Counts the tiles' pictures in `pictures` by member ID and color, which is the ID of their publisher.
function recordPictures() {
  globalThis.pictures = {};
  const context = new OffscreenCanvas(1, 1).getContext('2d', { willReadFrequently: true });
  setInterval(() => {
    for (const tile of document.querySelectorAll('#tiles .tile:has(.placeholder[hidden])')) {
      context.clearRect(0, 0, 1, 1);
      context.drawImage(tile.querySelector('video'), 0, 0, 1, 1);
      const [red, , blue] = context.getImageData(0, 0, 1, 1).data;
      const key = `${tile.dataset.memberId} shows ${red > blue ? 'red' : 'blue'}`;
      if (Math.abs(red - blue) > 100) pictures[key] = (pictures[key] ?? 0) + 1;
    }
  }, 10);
}

test("fast paging never shows one member's picture under another's name", async (context) => {
  const cluster = await startCluster(context);
  const browser = await launchChromium(context);
  // Teachers come first, so the two cameras are on different pages and share a slot.
  for (const [id, role] of [['red', 'teacher'], ['blue', 'student']]) {
    await joinMeeting(browser, cluster.createLink({ id, role }), (page) => page.evaluateOnNewDocument(installColorCamera, id));
  }
  const others = await openPage(browser, cluster.gateway_urls[0]);
  await others.evaluate(joinWithoutMedia, ['t1', 't2', 't3', 't4', 't5'].map((id) => cluster.createToken({ id, role: 'teacher' })));
  const viewer = await joinMeeting(browser, cluster.createLink({ id: 'viewer', role: 'viewer' }), (page) =>
    Promise.all([page.setViewport({ width: 360, height: 640 }), page.evaluateOnNewDocument(installSignalingFaults)]));
  await viewer.locator('#gallery').click();
  await waitForText(viewer, '#page-number', '1 / 2');
  await viewer.evaluate(() => (signaling.delayMs = 250));
  await viewer.evaluate(recordPictures);
  for (const dwellMs of [100, 200, 300, 400]) {
    await waitForVideo(viewer, 'red');
    await viewer.click('#next-page');
    await sleep(dwellMs);
    await viewer.click('#previous-page');
  }
  await waitForVideo(viewer, 'red');
  await viewer.click('#next-page');
  await waitForVideo(viewer, 'blue');
  assert.deepEqual(Object.keys(await viewer.evaluate(() => pictures)).sort(), ['blue shows blue', 'red shows red']);
});
