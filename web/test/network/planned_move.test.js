import assert from 'node:assert/strict';
import { test } from 'node:test';
import { launchChromium, waitUntil } from '../support/browser.js';
import { callFixture, openClientPage } from '../support/client_page.js';
import { listClockSteps, recordCaptureTimes } from '../support/rehoming.js';
import { createHomeNetwork, deploySite } from '../support/site.js';

const ROUND_COUNT = Number(process.env.GALEMEET_TEST_ROUNDS ?? 1);
const CAMERA_IDS = ['teacher', 'student'];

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
    const steps = listClockSteps(times);
    context.diagnostic(`${times.length} pictures, at most ${8 * Math.max(...steps)} ms apart`);
    assert.deepEqual(steps.filter((step) => step <= 0), []);
  }
});
