import assert from 'node:assert/strict';
import { test } from 'node:test';
import { getForwarderCandidate, getLocalCandidate, launchChromium, launchFirefox, waitUntil } from '../support/browser.js';
import { callFixture, openClientPage } from '../support/client_page.js';
import { imitateChromebook, imitateSafari } from '../support/imitations.js';
import { getConnectionCount, recordConnections, waitForOtherForwarder } from '../support/rehoming.js';
import { createHomeNetwork, createTLSOnlyNetwork, deploySite } from '../support/site.js';

const FRAME_RATE = 10;
// Firefox's base layer has 176 lines.
const LAYER_HEIGHTS = [[176, 180], [360], [720]];

// Each member has one video slot.
async function waitForLayer({ id, page }, publisherID, layer) {
  await callFixture(page, 'watch', id, [publisherID, layer]);
  let [first, video] = [];
  await waitUntil(`${id} decodes layer ${layer} of ${publisherID}`, async () => {
    const hasTrack = await page.evaluate((...ids) => Boolean(session.getVideoTrack(fixture.findSourceID(...ids))), id, publisherID);
    [video] = await callFixture(page, 'listStatistics', id, 'inbound-rtp', 'video');
    first = hasTrack && LAYER_HEIGHTS[layer].includes(video?.frameHeight) ? (first ?? video) : undefined;
    return first && video.framesDecoded - video.keyFramesDecoded >= first.framesDecoded - first.keyFramesDecoded + FRAME_RATE / 2;
  }).catch((error) => assert.fail(`${error.message}; the last statistics were ${JSON.stringify(video)}`));
}

async function waitForSpeakers({ id, page }, speakerCount) {
  const listSlots = () => callFixture(page, 'listStatistics', id, 'inbound-rtp', 'audio');
  const initialEnergies = new Map((await listSlots()).map((slot) => [slot.id, slot.totalAudioEnergy]));
  await waitUntil(`${id} hears ${speakerCount} members`, async () =>
    (await listSlots()).filter((slot) => slot.totalAudioEnergy > (initialEnergies.get(slot.id) ?? 0) + 0.001).length === speakerCount);
}

test('a class of different devices sees and hears each other at every layer, through a crash and a drain', async (context) => {
  const homePrefix = await createHomeNetwork(context);
  const site = await deploySite(context, { turnCount: 2 });
  const chromium = await launchChromium(context, homePrefix);
  const members = [
    { id: 'chromium', browser: chromium, scalabilityMode: 'L3T1' },
    { id: 'firefox', browser: await launchFirefox(context) },
    { id: 'safari', browser: chromium, imitation: imitateSafari, scalabilityMode: 'L3T3_KEY' },
    // Its firewall passes only TLS to port 443. A fifth member would exceed the three audio slots.
    { id: 'chromebook', browser: await launchChromium(context, await createTLSOnlyNetwork(context)), imitation: imitateChromebook, scalabilityMode: 'L3T1_KEY', isRelayed: true },
  ];
  for (const member of members) {
    member.page = await openClientPage(member.browser, site, (page) => Promise.all([recordConnections(page), member.imitation && page.evaluateOnNewDocument(member.imitation)]));
    await member.page.evaluate(async (id, token, frameRate) => {
      await fixture.listen(id, token, { camera: fixture.createCamera(1280, 720, frameRate), microphone: await fixture.createAudibleMicrophone() });
      globalThis.session = fixture.sessions[id];
    }, member.id, site.createToken({ id: member.id }), FRAME_RATE);
  }
  const waitForAllMedia = async (phase) => {
    await Promise.all(members.map((member) => waitForSpeakers(member, members.length - 1)));
    for (const layer of [0, 1, 2]) {
      const startTime = performance.now();
      // The members change together, so that each camera always has a viewer.
      for (let offset = 1; offset < members.length; offset++) {
        await Promise.all(members.map((member, index) => waitForLayer(member, members[(index + offset) % members.length].id, layer)));
      }
      context.diagnostic(`${phase}: layer ${layer} took ${Math.round(performance.now() - startTime)} ms`);
    }
    for (const { id, page, scalabilityMode, isRelayed = false } of members) {
      const hasMode = async () => (await callFixture(page, 'listStatistics', id, 'outbound-rtp', 'video')).some((video) => video.scalabilityMode === scalabilityMode);
      if (scalabilityMode) await waitUntil(`${id} sends ${scalabilityMode}`, hasMode);
      await waitUntil(`${id} is relayed: ${isRelayed}`, async () => ((await getLocalCandidate(page))?.relayProtocol === 'tls') === isRelayed);
      assert.equal(await getConnectionCount(page), 1, `${id} has kept its connection`);
    }
  };
  const stopForwarder = async (signal) => {
    const { address } = await getForwarderCandidate(members[0].page);
    site.killForwarder(address, signal);
    await Promise.all(members.map(({ page }) => waitForOtherForwarder(page, address)));
    return address;
  };

  await waitForAllMedia('start');
  const crashedAddress = await stopForwarder('SIGKILL');
  await site.restartForwarder(crashedAddress);
  await waitForAllMedia('crash');
  await stopForwarder('SIGTERM');
  await waitForAllMedia('drain');
});
