import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { getStatistics, getTileState, joinMeeting, launchChromium, waitForVideo, waitUntil } from '../support/browser.js';
import { createHomeNetwork, deploySite, runShell } from '../support/site.js';

// More rounds give more samples of the printed times.
const ROUND_COUNT = Number(process.env.GALEMEET_TEST_ROUNDS ?? 1);
const MAX_RECOVERY_MS = 5000;
// The time in which Chromium backs off, and the queue of the limit's start drains.
const ADAPTATION_MS = 5000;
const ENDING_COMMANDS = {
  'a higher rate': 'tc qdisc replace dev home root tbf rate 100mbit burst 60000 latency 200ms',
  'a dropped queue': 'tc qdisc delete dev home root',
};

test('a publisher returns to 720p after a limit of its uplink ends', async (context) => {
  const homePrefix = await createHomeNetwork(context);
  const site = await deploySite(context);
  await joinMeeting(await launchChromium(context, homePrefix), site.createLink({ id: 'teacher', role: 'teacher' }));
  const student = await joinMeeting(await launchChromium(context), site.createLink({ id: 'student', role: 'viewer' }));
  const hasHeight = async (expectedHeight) => (await getTileState(student, 'teacher')).height === expectedHeight;
  const getFrozenSeconds = async () => (await getStatistics(student, 'inbound-rtp')).reduce((sum, entry) => sum + (entry.totalFreezesDuration ?? 0), 0);
  for (let round = 0; round < ROUND_COUNT; round++) {
    for (const [ending, command] of Object.entries(ENDING_COMMANDS)) {
      await waitForVideo(student, 'teacher', { isExpected: ({ height }) => height === 720 });
      runShell('tc qdisc replace dev home root tbf rate 300kbit burst 6000 latency 200ms', homePrefix);
      await waitUntil('the publisher sends only its base layer', () => hasHeight(180));
      await sleep(ADAPTATION_MS);
      const initialFrozenSeconds = await getFrozenSeconds();
      await sleep(3000 + 2000 * Math.random());
      await waitForVideo(student, 'teacher', { isExpected: ({ height }) => height < 720 });
      const frozenMs = Math.round(1000 * ((await getFrozenSeconds()) - initialFrozenSeconds));
      runShell(command, homePrefix);
      const startTime = performance.now();
      await waitUntil('the top layer is back', () => hasHeight(720));
      const recoveryMs = Math.round(performance.now() - startTime);
      context.diagnostic(`${ending}: 720p after ${recoveryMs} ms, frozen for ${frozenMs} ms under the limit`);
      assert.ok(recoveryMs < MAX_RECOVERY_MS, `recoveryMs is ${recoveryMs} with ${ending}`);
    }
  }
});
