import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { getStatistics, joinMeeting, launchChromium, waitForVideo } from '../support/browser.js';
import { startCluster } from '../support/cluster.js';
import { LimitedLink } from '../support/limited_link.js';

// With retransmissions on request alone, the lossy links freeze for 15 to 40% of the time. More rounds give a longer sample.
const MAX_FROZEN_SHARE = 0.1;
const SAMPLE_MS = 15_000 * Number(process.env.GALEMEET_TEST_ROUNDS ?? 1);
const LINKS = [
  { name: 'clean satellite', roundTripMs: 600, share: 0, burstLength: 1 },
  { name: 'satellite', roundTripMs: 600, share: 0.005, burstLength: 1 },
  { name: 'weak Wi-Fi', roundTripMs: 150, share: 0.04, burstLength: 4 },
];
const COUNTERS = ['totalFreezesDuration', 'framesDecoded', 'packetsReceived', 'retransmittedPacketsReceived', 'jitterBufferDelay', 'jitterBufferEmittedCount'];

async function readCounters(page) {
  const entries = (await getStatistics(page, 'inbound-rtp')).filter((entry) => entry.kind === 'video');
  return COUNTERS.map((name) => entries.reduce((sum, entry) => sum + (entry[name] ?? 0), 0));
}

test('proactive copies keep Chromium playing on lossy links, and a clean link gets none', async (context) => {
  execFileSync('ip', ['link', 'set', 'lo', 'up']);
  const cluster = await startCluster(context);
  const browser = await launchChromium(context);
  await joinMeeting(browser, cluster.createLink({ id: 'teacher', role: 'teacher' }));
  const measureLink = async ({ name, roundTripMs, share, burstLength }, index) => {
    const link = new LimitedLink(context, { roundTripMs });
    const student = await joinMeeting(await launchChromium(context), cluster.createLink({ id: `student${index}`, role: 'viewer' }), (page) => link.attach(page));
    await waitForVideo(student, 'teacher', { isExpected: ({ height }) => height === 720 });
    for (const loss of [link.uplinkLoss, link.downlinkLoss]) Object.assign(loss, { share, burstLength });
    await sleep(10_000);
    const initial = await readCounters(student);
    await sleep(SAMPLE_MS);
    const [freezeSeconds, frameCount, packetCount, repeatedCount, bufferSeconds, emittedCount] = (await readCounters(student)).map((value, counter) => value - initial[counter]);
    const repeatedShare = repeatedCount / packetCount;
    context.diagnostic(
      `${name}: ${frameCount} frames and ${freezeSeconds.toFixed(2)} s of freezes in ${SAMPLE_MS / 1000} s, ` +
        `${Math.round((1000 * bufferSeconds) / emittedCount)} ms in the jitter buffer, ${Math.round(100 * repeatedShare)}% of the packets repeated`,
    );
    return { name, frameCount, frozenShare: (1000 * freezeSeconds) / SAMPLE_MS, hasCopies: repeatedShare > 0.2, isLossy: share > 0 };
  };
  for (const { name, frameCount, frozenShare, hasCopies, isLossy } of await Promise.all(LINKS.map(measureLink))) {
    assert.ok(frameCount > 0, name);
    assert.ok(frozenShare < MAX_FROZEN_SHARE, `${name} is frozen for ${Math.round(100 * frozenShare)}% of the time`);
    assert.equal(hasCopies, isLossy, name);
  }
});
