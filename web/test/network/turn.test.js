import assert from 'node:assert/strict';
import { test } from 'node:test';
import { getForwarderCandidate, getLocalCandidate, joinMeeting, launchChromium, launchFirefox, waitForVideo, waitUntil } from '../support/browser.js';
import { recordFrames, summarizeFrames, waitForOtherForwarder } from '../support/rehoming.js';
import { createHomeNetwork, createTLSOnlyNetwork, deploySite, TURN_ADDRESSES } from '../support/site.js';

const FRAME_RATE = 15;

// The diagnostics are the figures of journal/turn.md, with GALEMEET_NODE_LEASE=500ms.
test('viewers behind a firewall that passes only TLS survive the loss of a forwarder and of each TURN server', async (context) => {
  const homePrefix = await createHomeNetwork(context);
  const schoolPrefix = await createTLSOnlyNetwork(context);
  const site = await deploySite(context, { turnCount: 2, nodeLease: process.env.GALEMEET_NODE_LEASE });
  const teacher = await joinMeeting(await launchChromium(context, homePrefix, FRAME_RATE), site.createLink({ id: 'teacher', role: 'teacher' }));
  await waitUntil('the teacher has a direct path', async () => (await getLocalCandidate(teacher))?.candidateType.match(/host|prflx/));
  const browsers = { chromium: await launchChromium(context, schoolPrefix, FRAME_RATE), firefox: await launchFirefox(context, schoolPrefix) };
  const viewers = [];
  for (const [id, browser] of Object.entries(browsers)) {
    const page = await joinMeeting(browser, site.createLink({ id, role: 'viewer' }));
    const startTime = performance.now();
    await waitUntil(`${id} is connected`, () => page.evaluate(() => globalThis.session?.isMediaConnected));
    await waitUntil(`${id} is relayed`, async () => TURN_ADDRESSES.includes((await getLocalCandidate(page))?.address));
    context.diagnostic(`${id}: relayed after ${Math.round(performance.now() - startTime)} ms`);
    await waitForVideo(page, 'teacher');
    viewers.push({ id, page });
  }
  const surviveFault = async (name, injectFault, waitForRecovery = () => {}) => {
    await Promise.all(viewers.map(({ page }) => recordFrames(page, 'teacher')));
    injectFault();
    await Promise.all(viewers.map(async ({ id, page }) => {
      await waitForRecovery(page);
      await waitForVideo(page, 'teacher');
      context.diagnostic(`${id}, ${name}: longest gap ${(await summarizeFrames(page, 2000)).longestGapMs} ms`);
    }));
  };
  const crashForwarder = async (name, injectFurtherFault) => {
    const { address } = await getForwarderCandidate(teacher);
    await surviveFault(name, () => [site.killForwarder(address), injectFurtherFault?.()], (page) => waitForOtherForwarder(page, address));
    return address;
  };

  await site.restartForwarder(await crashForwarder('forwarder crash'));
  // A paused server stands for a lost machine, which closes no connection. Each fault leaves all viewers on the other server.
  for (const address of TURN_ADDRESSES) {
    await surviveFault(`pause of ${address}`, () => site.killTURNServer(address, 'SIGSTOP'));
    site.killTURNServer(address, 'SIGCONT');
  }
  await crashForwarder('loss of a forwarder and a TURN server', () => site.killTURNServer(TURN_ADDRESSES[0], 'SIGSTOP'));
  site.killTURNServer(TURN_ADDRESSES[0], 'SIGCONT');
  await surviveFault(`crash of ${TURN_ADDRESSES[1]}`, () => site.killTURNServer(TURN_ADDRESSES[1], 'SIGKILL'));
  assert.equal((await getLocalCandidate(teacher)).relayProtocol, undefined);
});
