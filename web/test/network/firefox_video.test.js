import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { launchChromium, launchFirefox, waitUntil } from '../support/browser.js';
import { callFixture, openClientPage, startCounting } from '../support/client_page.js';
import { createHomeNetwork, deploySite, runShell } from '../support/site.js';

const TILE_COUNT = 9;
// The nominal rates, with a third more for repairs and for the variation within two seconds.
const MAX_LAYER_KBPS = [200, 667, 1600];

test('Firefox', async (context) => {
  const homePrefix = await createHomeNetwork(context);
  const site = await deploySite(context);
  const chromium = await openClientPage(await launchChromium(context, homePrefix), site);
  const firefox = await openClientPage(await launchFirefox(context), site);
  // Firefox reveals its addresses only to a page that captures.
  await callFixture(firefox, 'allowAutoplay');
  const publishCamera = (page, meeting, id, ...camera) =>
    page.evaluate((id, token, camera) => fixture.join(id, token, { camera: fixture.createCamera(...camera) }, [0]), id, site.createToken({ meeting, id }), camera);
  const listVideos = (page, id) => callFixture(page, 'listStatistics', id, 'inbound-rtp', 'video');
  const addLoss = (match, percent) => runShell(`nft 'add table inet loss
    add chain inet loss input { type filter hook input priority 0; }
    add rule inet loss input iifname lo udp ${match} numgen random mod 100 < ${percent} drop'`);
  context.afterEach(async () => {
    runShell('nft flush ruleset');
    for (const page of [chromium, firefox]) await callFixture(page, 'leaveAll');
  });

  await context.test('publishes three layers, of which the lowest fits 450 kbps', async (context) => {
    await publishCamera(firefox, 'simulcast', 'teacher', 1280, 720, 15, 40);
    await callFixture(chromium, 'join', 'viewer', site.createToken({ meeting: 'simulcast', id: 'viewer' }));
    const expectPlayback = async (height) => {
      await waitUntil(`the viewer decodes ${height}p`, async () => (await listVideos(chromium, 'viewer'))[0]?.frameHeight === height);
      const [getGrowth, startTime] = [await startCounting(chromium, 'viewer', 'inbound-rtp', 'video'), performance.now()];
      await waitUntil('30 more frames are decoded', async () => (await getGrowth()).framesDecoded > 30);
      const { bytesReceived, pliCount } = await getGrowth();
      const kbps = Math.round((8 * bytesReceived) / (performance.now() - startTime));
      context.diagnostic(`${height}p: ${kbps} kbps`);
      assert.equal(pliCount, 0);
      return kbps;
    };
    // Each encoding is repaired by itself.
    addLoss('dport 10000-10010', 2);
    for (const layer of [2, 1, 0, 2]) {
      await callFixture(chromium, 'watch', 'viewer', ['teacher', layer]);
      const kbps = await expectPlayback([176, 360, 720][layer]);
      assert.ok(kbps < MAX_LAYER_KBPS[layer], `layer ${layer} has ${kbps} kbps`);
    }
    runShell('tc qdisc replace dev site root tbf rate 450kbit burst 6000 latency 200ms');
    await expectPlayback(176);
    runShell('tc qdisc delete dev site root');
  });

  await context.test('shows a screen in a slot that has carried a camera', async () => {
    await chromium.evaluate(
      (token) => fixture.join('teacher', token, { camera: fixture.createCamera(320, 180, 10), screen: fixture.createCamera(640, 360, 5) }),
      site.createToken({ meeting: 'screen', id: 'teacher', role: 'teacher' }),
    );
    await callFixture(firefox, 'join', 'viewer', site.createToken({ meeting: 'screen', id: 'viewer' }));
    for (const kind of ['camera', 'screen']) {
      await callFixture(firefox, 'watch', 'viewer', ['teacher', 0, kind]);
      await waitUntil(`the viewer has the ${kind}`, () =>
        firefox.evaluate((kind) => Boolean(fixture.sessions.viewer.getVideoTrack(fixture.findSourceID('viewer', 'teacher', kind))), kind));
    }
  });

  await context.test(`keeps ${TILE_COUNT} tiles playing through loss`, async () => {
    const ids = Array.from({ length: TILE_COUNT }, (_, index) => `student-${index}`);
    for (const id of ids) await publishCamera(chromium, 'gallery', id, 320, 180, 10, 10);
    await callFixture(firefox, 'join', 'viewer', site.createToken({ meeting: 'gallery', id: 'viewer' }), {}, Array(16).fill(0));
    await callFixture(firefox, 'watch', 'viewer', ...ids.map((id) => [id, 0]));
    const startCountingTiles = async () => {
      const initial = new Map((await listVideos(firefox, 'viewer')).map(({ ssrc, framesDecoded }) => [ssrc, framesDecoded]));
      const isPlaying = ({ ssrc, framesDecoded }) => framesDecoded > (initial.get(ssrc) ?? 0) + 10;
      return async () => (await listVideos(firefox, 'viewer')).filter(isPlaying).length;
    };
    const countStartedTiles = await startCountingTiles();
    await waitUntil('every tile plays', async () => (await countStartedTiles()) === TILE_COUNT);
    addLoss('sport 10000-10010', 2);
    for (let elapsedMs = 0; elapsedMs < 15_000; elapsedMs += 3000) {
      const countPlayingTiles = await startCountingTiles();
      await sleep(3000);
      assert.equal(await countPlayingTiles(), TILE_COUNT);
    }
    const repairedCount = (await listVideos(firefox, 'viewer')).filter(({ nackCount }) => nackCount > 0).length;
    assert.ok(repairedCount > TILE_COUNT / 2, `repairedCount is ${repairedCount}`);
  });
});
