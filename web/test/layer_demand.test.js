import { once } from 'node:events';
import { createServer } from 'node:http';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { getStatistics, getTileState, joinMeeting, launchChromium, openPage, waitForVideo, waitUntil } from './support/browser.js';
import { startCluster } from './support/cluster.js';

// The test asserts the layers and prints the times. More rounds give more samples.
const ROUND_COUNT = Number(process.env.GALEMEET_TEST_ROUNDS ?? 1);

// Runs in a page of another origin, as in docs/browser-client.md.
async function embedClient(gatewayURL, token) {
  const { getSourceID, MeetingSession } = await import(`${gatewayURL}/client/galemeet.js`);
  const session = new MeetingSession({ gatewayURLs: [gatewayURL], token });
  const tile = Object.assign(document.body.appendChild(document.createElement('div')), { className: 'tile' });
  Object.assign(tile.dataset, { memberId: 'teacher', kind: 'camera' });
  const video = Object.assign(tile.appendChild(document.createElement('video')), { autoplay: true, muted: true });
  let maxLayer = 2;
  const render = () => {
    const teacher = session.members.find((member) => member.role === 'teacher');
    const sourceID = teacher ? getSourceID(teacher, 'camera') : 0;
    session.setTiles(teacher ? [{ sourceID, maxLayer }] : []);
    const track = session.getVideoTrack(sourceID);
    if (track && video.srcObject?.getTracks()[0] !== track) video.srcObject = new MediaStream([track]);
  };
  globalThis.requestLayer = (layer) => {
    maxLayer = layer;
    render();
  };
  session.addEventListener('change', render);
  await session.join();
}

async function measureSentVideoKbps(page) {
  const getSentBytes = async () => (await getStatistics(page, 'outbound-rtp')).reduce((sum, entry) => sum + (entry.kind === 'video' ? entry.bytesSent : 0), 0);
  const initialBytes = await getSentBytes();
  await sleep(2000);
  return (((await getSentBytes()) - initialBytes) * 8) / 2000;
}

test('a sender that an embedded client watches as a thumbnail saves its uplink, and returns to the top layer', async (context) => {
  const cluster = await startCluster(context);
  const browser = await launchChromium(context);
  const teacher = await joinMeeting(browser, cluster.createLink({ id: 'teacher', role: 'teacher' }));
  const site = createServer((_, response) => response.end('<!doctype html><title>Another site</title>')).listen(0, '127.0.0.1');
  context.after(() => site.close());
  await once(site, 'listening');
  const viewer = await openPage(browser, `http://127.0.0.1:${site.address().port}`);
  await viewer.evaluate(embedClient, cluster.gateway_urls[0], cluster.createToken({ id: 'viewer', role: 'viewer' }));
  await waitForVideo(viewer, 'teacher', { isExpected: ({ height }) => height === 720 });

  for (let round = 0; round < ROUND_COUNT; round++) {
    await viewer.evaluate(() => globalThis.requestLayer(0));
    await waitUntil('the sender has stopped its upper layers', async () => (await measureSentVideoKbps(teacher)) < 200);
    await waitForVideo(viewer, 'teacher', { isExpected: ({ height }) => height === 180 });
    await viewer.evaluate(() => globalThis.requestLayer(2));
    const startTime = performance.now();
    await waitUntil('the top layer is back', async () => (await getTileState(viewer, 'teacher')).height === 720);
    context.diagnostic(`back at the top layer after ${Math.round(performance.now() - startTime)} ms`);
    await waitForVideo(viewer, 'teacher', { isExpected: ({ height }) => height === 720 });
  }
});
