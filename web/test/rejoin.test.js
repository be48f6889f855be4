import assert from 'node:assert/strict';
import { test } from 'node:test';
import { joinMeeting, launchChromium, waitForText } from './support/browser.js';
import { callFixture, openClientPage } from './support/client_page.js';
import { startCluster } from './support/cluster.js';
import { installDevices } from './support/devices.js';
import { installSignalingFaults } from './support/members.js';

const preparePage = (page) => Promise.all([page.evaluateOnNewDocument(installSignalingFaults), page.evaluateOnNewDocument(installDevices, {})]);
const setFaults = (page, faults) => page.evaluate((faults) => Object.assign(signaling, { isCut: false, isDownlinkCut: false }, faults), faults);
const waitForState = (page, state) => page.waitForFunction((state) => globalThis.session?.state === state, {}, state);
const listTexts = (page, selector) => page.$$eval(selector, (elements) => elements.map((element) => element.textContent));
const sendModeration = (page, action, participantID) => page.evaluate((action, participantID) => session.moderate(action, { participantID }), action, participantID);

// Returns the member's state once its devices have started and its earlier requests have their outcomes.
async function getSettledState(page) {
  await page.waitForFunction(() => globalThis.session?.state === 'joined' && !document.querySelector('[aria-busy="true"].control'));
  return page.evaluate(async () => {
    await session.moderate('lower_hand', { participantID: 'nobody' }).catch(() => {});
    return ['microphone', 'camera', 'screen', 'hand_order'].filter((name) => session.self[name]);
  });
}

async function startClass(context) {
  const cluster = await startCluster(context);
  const browser = await launchChromium(context, [], 5);
  const joinAs = async (id, role = 'student', expectedState = 'joined') => {
    const page = await joinMeeting(browser, cluster.createLink({ id, role }), preparePage);
    await waitForState(page, expectedState);
    return page;
  };
  return { cluster, browser, joinAs, teacher: await joinAs('teacher', 'teacher') };
}

test('a replacement session follows the committed roster', async (context) => {
  const { cluster, browser, joinAs, teacher } = await startClass(context);
  const [student, laptop, assistant] = await Promise.all([joinAs('student'), joinAs('mobile'), joinAs('assistant', 'teacher')]);
  const embedded = await openClientPage(browser, { gatewayURL: cluster.gateway_urls[0] }, preparePage);
  await callFixture(embedded, 'join', 'viewer', cluster.createToken({ id: 'viewer', role: 'viewer' }));
  await callFixture(embedded, 'watch', 'viewer', ['teacher', 0]);
  await student.evaluate(() => session.setHand(true));
  await student.click('#chat');
  await sendModeration(teacher, 'enable_lobby');

  await student.$eval('#chat-text', (input) => {
    signaling.isDownlinkCut = true;
    for (const value of ['stored', 'queued']) Object.assign(input, { value }).form.requestSubmit();
  });
  await assistant.evaluate(() => {
    signaling.isDownlinkCut = true;
    globalThis.outcomes = Promise.all(['admit_all', 'lock'].map((action) => session.moderate(action).then(() => 'applied', (error) => error.code)));
  });
  await waitForText(teacher, '#chat-log', 'stored');
  const disconnectedPages = [student, laptop, assistant, embedded];
  for (const page of disconnectedPages) await setFaults(page, { isCut: true });
  for (const action of ['stop_video', 'lower_hand']) await sendModeration(teacher, action, 'student');
  await teacher.waitForFunction(() => session.members.length === 1);
  const [phone, latecomer] = await Promise.all([joinAs('mobile', 'viewer'), joinAs('latecomer', 'viewer', 'waiting')]);
  for (const page of disconnectedPages) await setFaults(page, {});

  await context.test('a stopped camera and a lowered hand stay so, and the microphone returns', async () => {
    assert.deepEqual(await getSettledState(student), ['microphone']);
    assert.deepEqual(await student.evaluate(() => devices.listLiveIDs('video')), []);
  });

  await context.test('an expired device does not replace a later one', async () => {
    await laptop.waitForFunction(() => session.state !== 'reconnecting');
    assert.deepEqual([await laptop.evaluate(() => session.error?.code), await phone.evaluate(() => session.state)], ['session_replaced', 'joined']);
  });

  await context.test('a moderation is applied at most once, and reports whether it was', async () => {
    assert.deepEqual(await assistant.evaluate(() => globalThis.outcomes), ['applied', 'session_ended']);
    assert.deepEqual(cluster.runCommand('meeting', 'audit', 'biology', '--json').match(/"(admit_all|lock)"/g), ['"admit_all"']);
    assert.equal(await latecomer.evaluate(() => session.self), undefined);
  });

  await context.test('only the chat message that was not stored stays in the outbox', async () => {
    await waitForText(student, '#chat-log', 'stored');
    assert.deepEqual(await listTexts(student, '#chat-outbox :is(.text, .state)'), ['queued', 'Not sent. You were disconnected from the meeting.']);
  });

  await context.test('the tiles of one setTiles call return', async () => {
    await embedded.waitForFunction(() => fixture.sessions.viewer.state === 'joined' && fixture.sessions.viewer.getVideoTrack(fixture.findSourceID('viewer', 'teacher')));
  });
});

test('a reload follows the committed roster', async (context) => {
  const { cluster, joinAs, teacher } = await startClass(context);
  const student = await joinAs('student');

  await context.test('a camera that was stopped during an outage stays off', async () => {
    await setFaults(student, { isCut: true });
    await sendModeration(teacher, 'stop_video', 'student');
    await student.reload();
    assert.deepEqual(await getSettledState(student), ['microphone']);
    await student.click('#camera');
    await student.waitForFunction(() => session.self.camera);
  });

  await context.test('a screen stops although the old page could not say so', async () => {
    await student.evaluate(async () => session.publish('screen', (await navigator.mediaDevices.getUserMedia({ video: {} })).getTracks()[0]));
    await setFaults(student, { isCut: true });
    await student.reload();
    assert.deepEqual(await getSettledState(student), ['microphone', 'camera']);
  });

  await context.test('a stored message leaves the outbox, and one that was read is not counted', async () => {
    await student.locator('#chat').click();
    await teacher.evaluate(() => session.sendChat('read'));
    await waitForText(student, '#chat-log', 'read');
    await student.type('#chat-text', 'stored');
    await student.$eval('#chat-form', (form) => {
      signaling.isDownlinkCut = true;
      form.requestSubmit();
    });
    await waitForText(teacher, '#chat-log', 'stored');
    await student.keyboard.press('Escape');
    await student.reload();
    await waitForText(student, '#chat-log', 'stored');
    assert.deepEqual(await listTexts(student, '#chat-outbox .text, #chat .badge'), ['']);
  });

  await context.test('an unconfirmed message outlasts leaving', async () => {
    await student.locator('#chat').click();
    await setFaults(student, { isCut: true });
    await student.type('#chat-text', 'lost\n');
    for (const selector of ['#leave', '#rejoin', '#join']) await student.locator(selector).click();
    await waitForState(student, 'joined');
    assert.deepEqual(await listTexts(student, '#chat-outbox .text'), ['lost']);
  });

  await context.test('a reload during an unanswered leave shows the device check', async () => {
    await setFaults(student, { isCut: true });
    await student.click('#leave');
    await student.reload();
    await student.waitForSelector('#join', { visible: true });
  });

  await context.test('a student in the lobby waits through another gateway when the first one fails', async () => {
    await sendModeration(teacher, 'enable_lobby');
    const waiting = await joinAs('waiting', 'viewer', 'waiting');
    const reloading = await joinAs('reloading', 'viewer', 'waiting');
    await reloading.waitForFunction(async () => (await navigator.serviceWorker.getRegistration())?.active && caches.match('/'), { polling: 100 });
    cluster.killFirstGateway();
    await sendModeration(teacher, 'admit', 'waiting');
    await waitForState(waiting, 'joined');
    await reloading.reload();
    await waitForState(reloading, 'waiting');
    await sendModeration(teacher, 'admit', 'reloading');
    await waitForState(reloading, 'joined');
  });
});

test('an admit_all that is repeated after a reconnection omits later arrivals', async (context) => {
  const { joinAs, teacher } = await startClass(context);
  await sendModeration(teacher, 'enable_lobby');
  const early = await joinAs('early', 'viewer', 'waiting');
  await teacher.waitForFunction(() => session.lobby.count === 1);
  await teacher.evaluate(() => {
    // The first connection loses every attempt and stays open, so that the teacher cannot expire.
    const { send } = WebSocket.prototype;
    WebSocket.prototype.send = function (data) {
      if (!data.includes('admit_all') || globalThis.isRepaired) send.call(this, data);
      else globalThis.lossySocket = this;
    };
    globalThis.admission = session.moderate('admit_all');
  });
  await joinAs('late', 'viewer', 'waiting');
  await teacher.evaluate(() => {
    globalThis.lossySocket.close();
    globalThis.isRepaired = true;
    return globalThis.admission;
  });
  await waitForState(early, 'joined');
  await teacher.waitForFunction(() => !session.lobby.participants?.some(({ id }) => id === 'early'));
  assert.deepEqual(await teacher.evaluate(() => session.lobby.participants?.map(({ id }) => id)), ['late']);
});

test('a replacement session restores a raised hand unless the member is lowering it', async (context) => {
  const { joinAs, teacher } = await startClass(context);
  const pages = await Promise.all([joinAs('lowering'), joinAs('raised')]);
  for (const page of pages) await page.evaluate(() => session.setHand(true));
  await pages[0].evaluate(() => {
    // Only the change is lost, so the chat message arrives while the roster still has the hand.
    const { send } = WebSocket.prototype;
    WebSocket.prototype.send = function (data) {
      if (!JSON.parse(data).change) send.call(this, data);
    };
    globalThis.lowering = session.setHand(false);
    return session.sendChat('text').then(() => {
      signaling.isCut = true;
      WebSocket.prototype.send = send;
    });
  });
  await setFaults(pages[1], { isCut: true });
  await teacher.waitForFunction(() => session.members.length === 1);
  for (const page of pages) await setFaults(page, {});
  await teacher.waitForFunction(() => session.members.length === 3);
  await pages[0].evaluate(() => globalThis.lowering);
  const states = await Promise.all(pages.map(getSettledState));
  assert.deepEqual(states.map((state) => state.includes('hand_order')), [false, true]);
});

test('an unattended page enters neither after a later request nor after a long sleep, and takes no source out of its room', async (context) => {
  const { cluster, browser, joinAs, teacher } = await startClass(context);
  const grouped = await joinAs('grouped');
  await teacher.evaluate(() => session.moderate('open_rooms', { rooms: { count: 1, groups: [['grouped']] } }));
  await grouped.waitForFunction(() => session.room === 1);
  await sendModeration(teacher, 'enable_lobby');
  const [laptop, sleeping] = await Promise.all(['mobile', 'sleeping'].map((id) => joinAs(id, 'student', 'waiting')));
  for (const page of [laptop, sleeping]) await setFaults(page, { isCut: true });
  const phone = await joinMeeting(browser, cluster.createLink({ id: 'mobile', role: 'student' }), preparePage);
  await waitForState(phone, 'waiting');
  await sleeping.evaluate(() => {
    const { now } = Date;
    Date.now = () => now() + 11 * 60_000;
  });
  await sendModeration(teacher, 'admit', 'mobile');
  await waitForState(phone, 'joined');
  const errorCodes = [];
  for (const page of [laptop, sleeping]) {
    await setFaults(page, {});
    await waitForState(page, 'ended');
    errorCodes.push(await page.evaluate(() => session.error.code));
  }
  assert.deepEqual([...errorCodes, await phone.evaluate(() => session.state)], ['session_replaced', 'session_ended', 'joined']);

  await grouped.evaluate(() => {
    const { send } = WebSocket.prototype;
    WebSocket.prototype.send = function (data) {
      const { join } = JSON.parse(data);
      if (join && !join.resume) globalThis.rejoinRoom = join.room;
      send.call(this, data);
    };
    signaling.isCut = true;
  });
  await teacher.waitForFunction(() => !session.members.some(({ id }) => id === 'grouped'));
  await setFaults(grouped, {});
  assert.deepEqual([await getSettledState(grouped), await grouped.evaluate(() => globalThis.rejoinRoom)], [['microphone', 'camera'], 1]);
});
