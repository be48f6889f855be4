import assert from 'node:assert/strict';
import { availableParallelism } from 'node:os';
import { getForwarderCandidate, joinMeeting, pressButton, waitForAudio, waitForText, waitForVideo, waitUntil } from './browser.js';
import { waitForOtherForwarder } from './rehoming.js';

// Three cameras at 30 frames per second saturate a 2-core machine.
export const LESSON_FRAME_RATE = availableParallelism() > 2 ? 30 : 8;
const MARKUP_NAME = '=<img src=x onerror=alert(1)>';

async function moderateMember(teacher, memberID, action) {
  await pressButton(teacher, `#people-list [data-member-id="${memberID}"] .actions`);
  await pressButton(teacher, `dialog button[value="${action}"]`);
}

export async function runLesson(context, cluster, browser, expectedProtocol) {
  const createStudentLink = (id, name) => cluster.createLink({ id, name, extraFlags: ['--lobby'] });
  const first = await joinMeeting(browser, createStudentLink('first', MARKUP_NAME));
  let teacher, second;

  await context.test('students wait in the lobby until the teacher arrives, or admits them', async () => {
    await waitForText(first, '#status', 'lobby');
    teacher = await joinMeeting(browser, cluster.createLink({ id: 'teacher', role: 'teacher' }));
    await waitForVideo(first, 'teacher');
    await pressButton(teacher, '#people');
    await teacher.click('#teacher-controls summary');
    await pressButton(teacher, '#setting-lobby');
    await teacher.waitForFunction(() => session.settings.lobby);
    second = await joinMeeting(browser, createStudentLink('second', 'Second student'));
    await waitForText(second, '#status', 'lobby');
    await pressButton(teacher, '#lobby-list [data-member-id="second"] .admit');
    await waitForVideo(second, 'teacher');
    await waitForVideo(teacher, 'first');
    assert.equal((await getForwarderCandidate(first)).protocol, expectedProtocol);
  });

  await context.test('the teacher speaks and shares the screen', async () => {
    await waitForAudio(first);
    await pressButton(teacher, '#screen');
    await waitForVideo(first, 'teacher', { kind: 'screen' });
    await pressButton(teacher, '#screen');
    await first.waitForSelector('.tile[data-kind="screen"]', { hidden: true });
  });

  await context.test('names and chat stay text, and the chat can be turned off', async () => {
    await pressButton(first, '#chat');
    await first.type('#chat-text', '<b>question</b>\n');
    await waitForText(teacher, '#chat-log .text', '<b>question</b>');
    await waitForText(teacher, '#people-list [data-member-id="first"] .name', MARKUP_NAME);
    assert.equal(await teacher.$$eval('#meeting img, #chat-log b', (elements) => elements.length), 0);
    await pressButton(teacher, '#setting-chat_disabled');
    await first.waitForSelector('#chat-text:disabled');
    assert.equal(await first.evaluate(() => session.sendChat('again').catch((error) => error.code)), 'forbidden');
  });

  await context.test('after mute all, hands queue in order and one student may speak', async () => {
    await pressButton(teacher, '#setting-mute_all');
    await first.waitForSelector('#microphone[aria-pressed="false"]:disabled');
    await pressButton(second, '#hand');
    await second.waitForSelector('#hand[aria-pressed="true"]');
    await pressButton(first, '#hand');
    await waitForText(teacher, '#people-list [data-member-id="first"] .detail', 'Hand 2');
    await moderateMember(teacher, 'second', 'allow_to_speak');
    await pressButton(second, '#microphone');
    await teacher.waitForSelector('#people-list [data-member-id="second"] .mute-member', { visible: true });
    await waitForAudio(teacher);
  });

  await context.test('the lesson and its settings survive a killed forwarder', async () => {
    const { address } = await getForwarderCandidate(first);
    cluster.killForwarder(address);
    await waitForOtherForwarder(first, address);
    await waitForVideo(first, 'teacher');
    const refusal = await first.evaluate(async () => {
      const [track] = (await navigator.mediaDevices.getUserMedia({ audio: true })).getTracks();
      return session.publish('microphone', track).catch((error) => error.code);
    });
    assert.equal(refusal, 'forbidden');
  });

  await context.test('a banned student cannot return, and the teacher ends the lesson', async () => {
    await moderateMember(teacher, 'first', 'ban');
    await waitForText(first, '#ended-reason', 'excluded');
    const returning = await joinMeeting(browser, createStudentLink('first', MARKUP_NAME));
    await waitForText(returning, '#ended-reason', 'excluded');
    await pressButton(teacher, '#end-meeting');
    await pressButton(teacher, 'dialog button[value="end"]');
    for (const page of [teacher, second]) await waitForText(page, '#ended-reason', 'The meeting has ended.');
  });

  await context.test('the attendance export lists everyone, and no name is a formula', async () => {
    const csv = await waitUntil('the export has all three', () => {
      const text = cluster.runCommand('meeting', 'attendance', 'biology');
      return ['teacher', 'first', 'second'].every((id) => text.includes(`${id},`)) && text;
    });
    assert.ok(csv.includes(`'${MARKUP_NAME}`), csv);
  });
}
