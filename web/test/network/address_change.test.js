import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { joinMeeting, launchChromium, launchFirefox, waitForAudio, waitForText, waitForVideo } from '../support/browser.js';
import { LimitedLink } from '../support/limited_link.js';
import { recordConnections, recordFrames, summarizeFrames } from '../support/rehoming.js';
import { CONTROLLER_ADDRESS, createHomeNetwork, deploySite, FORWARDER_ADDRESSES, runShell } from '../support/site.js';

const MAX_GAP_MS = 1500;
const ROUND_COUNT = Number(process.env.GALEMEET_TEST_ROUNDS ?? 1);

// Resolves once the tracks that the page plays carry sound.
function waitForSound(page, id) {
  // Without an output device, Firefox runs no AudioContext.
  if (id === 'firefox') return waitForAudio(page);
  return page.evaluate(async () => {
    const context = new AudioContext();
    const [analyser, samples] = [context.createAnalyser(), new Float32Array(2048)];
    for (const track of session.audioStream.getTracks()) context.createMediaStreamSource(new MediaStream([track])).connect(analyser);
    for (const deadlineMs = performance.now() + 3000; samples.every((sample) => Math.abs(sample) < 0.01); analyser.getFloatTimeDomainData(samples)) {
      if (performance.now() > deadlineMs) throw new Error('audioStream is silent');
      await new Promise((resolve) => setTimeout(resolve, 20));
    }
    await context.close();
  });
}

test('video continues within 1.5 s of a change of network', async (context) => {
  const homePrefix = await createHomeNetwork(context);
  const site = await deploySite(context);
  let localHost = 100;
  const replaceLocalAddress = () =>
    runShell(`ip address del 192.0.2.${localHost}/24 dev home; ip address add 192.0.2.${++localHost}/24 dev home; ip route add default dev home`, homePrefix);

  const teacher = await joinMeeting(await launchChromium(context, [], 15), site.createLink({ id: 'teacher', role: 'teacher' }));
  // A page with the permission for a camera binds its sockets to the local addresses. Any other uses the wildcard address.
  const students = {
    chromium: await joinMeeting(await launchChromium(context, homePrefix, 15), site.createLink({ id: 'chromium' })),
    firefox: await joinMeeting(await launchFirefox(context, homePrefix), site.createLink({ id: 'firefox' })),
  };
  let chatCount = 0;
  const checkChange = async (subtest, changeAddress) => {
    await Promise.all(Object.entries(students).flatMap(([id, page]) => [waitForVideo(page, 'teacher'), waitForVideo(teacher, id)]));
    // The first sender reports have arrived by then, and the previous change is over.
    await sleep(3000 + 250 * Math.random());
    await Promise.all(Object.values(students).map((page) => recordFrames(page, 'teacher')));
    await sleep(300);
    changeAddress();
    const [startMs, text] = [performance.now(), `message ${++chatCount}`];
    await teacher.evaluate((text) => session.sendChat(text), text);
    const results = await Promise.all(Object.entries(students).map(async ([id, page]) => {
      const chatMs = await waitForText(page, '#chat-log', text).then(() => Math.round(performance.now() - startMs));
      await waitForVideo(page, 'teacher');
      await waitForSound(page, id);
      // Chromium's hidden frame has handed the media back to the page by then.
      await page.waitForFunction(() => !document.querySelector('iframe'));
      const { longestGapMs } = await summarizeFrames(page, 1000);
      await Promise.all([waitForSound(page, id), waitForVideo(teacher, id)]);
      subtest.diagnostic(`${id}: longest gap ${longestGapMs} ms, chat after ${chatMs} ms`);
      return longestGapMs;
    }));
    assert.ok(Math.max(...results) <= MAX_GAP_MS, `the longest gaps are ${results} ms`);
  };

  for (let round = 0; round < ROUND_COUNT; round++) await context.test('the local address changes', (subtest) => checkChange(subtest, replaceLocalAddress));

  await context.test("a page follows a change of its NAT's address at once, and replaces its WebSocket", async (subtest) => {
    await Promise.all(Object.values(students).map((page) => page.evaluate(() => session.leave())));
    const link = new LimitedLink(subtest, { address: CONTROLLER_ADDRESS, roundTripMs: 40 });
    const pages = await Promise.all(Object.entries(students).map(async ([id, page]) => {
      const preparePage = (page) => Promise.all([link.attach(page), recordConnections(page)]);
      return [id, await joinMeeting(page.browser(), site.createLink({ id, role: 'viewer' }), preparePage)];
    }));
    for (let round = 0; round < ROUND_COUNT; round++) {
      for (const [, page] of pages) {
        await waitForVideo(page, 'teacher');
        await recordFrames(page, 'teacher');
        await page.evaluate(() => (globalThis.staleWebSocket = globalThis.lastWebSocket, null));
      }
      await sleep(1000);
      await link.changeAddress(FORWARDER_ADDRESSES[round % 2]);
      for (const [id, page] of pages) {
        await page.waitForFunction(() => globalThis.lastWebSocket !== globalThis.staleWebSocket && session.state === 'joined');
        const { longestGapMs } = await summarizeFrames(page, 1500);
        subtest.diagnostic(`${id}: longest gap ${longestGapMs} ms`);
        assert.ok(longestGapMs <= MAX_GAP_MS, `the longest gap of ${id} is ${longestGapMs} ms`);
      }
    }
  });
});
