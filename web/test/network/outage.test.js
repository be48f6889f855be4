import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { joinMeeting, launchChromium, waitForText, waitForVideo } from '../support/browser.js';
import { createHomeNetwork, deploySite, runShell } from '../support/site.js';

const MAX_REJOIN_MS = 5000;

test('a student continues after a full network cut and after a sleep, but enters no later lesson', async (context) => {
  const homePrefix = await createHomeNetwork(context);
  const site = await deploySite(context);
  const teacher = await joinMeeting(await launchChromium(context, [], 10), site.createLink({ id: 'teacher', role: 'teacher' }));
  const browser = await launchChromium(context, homePrefix, 10);
  const student = await joinMeeting(browser, site.createLink({ id: 'student' }));
  const otherStudent = await joinMeeting(browser, site.createLink({ meeting: 'physics', id: 'other', role: 'viewer' }));
  const otherTeacher = await joinMeeting(teacher.browser(), site.createLink({ meeting: 'physics', id: 'teacher', role: 'teacher' }));
  await waitForVideo(otherStudent, 'teacher');
  await waitForVideo(student, 'teacher');
  await teacher.evaluate(() => session.moderate('enable_lobby'));
  await student.click('#hand');
  await student.click('#microphone');
  await student.waitForFunction(() => session.self.hand_order && !session.self.microphone);
  const cutNetwork = () => runShell('ip link set home down', homePrefix);
  const restoreNetwork = () => runShell('ip link set home up; ip route replace default via 192.0.2.1', homePrefix);
  const waitForExpiry = (page) => page.waitForFunction(() => session.members.length === 1);
  const sendChat = (text) => teacher.evaluate((text) => session.sendChat(text), text);
  const checkRecovery = async (subtest, expectedChatText) => {
    const startMs = performance.now();
    await waitForText(student, '#chat-log', expectedChatText);
    const joinedMs = performance.now() - startMs;
    await student.waitForFunction(() => session.isMediaConnected && document.querySelector('.tile[data-member-id="teacher"] video')?.videoHeight > 0);
    subtest.diagnostic(`joined after ${Math.round(joinedMs)} ms, with a picture after ${Math.round(performance.now() - startMs)} ms`);
    assert.ok(joinedMs < MAX_REJOIN_MS, `joinedMs is ${joinedMs}`);
    await waitForVideo(student, 'teacher');
    await waitForVideo(teacher, 'student');
    await student.waitForFunction(() => session.self.hand_order);
    assert.deepEqual(await student.evaluate(() => [session.self.microphone ?? false, session.self.camera]), [false, true]);
  };

  await context.test('a short cut', async (subtest) => {
    cutNetwork();
    await sendChat('during the short cut');
    await waitForText(student, '#status', 'Reconnecting');
    restoreNetwork();
    await checkRecovery(subtest, 'during the short cut');
  });

  await context.test('a sleep beyond the member timeout', async (subtest) => {
    process.kill(-browser.process().pid, 'SIGSTOP');
    try {
      cutNetwork();
      await sendChat('during the sleep');
      await Promise.all([waitForExpiry(teacher), waitForExpiry(otherTeacher), sleep(30_000)]);
      await otherTeacher.evaluate(() => session.moderate('end'));
      await otherTeacher.locator('#rejoin').click();
      await otherTeacher.locator('#join').click();
      await otherTeacher.waitForFunction(() => globalThis.session?.state === 'joined');
      restoreNetwork();
    } finally {
      process.kill(-browser.process().pid, 'SIGCONT');
    }
    await checkRecovery(subtest, 'during the sleep');
  });

  await context.test('a student whose lesson was ended during the sleep is told so', async () => {
    await waitForText(otherStudent, '#ended-reason', 'The meeting has ended.');
  });
});
