import assert from 'node:assert/strict';
import { test } from 'node:test';
import { describeEmptyInterval } from '../player/empty_intervals.js';
import { joinMeeting, launchChromium, openPage, waitForText } from './support/browser.js';
import { startCluster } from './support/cluster.js';

test('pages state what is recorded, and send nothing into a recording that they had not announced', async (context) => {
  const [cluster, browser] = await Promise.all([startCluster(context), launchChromium(context, [], 5)]);
  const teacher = await joinMeeting(browser, cluster.createLink({ id: 'teacher', role: 'teacher' }));
  await teacher.waitForFunction(() => globalThis.session?.state === 'joined');
  const moderate = (action, parameters) => teacher.evaluate((action, parameters) => session.moderate(action, parameters), action, parameters);
  const startRecording = async () => {
    await moderate('start_recording', { scope: 'everyone' });
    await waitForText(teacher, '#recording', 'Recording everyone');
  };
  await startRecording();

  await context.test('a student who has read the notice joins with both devices', async () => {
    const student = await joinMeeting(browser, cluster.createLink({ id: 'informed' }));
    await student.waitForFunction(() => globalThis.session?.self?.camera && session.self.microphone);
    await student.reload();
    await waitForText(student, '#recording', 'Recording everyone');
    await student.waitForSelector('#camera[aria-pressed="true"][aria-busy="false"]');
    await student.close();
  });

  await context.test('a student who has read of a pause joins the resumed recording without devices', async () => {
    await moderate('pause_recording');
    const student = await openPage(browser, cluster.createLink({ id: 'student' }));
    await waitForText(student, '#recording-notice', 'The recording is paused.');
    await student.waitForSelector('#preview-camera[aria-pressed="true"][aria-busy="false"]');
    // No later answer reaches the page before its join.
    await student.evaluate(() => (globalThis.fetch = () => new Promise(() => {})));
    await startRecording();
    await student.click('#join');
    await waitForText(student, '#notice', 'This lesson is recorded, so');
    await student.waitForFunction(() => session.self && !session.self.camera && !session.self.microphone);

    await moderate('open_rooms', { rooms: { count: 1, groups: [['student']] } });
    await waitForText(student, '#recording', 'Breakout rooms are not recorded.');
    await student.close();
  });

  await context.test('a step of the local clock does not change the time of a caption', async () => {
    const startUnixMs = await teacher.evaluate(async () => {
      const caption = new Promise((resolve) => session.addEventListener('caption', resolve));
      const { now } = Date;
      Date.now = () => now() - 3_600_000;
      await session.sendCaption('after the step', { startUnixMs: Date.now() });
      Date.now = now;
      return (await caption).detail.start_unix_ms;
    });
    assert.ok(Date.now() - startUnixMs < 1_800_000);
  });

  await context.test('the indicator does not depend on the configuration of the owner gateway', async () => {
    const isShown = await teacher.evaluate(async () => {
      session.canRecord = false;
      session.dispatchEvent(new Event('change'));
      await new Promise((resolve) => setTimeout(resolve));
      return document.querySelector('#stop-recording').checkVisibility();
    });
    assert.ok(isShown);
  });

  await context.test('the lobby shows a pause', async () => {
    await moderate('enable_lobby');
    const student = await joinMeeting(browser, cluster.createLink({ id: 'waiting' }));
    await waitForText(student, '#recording', 'This lesson is recorded');
    await moderate('pause_recording');
    await waitForText(student, '#recording', 'The recording is paused.');
    await student.close();
  });

  await context.test('a failed check reads as "may be recorded"', async () => {
    const failCheck = () => {
      const { fetch } = globalThis;
      globalThis.fetch = (url, options) => (url === '/check-token' ? Promise.reject(new TypeError('offline')) : fetch(url, options));
    };
    const student = await openPage(browser, cluster.createLink({ id: 'offline' }), (page) => page.evaluateOnNewDocument(failCheck));
    await waitForText(student, '#recording-notice', 'This lesson may be recorded');
  });
});

test('the player explains a long interval without any source', () => {
  const tracks = [{ spans: [{ start_ms: 0, end_ms: 3000 }, { start_ms: 9000, end_ms: 12_000 }] }, { spans: [{ start_ms: 60_000, end_ms: 70_000 }] }, {}];
  assert.deepEqual([1000, 5000, 30_000, 65_000].map((timeMs) => describeEmptyInterval(tracks, timeMs) !== ''), [false, false, true, false]);
});
