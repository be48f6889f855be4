import assert from 'node:assert/strict';
import { test } from 'node:test';
import { isNearerLessonAdded } from '../page/timetable.js';
import { joinMeeting, launchChromium, pressButton, waitForText } from './support/browser.js';
import { startCluster } from './support/cluster.js';

// Runs in a page, where each change of the lesson starts with a check of the token.
function countTokenChecks() {
  const originalFetch = fetch;
  globalThis.tokenCheckCount = 0;
  globalThis.fetch = (url, options) => {
    if (url === '/check-token') globalThis.tokenCheckCount++;
    return originalFetch(url, options);
  };
}

test('only a newly scheduled open lesson counts as added', () => {
  const lesson = { id: 3, start_unix_ms: 3 };
  const after = { lesson, previous: { id: 2 }, previous_is_open: true };
  assert.ok(isNearerLessonAdded({ lesson }, after));
  assert.ok(isNearerLessonAdded({ lesson, previous: { id: 1 } }, after));
  assert.ok(!isNearerLessonAdded({}, after), 'the teacher has requested the later lesson');
  assert.ok(!isNearerLessonAdded({ ...after, previous: { id: 1 } }, after), 'the own lesson was not open');
  assert.ok(!isNearerLessonAdded({ lesson, previous: { id: 2 } }, after), 'the previous lesson was extended');
  assert.ok(!isNearerLessonAdded({ lesson: { id: 3, start_unix_ms: 1 } }, after), 'the own lesson was postponed');
});

test('a teacher who is alone in a later lesson follows an added one, and a class gets an offer', async (context) => {
  const cluster = await startCluster(context);
  const browser = await launchChromium(context);
  const headers = { authorization: `Bearer ${cluster.runCommand('token', '--api', 'portal', '--scope', 'meetings')}` };
  const addLesson = async (title, delayHours) => {
    const body = JSON.stringify({ start_time: new Date(Date.now() + delayHours * 3_600_000), declared_size: 5, zone: 'local', title });
    assert.equal((await fetch(`${cluster.gateway_urls[0]}/v1/schedules/biology`, { method: 'PUT', headers, body })).status, 200);
  };
  await addLesson('Genes', 24);
  const teacher = await joinMeeting(browser, cluster.createLink({ id: 'teacher', role: 'teacher' }));
  await waitForText(teacher, '#meeting-title', 'Genes');
  await Promise.all([teacher.waitForNavigation(), addLesson('Cells', 5)]);
  const student = await joinMeeting(browser, cluster.createLink({ id: 'student' }));
  for (const page of [teacher, student]) {
    await page.waitForFunction(() => globalThis.session?.members.length === 2 && session.timetable.lesson.title === 'Cells');
  }
  assert.deepEqual(await teacher.evaluate(() => [Boolean(session.self.camera), Boolean(session.self.microphone)]), [false, false]);

  await addLesson('Plants', 0);
  for (const page of [teacher, student]) {
    await waitForText(page, '#previous-lesson:not([hidden])', 'now join the previous lesson: Plants');
    assert.ok(await page.evaluate(() => !session.isLeaving && session.members.length === 2));
  }
});

test('a repeated import leaves a teacher who is alone in the selected lesson', async (context) => {
  const cluster = await startCluster(context);
  const browser = await launchChromium(context);
  const headers = { authorization: `Bearer ${cluster.runCommand('token', '--api', 'portal', '--scope', 'meetings')}` };
  const callAPI = async (method, path, body) => assert.ok((await fetch(`${cluster.gateway_urls[0]}/v1/${path}`, { method, headers, body: JSON.stringify(body) })).ok);
  const [current, next] = [['Cells', -30, 10], ['Genes', 12, 60]].map(([title, startMinutes, endMinutes]) => (
    { meeting_id: 'biology', title, start_time: new Date(Date.now() + startMinutes * 60_000), end_time: new Date(Date.now() + endMinutes * 60_000), declared_size: 5, zone: 'local' }));
  await callAPI('POST', 'schedules', { schedules: [current, next] });
  const teacher = await joinMeeting(browser, cluster.createLink({ id: 'teacher', role: 'teacher' }));
  await Promise.all([teacher.waitForNavigation(), pressButton(teacher, '#next-lesson button')]);
  await waitForText(teacher, '#previous-lesson:not([hidden])', 'Cells');
  await callAPI('DELETE', 'schedules/biology');
  await teacher.waitForSelector('#previous-lesson[hidden]');
  await callAPI('POST', 'schedules', { schedules: [current, next] });
  await waitForText(teacher, '#previous-lesson:not([hidden])', 'Cells');
  assert.ok(await teacher.evaluate(() => !session.isLeaving && session.timetable.lesson.title === 'Genes'));

  await context.test('also after a reload during the import', async () => {
    await callAPI('DELETE', 'schedules/biology');
    await teacher.waitForSelector('#previous-lesson[hidden]');
    await teacher.reload();
    await waitForText(teacher, '#meeting-title', 'Genes');
    await teacher.evaluate(countTokenChecks);
    await callAPI('POST', 'schedules', { schedules: [current, next] });
    await waitForText(teacher, '#previous-lesson:not([hidden])', 'Cells');
    assert.ok(await teacher.evaluate(() => globalThis.tokenCheckCount === 0 && !session.isLeaving && session.timetable.lesson.title === 'Genes'));
  });

  await context.test('and so does a click on a lesson that is deleted before the page leaves', async () => {
    await teacher.evaluate(() => (globalThis.fetch = () => new Promise((resolve) => (globalThis.finishTokenCheck = () => resolve(Response.json({}))))));
    await pressButton(teacher, '#previous-lesson button');
    await callAPI('DELETE', 'schedules/biology');
    await teacher.waitForSelector('#previous-lesson[hidden]');
    await teacher.evaluate(() => globalThis.finishTokenCheck());
    await waitForText(teacher, '#notice', 'no longer scheduled');
    assert.ok(await teacher.evaluate(() => !session.isLeaving && session.state === 'joined'));
    await callAPI('POST', 'schedules', { schedules: [current, next] });
    await waitForText(teacher, '#previous-lesson:not([hidden])', 'Cells');
  });

  await context.test('and so does a change of the lesson with an expired link', async () => {
    await teacher.evaluate(() => (globalThis.fetch = async () => Response.json({ error: { code: 'token_expired', message: 'token has expired' } })));
    await pressButton(teacher, '#previous-lesson button');
    await waitForText(teacher, '#notice', 'link has expired');
    assert.ok(await teacher.evaluate(() => session.state === 'joined' && session.timetable.lesson.title === 'Genes'));
  });
});
