import assert from 'node:assert/strict';
import { test } from 'node:test';
import { getStatistics, joinMeeting, launchChromium, pressButton, waitForVideo, waitUntil } from './support/browser.js';
import { startCluster } from './support/cluster.js';
import { recordConnections } from './support/rehoming.js';

const [MICROPHONE_HZ, SCREEN_HZ] = [750, 1500];

// Runs in a page. The microphone and a screen of 2560x720 pixels each have a tone.
function installTones(microphoneHz, screenHz) {
  const createTone = (frequency) => {
    const context = new AudioContext();
    const [oscillator, destination] = [new OscillatorNode(context, { frequency }), context.createMediaStreamDestination()];
    oscillator.connect(new GainNode(context, { gain: 0.2 })).connect(destination);
    oscillator.start();
    document.addEventListener('click', () => context.resume());
    return destination.stream;
  };
  const getUserMedia = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
  navigator.mediaDevices.getUserMedia = async ({ audio }) => (audio ? createTone(microphoneHz) : getUserMedia({ video: { width: 320, height: 180 } }));
  navigator.mediaDevices.getDisplayMedia = async ({ audio }) => {
    const canvas = Object.assign(document.createElement('canvas'), { width: 2560, height: 720 });
    setInterval(() => canvas.getContext('2d').fillRect(0, 0, 10, 10), 200);
    return new MediaStream([...canvas.captureStream().getTracks(), ...(audio ? createTone(screenHz).getTracks() : [])]);
  };
}

async function waitForTones(page, expectedFrequencies) {
  await page.waitForFunction((frequencies, expected) => {
    if (!globalThis.analyser) {
      const context = new AudioContext({ sampleRate: 48_000 });
      globalThis.analyser = new AnalyserNode(context, { smoothingTimeConstant: 0 });
      for (const { srcObject } of document.querySelectorAll('audio')) context.createMediaStreamSource(srcObject).connect(globalThis.analyser);
    }
    const spectrum = new Float32Array(globalThis.analyser.frequencyBinCount);
    globalThis.analyser.getFloatFrequencyData(spectrum);
    return String(frequencies.filter((frequency) => spectrum[(frequency * spectrum.length) / 24_000] > -50)) === String(expected);
  }, { polling: 50 }, [MICROPHONE_HZ, SCREEN_HZ], expectedFrequencies);
}

test('a shared screen has its sound, its width and a mode for video', async (context) => {
  const cluster = await startCluster(context);
  const browser = await launchChromium(context, [], 5);
  const teacher = await joinMeeting(browser, cluster.createLink({ id: 'teacher', role: 'teacher' }));
  const student = await joinMeeting(browser, cluster.createLink({ id: 'student' }), (page) => Promise.all([page.evaluateOnNewDocument(installTones, MICROPHONE_HZ, SCREEN_HZ), recordConnections(page)]));
  await waitForVideo(teacher, 'student');
  await pressButton(student, '#screen');
  await waitForTones(teacher, [MICROPHONE_HZ, SCREEN_HZ]);
  const waitForWidth = (isExpected) => waitUntil(`the screen's width satisfies ${isExpected}`, async () =>
    isExpected((await getStatistics(student, 'outbound-rtp')).find(({ mid }) => mid === '2')?.frameWidth));
  await waitForWidth((width) => width === 2560);

  await student.select('#screen-choice', 'motion');
  await waitForWidth((width) => width <= 1920);
  await student.waitForFunction(() => [...globalThis.answeredConnections][0].getSenders()[2].getParameters().encodings[0].maxFramerate === 30);
  await pressButton(student, '#microphone');
  await waitForTones(teacher, [SCREEN_HZ]);

  await teacher.evaluate(() => session.moderate('mute', { participantID: 'student' }));
  await waitForTones(teacher, []);
  await teacher.evaluate(() => session.moderate('reset_permission', { participantID: 'student' }));
  await teacher.evaluate(() => session.moderate('allow_to_speak', { participantID: 'student' }));
  await pressButton(student, '#microphone');
  await waitForTones(teacher, [MICROPHONE_HZ]);
  assert.ok(await student.evaluate(() => !session.self.screen));
});
