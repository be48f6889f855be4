import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { launchChromium, launchFirefox, waitUntil } from '../support/browser.js';
import { callFixture, openClientPage } from '../support/client_page.js';
import { expectFailure } from '../support/known_bug.js';
import { createHomeNetwork, deploySite, runShell } from '../support/site.js';

const MAX_RECOVERY_MS = 5000;
const LIMIT_DURATION_MS = 8000;
// A probe of Firefox's own can end a single round early.
const ROUND_COUNT = 4;

test('Firefox returns to 720p after a limit of its uplink ends', async (context) => {
  const homePrefix = await createHomeNetwork(context);
  const site = await deploySite(context);
  const firefox = await openClientPage(await launchFirefox(context, homePrefix), site);
  const chromium = await openClientPage(await launchChromium(context), site);
  await callFixture(firefox, 'allowAutoplay');
  await firefox.evaluate((token) => fixture.join('teacher', token, { camera: fixture.createCamera(1280, 720, 15, 40) }), site.createToken({ id: 'teacher' }));
  await callFixture(chromium, 'join', 'viewer', site.createToken({ id: 'viewer' }));
  await callFixture(chromium, 'watch', 'viewer', ['teacher', 2]);
  const getHeight = async () => (await callFixture(chromium, 'listStatistics', 'viewer', 'inbound-rtp', 'video'))[0]?.frameHeight;
  await waitUntil('the viewer decodes 720p', async () => (await getHeight()) === 720);
  await expectFailure('firefox-slow-uplink-recovery', /after the limit/, async () => {
    for (let round = 0; round < ROUND_COUNT; round++) {
      runShell('tc qdisc replace dev home root tbf rate 300kbit burst 6000 latency 200ms', homePrefix);
      await waitUntil('the viewer decodes a lower layer', async () => (await getHeight()) < 720);
      await sleep(LIMIT_DURATION_MS);
      runShell('tc qdisc delete dev home root', homePrefix);
      await sleep(MAX_RECOVERY_MS);
      const height = await getHeight();
      assert.equal(height, 720, `height is ${height} at ${MAX_RECOVERY_MS} ms after the limit`);
    }
  });
});
