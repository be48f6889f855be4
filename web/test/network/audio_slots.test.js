import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { launchChromium } from '../support/browser.js';
import { callFixture, openClientPage, startCounting } from '../support/client_page.js';
import { createHomeNetwork, deploySite } from '../support/site.js';

const SPEECH_AMPLITUDE = 0.15;

test('audio slots', { concurrency: true }, async (context) => {
  const homePrefix = await createHomeNetwork(context);
  const site = await deploySite(context);
  const browser = await launchChromium(context, homePrefix);
  const openMeeting = async (meeting) => {
    const page = await openClientPage(browser, site);
    await callFixture(page, 'listen', 'listener', site.createToken({ meeting, id: 'listener' }));
    const addSpeaker = (id, role, amplitude, pitchHz) =>
      page.evaluate(async (id, token, ...voice) => fixture.join(id, token, { microphone: await fixture.createMicrophone(...voice) }), id, site.createToken({ meeting, id, role }), amplitude, pitchHz);
    return { page, addSpeaker };
  };

  await Promise.all([
    context.test('five short mutes add no delay', async (context) => {
      const { page, addSpeaker } = await openMeeting('mute');
      await addSpeaker('speaker', 'student', SPEECH_AMPLITUDE, 140);
      await sleep(2000);
      await page.evaluate(async () => {
        const { speaker } = fixture.sessions;
        for (const track of Array(5).fill([null, speaker.tracks.microphone]).flat()) await Promise.all([speaker.publish('microphone', track), fixture.sleep(400)]);
      });
      const getGrowth = await startCounting(page, 'listener', 'inbound-rtp', 'audio');
      await sleep(3000);
      const growth = await getGrowth();
      const delayMs = (1000 * growth.jitterBufferDelay) / growth.jitterBufferEmittedCount;
      context.diagnostic(`jitter buffer ${Math.round(delayMs)} ms`);
      assert.ok(delayMs < 200, `delayMs is ${delayMs}`);
    }),

    context.test('a teacher and the loudest student are heard among five speakers', async () => {
      const { page, addSpeaker } = await openMeeting('teacher');
      for (const index of [1, 2, 3]) await addSpeaker(`student-${index}`, 'student', SPEECH_AMPLITUDE, 180 + 20 * index);
      await addSpeaker('loudest', 'student', 2 * SPEECH_AMPLITUDE, 160);
      await addSpeaker('teacher', 'teacher', SPEECH_AMPLITUDE / 2, 120);
      await sleep(2000);
      const unheardIDs = await page.evaluate(async () => {
        // The listener's receivers were created first: three senders, then the audio slots.
        const slots = fixture.receivers.slice(3, 6);
        const unheardIDs = [];
        for (let index = 0; index < 50; index++) {
          const sourceIDs = slots.map((receiver) => receiver.getContributingSources()[0]?.source);
          unheardIDs.push(...['teacher', 'loudest'].filter((id) => !sourceIDs.includes(fixture.findSourceID('listener', id, 'microphone'))));
          await fixture.sleep(100);
        }
        return unheardIDs;
      });
      assert.equal(unheardIDs.join(), '');
    }),

    context.test('silent microphones use DTX and are not forwarded until they have speech', async (context) => {
      const { page, addSpeaker } = await openMeeting('silence');
      for (const id of ['first', 'second']) await addSpeaker(id, 'student', SPEECH_AMPLITUDE, 140);
      const setAmplitude = (id, amplitude) => page.evaluate((id, amplitude) => (fixture.sessions[id].tracks.microphone.voice.value = amplitude), id, amplitude);
      await sleep(1000);
      for (const id of ['first', 'second']) await setAmplitude(id, 0);
      await sleep(3000);
      const [getSent, getReceived] = [await startCounting(page, 'first', 'outbound-rtp', 'audio'), await startCounting(page, 'listener', 'inbound-rtp', 'audio')];
      await sleep(4000);
      const { packetsSent } = await getSent();
      context.diagnostic(`${packetsSent / 4} packets/s from a silent microphone`);
      assert.ok(packetsSent < 4 * 10, `packetsSent is ${packetsSent}`);
      assert.equal((await getReceived()).packetsReceived, 0);
      await setAmplitude('first', SPEECH_AMPLITUDE);
      await sleep(2000);
      assert.ok((await getReceived()).totalAudioEnergy > 0);
    }),
  ]);
});
