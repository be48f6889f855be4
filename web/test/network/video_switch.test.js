import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { launchChromium, waitUntil } from '../support/browser.js';
import { callFixture, openClientPage, waitForSessions } from '../support/client_page.js';
import { createHomeNetwork, deploySite } from '../support/site.js';

// More rounds give more samples of the printed times.
const ROUND_COUNT = Number(process.env.GALEMEET_TEST_ROUNDS ?? 1);

// Runs in the page.
function setSpeaker(speakerID) {
  for (const id of ['teacher', 'student']) fixture.sessions[id].tracks.microphone.voice.value = id === speakerID ? 0.15 : 0;
  fixture.speechStartTime = performance.now();
}

// Runs in the page. Sets fixture.switchDelayMs at the viewer's first picture of 720p. Polled statistics would be up to 100 ms late.
function startSwitchMeasurement() {
  const { readable } = new MediaStreamTrackProcessor({ track: fixture.sessions.viewer.getVideoTrack(fixture.findSourceID('viewer', 'student')) });
  fixture.switchDelayMs = undefined;
  (async () => {
    for await (const frame of readable) {
      const { displayHeight } = frame;
      frame.close();
      if (displayHeight !== 720) continue;
      fixture.switchDelayMs = Math.round(performance.now() - fixture.speechStartTime);
      break;
    }
  })();
}

test('changes of source and layer', async (context) => {
  const homePrefix = await createHomeNetwork(context);
  const site = await deploySite(context);
  const browser = await launchChromium(context, homePrefix);
  const openMeeting = async (context, meeting, cameras, viewerIDs, preparePage) => {
    const page = await openClientPage(browser, site, preparePage);
    context.after(() => page.close());
    for (const [id, size] of Object.entries(cameras)) {
      await page.evaluate((id, token, size) => fixture.join(id, token, { camera: fixture.createCamera(...size) }), id, site.createToken({ meeting, id }), size);
    }
    for (const id of viewerIDs) await callFixture(page, 'join', id, site.createToken({ meeting, id }));
    const readVideo = async (id) => (await callFixture(page, 'listStatistics', id, 'inbound-rtp', 'video'))[0] ?? {};
    const waitForHeight = (id, height) => waitForSessions([page], `${id} decodes ${height}p`, async () => (await readVideo(id)).frameHeight === height);
    return { page, readVideo, waitForHeight };
  };

  await context.test('a slot that starts from an old keyframe shows current pictures', async (context) => {
    const camera = [320, 180, 30, 5];
    const { page, waitForHeight } = await openMeeting(context, 'replay', { first: camera, second: camera }, ['viewer', 'other']);
    await callFixture(page, 'watch', 'viewer', ['first', 0]);
    await waitForHeight('viewer', 180);
    await page.evaluate(() => (globalThis.video = fixture.playTrack(fixture.receivers.findLast((receiver) => receiver.track.kind === 'video' && receiver.getContributingSources().length).track)));
    const measureAgeMs = () => page.evaluate(async () => {
      const agesMs = [];
      for (; agesMs.length < 15; await fixture.sleep(50)) agesMs.push(fixture.measurePictureAgeMs(globalThis.video));
      return agesMs.sort((a, b) => a - b)[7];
    });
    await sleep(2000);
    const steadyAgeMs = await measureAgeMs();
    for (const id of Array(ROUND_COUNT).fill(['second', 'first']).flat()) {
      // The other viewer causes the keyframe.
      await callFixture(page, 'watch', 'other', [id, 0]);
      await sleep(900);
      await callFixture(page, 'watch', 'viewer', [id, 0]);
      await sleep(300);
      const ageMs = await measureAgeMs();
      context.diagnostic(`pictures are ${ageMs} ms old, against ${steadyAgeMs} ms before`);
      assert.ok(ageMs < steadyAgeMs + 100, `ageMs is ${ageMs}`);
    }
  });

  for (const [width, height, expectedHeights] of [[640, 360, [180, 360, 360]], [640, 480, [180, 360, 360]], [1920, 1080, [180, 360, 720]]]) {
    await context.test(`a camera of ${width}x${height} has the layers ${expectedHeights}`, async (context) => {
      const { page, waitForHeight } = await openMeeting(context, `camera-${height}`, { camera: [width, height, 10] }, ['main', 'thumbnail']);
      await callFixture(page, 'watch', 'thumbnail', ['camera', 0]);
      for (const layer of [2, 1, 0]) {
        await callFixture(page, 'watch', 'main', ['camera', layer]);
        // The sender's encoding follows the demand.
        await waitUntil('the sender drops its upper layers', async () => (await callFixture(page, 'listStatistics', 'camera', 'outbound-rtp', 'video')).some((entry) => entry.frameHeight === expectedHeights[layer]));
        await waitForHeight('main', expectedHeights[layer]);
        await waitForHeight('thumbnail', expectedHeights[0]);
      }
    });
  }

  await context.test('a member who starts to speak goes from a thumbnail to 720p', async (context) => {
    const { page, waitForHeight } = await openMeeting(context, 'speaker', {}, ['viewer']);
    await page.evaluate(async (tokens) => {
      await fixture.join('teacher', tokens[0], { microphone: await fixture.createMicrophone(0.15) });
      await fixture.join('student', tokens[1], { microphone: await fixture.createMicrophone(0), camera: fixture.createCamera(1280, 720, 30, 5) });
      const { viewer, student } = fixture.sessions;
      const followSpeaker = () => fixture.watch('viewer', ['student', viewer.speaker.current === student.self.index ? 2 : 0]);
      viewer.addEventListener('change', followSpeaker);
      await followSpeaker();
    }, ['teacher', 'student'].map((id) => site.createToken({ meeting: 'speaker', id })));
    const delaysMs = [];
    for (let round = 0; round < 3 * ROUND_COUNT; round++) {
      await page.evaluate(setSpeaker, 'teacher');
      await waitUntil('the sender drops its upper layers', async () => (await callFixture(page, 'listStatistics', 'student', 'outbound-rtp', 'video')).some((entry) => entry.frameHeight === 180));
      await sleep(3000);
      await waitForHeight('viewer', 180);
      await page.evaluate(startSwitchMeasurement);
      await page.evaluate(setSpeaker, 'student');
      delaysMs.push(await waitForSessions([page], 'viewer gets a picture of 720p', () => page.evaluate(() => fixture.switchDelayMs)));
      await waitForHeight('viewer', 720);
    }
    context.diagnostic(`720p after ${delaysMs.join(', ')} ms`);
    // A stall of the machine can delay a single round.
    const medianMs = delaysMs.toSorted((a, b) => a - b)[delaysMs.length >> 1];
    assert.ok(medianMs < 1000, `delaysMs is ${delaysMs}; the last state was ${JSON.stringify(await callFixture(page, 'describeVideo'))}`);
  });

  await context.test('every layer of L3T1_KEY decodes', async (context) => {
    const useKeyMode = (page) => page.evaluateOnNewDocument(() => {
      const { setParameters } = RTCRtpSender.prototype;
      RTCRtpSender.prototype.setParameters = function (parameters) {
        for (const encoding of parameters.encodings) encoding.scalabilityMode &&= encoding.scalabilityMode.replace(/^(L[23]T1)$/, '$1_KEY');
        return setParameters.call(this, parameters);
      };
    });
    const { page, readVideo, waitForHeight } = await openMeeting(context, 'key', { camera: [1280, 720, 15] }, ['main', 'viewer'], useKeyMode);
    await callFixture(page, 'watch', 'main', ['camera', 2]);
    await waitUntil('the sender uses L3T1_KEY', async () => (await callFixture(page, 'listStatistics', 'camera', 'outbound-rtp', 'video')).some((entry) => entry.scalabilityMode === 'L3T1_KEY'));
    for (const layer of [2, 0, 1, 2]) {
      await callFixture(page, 'watch', 'viewer', ['camera', layer]);
      await waitForHeight('viewer', 180 << layer);
      const initial = await readVideo('viewer');
      await waitUntil('20 more frames are decoded', async () => (await readVideo('viewer')).framesDecoded > initial.framesDecoded + 20);
      await waitForHeight('viewer', 180 << layer);
      assert.equal((await readVideo('viewer')).pliCount, initial.pliCount);
    }
  });
});
