import assert from 'node:assert/strict';
import { test } from 'node:test';
import { joinMeeting, launchChromium, openPage, waitForText, waitForVideo } from './support/browser.js';
import { startCluster } from './support/cluster.js';

// Runs in a page. Each token's member sends messageCount messages of the largest size, one at a time.
async function fillChat(tokens, messageCount) {
  const sendMessages = (token) => new Promise((resolve) => {
    const socket = new WebSocket('/v1/signal', 'galemeet.v1');
    let request = { request_id: 1, join: { token, session_id: 'session', connection_sequence: 1 } };
    const sendRequest = () => socket.send(JSON.stringify(request));
    socket.onopen = sendRequest;
    socket.onmessage = ({ data }) => {
      const { request_id: requestID, error } = JSON.parse(data);
      if (requestID !== request.request_id) return;
      if (!error) request = { request_id: requestID + 1, chat: { text: 'x'.repeat(1000) } };
      if (request.request_id > messageCount + 1) resolve();
      else setTimeout(sendRequest, error?.retry_after_ms ?? 0);
    };
  });
  await Promise.all(tokens.map(sendMessages));
}

test('each lesson on a meeting ID has its own admissions, settings and chat', async (context) => {
  // A paused forwarder must keep its meetings.
  const cluster = await startCluster(context, ['--node-lease', '15s']);
  const browser = await launchChromium(context, [], 10);
  const apiToken = cluster.runCommand('token', '--api', 'portal', '--scope', 'meetings');
  const callAPI = async (method, path, body) => {
    const response = await fetch(`${cluster.gateway_urls[0]}/v1/${path}`, { method, headers: { authorization: `Bearer ${apiToken}` }, body: JSON.stringify(body) });
    assert.equal(response.status, 200);
    return response.json();
  };
  const setSchedule = (startUnixMs, policy, title) => callAPI('PUT', 'schedules/biology', { start_time: new Date(startUnixMs), declared_size: 5, zone: 'local', policy, title });
  const waitForJoin = (page) => page.waitForFunction(() => globalThis.session?.state === 'joined');
  const joinAgain = async (page) => {
    await page.locator('#rejoin').click();
    await page.locator('#join').click();
  };
  const firstStartUnixMs = Date.now();
  await setSchedule(firstStartUnixMs);
  const teacher = await joinMeeting(browser, cluster.createLink({ id: 'teacher', role: 'teacher' }));
  const student = await joinMeeting(browser, cluster.createLink({ id: 'student' }));
  const moderate = (action, participantID) => teacher.evaluate((action, participantID) => session.moderate(action, { participantID }), action, participantID);
  await Promise.all([teacher, student].map(waitForJoin));

  await context.test('a student who left before the end is refused by the next lock, and waits in the next lobby', async () => {
    await setSchedule(firstStartUnixMs, { locked: true, lobby: true });
    await teacher.waitForFunction(() => session.settings.locked);
    await moderate('mute', 'student');
    await teacher.evaluate(() => session.sendChat('first lesson'));
    await student.click('#leave');
    await teacher.waitForFunction(() => session.members.length === 1);
    await teacher.evaluate(() => void session.moderate('end'));
    await joinAgain(student);
    await waitForText(student, '#status', 'lobby');
    await joinAgain(teacher);
    await teacher.waitForFunction(() => globalThis.session?.settings.locked && session.lobby.count === 1);
    await student.click('#leave');
    await teacher.waitForFunction(() => session.lobby.count === 0);
    await joinAgain(student);
    await waitForText(student, '#ended-reason', 'locked');
    await moderate('unlock');
    await joinAgain(student);
    await waitForText(student, '#status', 'lobby');
    await moderate('admit', 'student');
    await waitForJoin(student);
    assert.deepEqual(await student.evaluate(() => [session.self.permission ?? '', document.querySelector('#chat-log').textContent]), ['', '']);
  });

  await context.test('the page offers the next lesson and shows its title, and a student needs a new admission', async () => {
    await moderate('ban', 'absent');
    await student.evaluate(() => session.setHand(true));
    await setSchedule(Date.now(), { lobby: true }, 'Cells <b>2</b>');
    for (const page of [student, teacher]) {
      await waitForText(page, '#next-lesson', 'Cells <b>2</b>');
      await Promise.all([page.waitForNavigation(), page.$eval('#next-lesson button', (button) => button.click())]);
      await waitForText(page, '#meeting-title', 'Cells <b>2</b>');
    }
    await waitForText(student, '#status', 'lobby');
    await teacher.waitForFunction(() => session.bans.length === 0 && session.members.length === 1 && session.lobby.count === 1);
    await moderate('admit', 'student');
    await waitForVideo(student, 'teacher');
    await teacher.waitForSelector('#previous-lesson', { visible: true });
    assert.ok(await student.evaluate(() => !session.self.hand_order));
    const { sessions } = await callAPI('GET', 'meetings/biology/attendance');
    const lessonIDs = [...new Set(sessions.map((row) => row.lesson_id))];
    assert.deepEqual(lessonIDs.map((lessonID) => sessions.filter((row) => row.lesson_id === lessonID).map((row) => `${row.participant_id} ${row.end_reason}`).sort()), [
      ['student left', 'student left', 'teacher left', 'teacher meeting_ended'],
      ['student undefined', 'teacher undefined'],
    ]);
  });

  await context.test('a mute stays pending across a change of the owner gateway, until the forwarder has it', async () => {
    const { owner_gateway: ownerName } = await callAPI('GET', 'meetings/biology');
    await teacher.locator('#people').click();
    await teacher.click('#teacher-controls summary');
    await cluster.runWhilePaused('forwarder', async () => {
      await teacher.click('#setting-mute_all');
      await teacher.waitForFunction(() => session.settings.mute_all);
      cluster.runCommand('drain', '--node', ownerName);
      await teacher.evaluate(() => session.sendChat('to the new owner'));
      await waitForText(teacher, '#chat-log', 'to the new owner');
      assert.ok(await teacher.$eval('#setting-mute_all', (checkbox) => checkbox.indeterminate));
    });
    await teacher.waitForSelector('#setting-mute_all:checked:not(:indeterminate)');
  });

  await context.test('chat beyond the stored history is marked as missing after a reload', async () => {
    await moderate('disable_lobby');
    const issueToken = async (_, index) => (await callAPI('POST', 'tokens', { meeting_id: 'biology', participant_id: `writer-${index}` })).token;
    const writers = await openPage(browser, cluster.gateway_urls[0]);
    await writers.evaluate(fillChat, await Promise.all(Array.from({ length: 40 }, issueToken)), 7);
    await student.reload();
    await waitForText(student, '#chat-log > :first-child', 'Some messages may be missing');
    const shownCount = await student.$$eval('#chat-log .text', (elements) => elements.length);
    assert.ok(shownCount > 190 && shownCount < 280, `${shownCount} messages are shown`);
  });
});
