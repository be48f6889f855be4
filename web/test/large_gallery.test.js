import assert from 'node:assert/strict';
import { test } from 'node:test';
import { joinMeeting, launchChromium, pressButton, waitForText } from './support/browser.js';
import { openClientPage } from './support/client_page.js';
import { startCluster } from './support/cluster.js';

const CAMERA_COUNT = 18;

// Runs in a page. Records the video slots of each offer and the slot_layers of the join, and can report a refused layout.
function installOfferRecorder() {
  const signaling = (globalThis.signaling = { slotCounts: [] });
  const { send } = WebSocket.prototype;
  WebSocket.prototype.send = function (data) {
    const { join, offer = join?.offer } = JSON.parse(data);
    if (join) signaling.reservedCount = join.slot_layers.length;
    if (offer) signaling.slotCounts[offer.transport_id - 1] = offer.sdp.split('m=').filter((section) => /^video.*a=recvonly/s.test(section)).length;
    signaling.refuseLayout = () => this.onmessage({ data: JSON.stringify({ viewer_status: { transport_id: signaling.slotCounts.length, estimate_kbps: 9000, layout_refused: true } }) });
    send.call(this, data);
  };
}

test('a gallery beyond the reservation gets its slots on demand, and falls back to pages if it is refused', async (context) => {
  const cluster = await startCluster(context);
  const browser = await launchChromium(context);
  const students = await openClientPage(browser, { gatewayURL: cluster.gateway_urls[0] });
  for (let index = 0; index < CAMERA_COUNT; index++) {
    await students.evaluate((id, token) => fixture.join(id, token, { camera: fixture.createCamera(160, 90, 5, 1) }), index, cluster.createToken({ id: `s${index}` }));
  }
  const viewer = await joinMeeting(browser, cluster.createLink({ id: 'viewer', role: 'viewer' }), (page) => page.evaluateOnNewDocument(installOfferRecorder));
  const waitForPlayingTiles = (expectedCount) =>
    viewer.waitForFunction((expectedCount) => [...document.querySelectorAll('#tiles video')].filter((video) => video.videoHeight > 0).length === expectedCount, {}, expectedCount);
  await waitForPlayingTiles(6);
  await pressButton(viewer, '#gallery');
  await waitForPlayingTiles(CAMERA_COUNT);
  assert.deepEqual(await viewer.evaluate(() => [signaling.reservedCount, signaling.slotCounts[0], signaling.slotCounts.at(-1)]), [16, 16, 32]);
  await viewer.evaluate(() => signaling.refuseLayout());
  await waitForText(viewer, '#page-number', '1 / 2');
  await waitForPlayingTiles(16);
});
