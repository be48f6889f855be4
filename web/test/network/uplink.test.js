import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { getTileState, joinMeeting, launchChromium, waitForVideo, waitUntil } from '../support/browser.js';
import { createHomeNetwork, deploySite, runShell } from '../support/site.js';

// More rounds give more samples of the printed times.
const ROUND_COUNT = Number(process.env.GALEMEET_TEST_ROUNDS ?? 1);
const MAX_RECOVERY_MS = 5000;

test('a publisher returns to 720p after a limit of its uplink ends', async (context) => {
  const homePrefix = await createHomeNetwork(context);
  const site = await deploySite(context);
  await joinMeeting(await launchChromium(context, homePrefix), site.createLink({ id: 'teacher', role: 'teacher' }));
  const student = await joinMeeting(await launchChromium(context), site.createLink({ id: 'student', role: 'viewer' }));
  const hasHeight = async (expectedHeight) => (await getTileState(student, 'teacher')).height === expectedHeight;
  for (let round = 0; round < ROUND_COUNT; round++) {
    await waitForVideo(student, 'teacher', { isExpected: ({ height }) => height === 720 });
    runShell('tc qdisc replace dev home root tbf rate 300kbit burst 6000 latency 200ms', homePrefix);
    await waitUntil('the publisher sends only its base layer', () => hasHeight(180));
    await sleep(8000 + 2000 * Math.random());
    await waitForVideo(student, 'teacher');
    // Deleting the qdisc would also drop its queue.
    runShell('tc qdisc replace dev home root tbf rate 100mbit burst 60000 latency 200ms', homePrefix);
    const startTime = performance.now();
    await waitUntil('the top layer is back', () => hasHeight(720));
    const recoveryMs = Math.round(performance.now() - startTime);
    context.diagnostic(`720p after ${recoveryMs} ms`);
    assert.ok(recoveryMs < MAX_RECOVERY_MS, `recoveryMs is ${recoveryMs}`);
  }
});
