import assert from 'node:assert/strict';
import { test } from 'node:test';
import { launchChromium, waitUntil } from '../support/browser.js';
import { callFixture, openClientPage } from '../support/client_page.js';
import { createHomeNetwork, deploySite } from '../support/site.js';

const ROUND_COUNT = Number(process.env.GALEMEET_TEST_ROUNDS ?? 1);
const CAMERA_IDS = ['teacher', 'student'];

// Runs in the viewer's page. `captureTimes` has a list for each video slot of each connection, with an entry for every decoded picture.
function recordCaptureTimes() {
  globalThis.captureTimes = [];
  const { addTransceiver } = RTCPeerConnection.prototype;
  const slotCounts = new Map();
  const readPictures = async (track, times) => {
    for await (const frame of new globalThis.MediaStreamTrackProcessor({ track, maxBufferSize: 100 }).readable) {
      times.push(fixture.readPictureClock(frame));
      frame.close();
    }
  };
  RTCPeerConnection.prototype.addTransceiver = function (kind, options) {
    const transceiver = addTransceiver.call(this, kind, options);
    if (kind === 'video' && options.direction === 'recvonly') {
      const slot = slotCounts.get(this) ?? 0;
      slotCounts.set(this, slot + 1);
      readPictures(transceiver.receiver.track, (globalThis.captureTimes[slot] ??= []));
    }
    return transceiver;
  };
}

test('a planned move shows no picture twice', async (context) => {
  const homePrefix = await createHomeNetwork(context);
  const site = await deploySite(context);
  const browser = await launchChromium(context, homePrefix);
  const [publishers, viewer] = [await openClientPage(browser, site), await openClientPage(browser, site)];
  for (const id of CAMERA_IDS) {
    await publishers.evaluate((id, token) => fixture.join(id, token, { camera: fixture.createCamera(640, 360, 15, 5) }), id, site.createToken({ id }));
  }
  await viewer.evaluate(recordCaptureTimes);
  await callFixture(viewer, 'join', 'viewer', site.createToken({ id: 'viewer' }), {}, [2, 0]);
  await callFixture(viewer, 'watch', 'viewer', [CAMERA_IDS[0], 2], [CAMERA_IDS[1], 0]);
  const listCaptureTimes = () => viewer.evaluate(() => globalThis.captureTimes);
  const waitForPictures = async () => {
    const initial = await listCaptureTimes();
    await waitUntil('both tiles have 30 more pictures', async () => (await listCaptureTimes()).every((times, slot) => times.length > initial[slot].length + 30));
  };
  const getForwarderAddress = () => viewer.evaluate(async () => {
    const report = await fixture.sessions.viewer.getStats();
    const transport = [...report.values()].find((entry) => entry.type === 'transport');
    return report.get(report.get(transport?.selectedCandidatePairId)?.remoteCandidateId)?.address;
  });

  for (let round = 0; round < ROUND_COUNT; round++) {
    await waitForPictures();
    const address = await getForwarderAddress();
    site.killForwarder(address, 'SIGTERM');
    await waitUntil('the viewer has moved', async () => ![address, undefined].includes(await getForwarderAddress()));
    await site.restartForwarder(address);
  }
  await waitForPictures();
  for (const times of await listCaptureTimes()) {
    // The clock has 16 bits.
    const steps = times.slice(1).map((time, index) => ((time - times[index]) << 16) >> 16);
    context.diagnostic(`${times.length} pictures, at most ${8 * Math.max(...steps)} ms apart`);
    assert.deepEqual(steps.filter((step) => step <= 0), []);
  }
});
