import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { getStatistics, getTileState, joinMeeting, launchChromium, waitForVideo, waitUntil } from '../support/browser.js';
import { createHomeNetwork, deploySite, runShell } from '../support/site.js';

// The test asserts the layers and prints the times. More rounds give more samples.
const ROUND_COUNT = Number(process.env.GALEMEET_TEST_ROUNDS ?? 1);
const HOLD_MS = 5000;

test('Chromium follows a kernel rate limit down and up', async (context) => {
  const homePrefix = await createHomeNetwork(context);
  const site = await deploySite(context);
  await joinMeeting(await launchChromium(context), site.createLink({ id: 'teacher', role: 'teacher' }));
  const student = await joinMeeting(await launchChromium(context, homePrefix), site.createLink({ id: 'student', role: 'viewer' }));
  await waitForVideo(student, 'teacher', { isExpected: ({ height }) => height === 720 });
  const getFreezeSeconds = async () => (await getStatistics(student, 'inbound-rtp')).reduce((sum, entry) => sum + (entry.totalFreezesDuration ?? 0), 0);

  // At Chromium's full rate, 360p and audio need up to 680 kbps. That is 85% of the IP rate of the first step,
  // and a layer is added up to 88.5%.
  const steps = [[820, 360], [10_000, 720], [330, 180], [10_000, 720]];
  for (const [rateKbps, expectedHeight] of Array(ROUND_COUNT).fill(steps).flat()) {
    const initialFreezeSeconds = await getFreezeSeconds();
    runShell(`tc qdisc replace dev site root tbf rate ${rateKbps}kbit burst 6000 latency 200ms`);
    const startTime = performance.now();
    const hasSwitched = ({ height }) => (expectedHeight === 720 ? height === 720 : height <= expectedHeight);
    await waitUntil(`the layer fits ${rateKbps} kbps`, async () => hasSwitched(await getTileState(student, 'teacher')));
    const switchMs = Math.round(performance.now() - startTime);
    await waitForVideo(student, 'teacher', { isExpected: ({ height }) => height === expectedHeight });
    await sleep(HOLD_MS - switchMs);
    const freezeMs = Math.round(((await getFreezeSeconds()) - initialFreezeSeconds) * 1000);
    context.diagnostic(`${rateKbps} kbps: switched after ${switchMs} ms, with ${freezeMs} ms of freezes`);
  }
});
