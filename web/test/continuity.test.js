import assert from 'node:assert/strict';
import { test } from 'node:test';
import { joinMeeting, launchChromium, waitForText, waitForVideo, waitUntil } from './support/browser.js';
import { startCluster } from './support/cluster.js';
import { installDevices } from './support/devices.js';
import { installSignalingFaults } from './support/members.js';

const listChat = (page) => page.$$eval('#chat-log :is(.text, .chat-gap)', (elements) => elements.map((element) => element.textContent));
const setCut = (page, isCut) => page.evaluate((isCut) => (signaling.isCut = isCut), isCut);

test('chat, hands and devices outlast reloads and interruptions', async (context) => {
  const cluster = await startCluster(context);
  const browser = await launchChromium(context, [], 10);
  const preparePage = (page) => Promise.all([page.evaluateOnNewDocument(installSignalingFaults), page.evaluateOnNewDocument(installDevices, {})]);
  const teacher = await joinMeeting(browser, cluster.createLink({ id: 'teacher', role: 'teacher' }), preparePage);
  const student = await joinMeeting(browser, cluster.createLink({ id: 'student' }), preparePage);
  await waitForVideo(student, 'teacher');
  const expectedChat = [];
  const waitForChat = (page) => waitUntil(`the chat is ${expectedChat}`, async () => String(await listChat(page)) === String(expectedChat));
  const reloadPage = async (page) => {
    await page.reload();
    await page.waitForFunction(() => globalThis.session?.state === 'joined');
  };
  await student.click('#chat');

  await context.test('20 quick messages arrive in order', async () => {
    expectedChat.push(...Array.from({ length: 20 }, (_, index) => `m${index}`));
    await student.type('#chat-text', expectedChat.map((text) => `${text}\n`).join(''));
    await waitForChat(teacher);
    await student.waitForSelector('#chat-outbox:empty');
  });

  await context.test('a long paste is sent whole, and one beyond the limit is kept with a notice', async () => {
    const pasteText = async (text) => {
      await student.focus('#chat-text');
      await student.keyboard.sendCharacter(text);
      await student.keyboard.press('Enter');
    };
    expectedChat.push('x'.repeat(1000));
    await pasteText(expectedChat.at(-1));
    await waitForChat(teacher);
    await pasteText('é'.repeat(510));
    await waitForText(student, '#chat-problem', 'Remove 10 of its characters');
    assert.equal(await student.$eval('#chat-text', (input) => input.value.length), 510);
    await student.locator('#chat-text').fill('draft');
  });

  await context.test('messages during a disconnection arrive, and a refused one keeps its text', async () => {
    await setCut(student, true);
    await student.keyboard.press('Enter');
    await waitForText(student, '#chat-outbox .state', 'Sending');
    expectedChat.push('while you were away');
    await teacher.evaluate((text) => session.sendChat(text).then(() => session.moderate('disable_chat')), expectedChat.at(-1));
    await waitForText(student, '#status', 'Reconnecting');
    await setCut(student, false);
    await waitForChat(student);
    await waitForText(student, '#chat-outbox .state', 'Not sent');
    await teacher.evaluate(() => session.moderate('enable_chat'));
    await student.click('#chat-outbox .resend');
    expectedChat.push('draft');
    await waitForChat(teacher);
  });

  await context.test('a reload keeps the session, the hand, the muted devices and the chat', async () => {
    for (const selector of ['#hand', '#microphone', '#camera']) await student.click(selector);
    await student.waitForFunction(() => session.self.hand_order && !session.self.microphone && !session.self.camera);
    const expectedMember = await student.evaluate(() => session.self);
    await reloadPage(student);
    await waitForVideo(student, 'teacher');
    await waitForChat(student);
    assert.deepEqual(await student.evaluate(() => [session.self, devices.tracks.length]), [expectedMember, 0]);
  });

  await context.test("a teacher's reload is no absence, and the teacher is seen again", async () => {
    await teacher.evaluate(() => session.moderate('set_teacher_absence', { policy: 'end' }));
    await reloadPage(teacher);
    await teacher.waitForFunction(() => session.self.camera && session.self.microphone);
    await waitForVideo(student, 'teacher');
    const sessions = JSON.parse(cluster.runCommand('meeting', 'attendance', 'biology', '--json'));
    assert.deepEqual(sessions.map((row) => [row.participant_id, row.left_at]).sort(), [['student', undefined], ['teacher', undefined]]);
  });

  await context.test('the chat outlasts its owner gateway, also in a new page', async () => {
    const { owner_gateway: ownerName } = JSON.parse(cluster.runCommand('meeting', 'show', 'biology', '--json'));
    await setCut(student, true);
    expectedChat.push('before the failover', 'during the failover');
    await teacher.evaluate((text) => session.sendChat(text), expectedChat.at(-2));
    const owner = cluster.processes.find(({ name }) => name === ownerName);
    process.kill(owner.pid, 'SIGKILL');
    await teacher.evaluate((text) => session.sendChat(text), expectedChat.at(-1));
    await setCut(student, false);
    await waitForChat(student);
    await waitForChat(teacher);
    // The page's own gateway may be the one that was killed.
    const gatewayURL = cluster.gateway_urls.find((url) => new URL(url).hostname !== owner.address);
    await waitForChat(await joinMeeting(browser, `${gatewayURL}/#token=${cluster.createToken({ id: 'student' })}`));
  });
});
