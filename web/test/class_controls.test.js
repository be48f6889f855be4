import assert from 'node:assert/strict';
import { test } from 'node:test';
import { pressButton, waitForText, waitForVideo } from './support/browser.js';
import { getText, getValue, moderate, reloadPage, startClassPages } from './support/class_pages.js';
import { openDetails, openSection } from './support/screens.js';

const PHONE = { width: 360, height: 640 };
const STUDENT_ROW = '.person[data-member-id="student"]';

const getPermission = (page) => page.evaluate(() => session.members.find(({ id }) => id === 'student').permission ?? '');
const isVisible = (page, selector) => page.$eval(selector, (element) => element.checkVisibility());
const getBounds = (page, selector) => page.$eval(selector, (element) => element.getBoundingClientRect().toJSON());

// Runs in a page. Records the moderations that it sends.
function recordModerations() {
  const moderate = session.moderate.bind(session);
  globalThis.moderations = [];
  session.moderate = (action, parameters) => globalThis.moderations.push(action) && moderate(action, parameters);
}

// Runs in a page.
function addScreenSound() {
  const { getDisplayMedia } = navigator.mediaDevices;
  navigator.mediaDevices.getDisplayMedia = async () => new MediaStream([...(await getDisplayMedia()).getTracks(), ...(await navigator.mediaDevices.getUserMedia({ audio: {} })).getTracks()]);
}

test('each control does what its label says, once, and the page tells its effects', async (context) => {
  const { testClass } = await startClassPages(context);

  await testClass('a blocked student cannot be called on', async ({ joinAs }) => {
    const [teacher, student] = [await joinAs('teacher'), await joinAs('student')];
    await student.evaluate(() => session.setHand(true));
    await pressButton(teacher, '#people');
    await pressButton(teacher, `${STUDENT_ROW} .actions`);
    await moderate(teacher, 'mute', { participantID: 'student' });
    await pressButton(teacher, 'dialog [value="allow_to_speak"]');
    await teacher.evaluate(() => session.sendChat('follows the call'));
    assert.equal(await getPermission(teacher), 'muted');
    assert.match(await getText(teacher, '#notice'), /Unblock it first/);
    assert.equal(await isVisible(teacher, `${STUDENT_ROW} .call-on`), false);
  });

  await testClass('a call that is in transit keeps a block that was set meanwhile', async ({ joinAs, addMembers }) => {
    const teacher = await joinAs('teacher');
    await addMembers(teacher, ['student']);
    await teacher.evaluate(() => {
      const sendModeration = session.moderate.bind(session);
      session.moderate = (action, parameters) => (globalThis.pendingCall = sendModeration('mute', parameters).then(() => sendModeration(action, parameters)));
    });
    for (const selector of ['#people', `${STUDENT_ROW} .actions`, 'dialog [value="allow_to_speak"]']) await pressButton(teacher, selector);
    await teacher.waitForFunction(() => globalThis.pendingCall !== undefined, { polling: 50 });
    await teacher.evaluate(() => globalThis.pendingCall.catch(() => {}));
    assert.equal(await getPermission(teacher), 'muted');
    await teacher.waitForSelector('#failed-actions li');
  });

  await testClass('the teacher can end the turn of a student who has muted themself', async ({ joinAs }) => {
    const [teacher, student] = [await joinAs('teacher'), await joinAs('student')];
    await moderate(teacher, 'mute_all');
    await student.evaluate(() => session.setHand(true));
    for (const selector of ['#people', `${STUDENT_ROW} .call-on`]) await pressButton(teacher, selector);
    await pressButton(student, '#accept-speaking');
    await student.waitForFunction(() => session.self.microphone);
    await student.click('#microphone');
    await teacher.waitForFunction(() => !session.members[1].microphone);
    await pressButton(teacher, `${STUDENT_ROW} .mute-member[aria-label="End the turn of student"]`);
    await student.waitForSelector('#microphone:disabled');
  });

  await testClass("a screen's sound does not show the microphone as on", async ({ joinAs }) => {
    const [teacher, student] = [await joinAs('teacher'), await joinAs('student')];
    await teacher.evaluate(addScreenSound);
    for (const selector of ['#microphone', '#screen']) await pressButton(teacher, selector);
    await student.waitForFunction(() => session.members[0].screen && session.members[0].microphone);
    await reloadPage(student);
    const mutedIcon = '.tile[data-member-id="teacher"][data-kind="camera"] .muted';
    assert.equal(await isVisible(student, mutedIcon), true);
    await pressButton(teacher, '#microphone');
    await student.waitForSelector(mutedIcon, { hidden: true });
  });

  await testClass('a teacher who calls on a student in another room joins it, and reads what that changes', async ({ joinAs, addMembers }) => {
    const [teacher, student] = [await joinAs('teacher'), await joinAs('student')];
    await moderate(teacher, 'open_rooms', { rooms: { count: 2, groups: [[], ['student']] } });
    await student.evaluate(() => session.setHand(true));
    for (const selector of ['#screen', '#people']) await pressButton(teacher, selector);
    await teacher.waitForSelector('#sharing', { visible: true });
    await pressButton(teacher, `${STUDENT_ROW} .call-on`);
    await student.waitForSelector('#speaking-request', { visible: true });
    assert.equal(await teacher.evaluate(() => session.room), 2);
    await waitForText(teacher, '#notice', 'Your screen is no longer shared.');
    await addMembers(teacher, ['latecomer']);
    await waitForText(teacher, '#room-banner', 'Students in the main room: 1');
    await moderate(teacher, 'spotlight', { participantID: 'student' });
    await waitForText(student, '#notice', 'Everyone in your room');
  });

  await testClass('a double click opens the rooms and extends their timer once', async ({ joinAs }) => {
    const teacher = await joinAs('teacher');
    await openSection(teacher, 'rooms');
    await teacher.evaluate(recordModerations);
    await teacher.evaluate(() => (signaling.delayMs = 200));
    await teacher.click('#open-rooms', { count: 2 });
    await teacher.waitForSelector('#extend-rooms', { visible: true });
    // The guard of clicks discards one on a button that has just replaced another.
    await teacher.waitForFunction(() => session.remainingRoomMs < 599_000, { polling: 50 });
    await teacher.hover('#extend-rooms');
    for (const clickCount of [1, 2]) {
      await teacher.mouse.down({ clickCount });
      await teacher.mouse.up({ clickCount });
      await teacher.waitForFunction(() => session.remainingRoomMs > 600_000 && !document.querySelector('#status').textContent.includes('Applying'), { polling: 50 });
    }
    assert.deepEqual(await teacher.evaluate(() => globalThis.moderations), ['open_rooms', 'set_room_timer']);
  });

  await testClass("a replaced poll's owner is told, and a repeated vote reports no failure", async ({ joinAs }) => {
    const [teacher, colleague, student] = [await joinAs('teacher'), await joinAs('teacher-2'), await joinAs('student')];
    await openSection(teacher, 'poll');
    await teacher.type('#poll-text', 'First?\n');
    await waitForText(teacher, '#poll-question', 'First?');
    await moderate(colleague, 'open_poll', { poll: { question: 'Second?', options: ['a', 'b'] } });
    await waitForText(teacher, '#notice', 'Another poll has replaced yours');
    assert.equal(await getValue(teacher, '#poll-text'), 'First?');
    await waitForText(student, '#poll-question', 'Second?');
    assert.equal(await student.$eval('#ballot', (ballot) => {
      let voteCount = 0;
      session.vote = async () => voteCount++;
      ballot.querySelector('input').checked = true;
      for (let index = 0; index < 2; index++) ballot.querySelector('button').click();
      return voteCount;
    }), 1);
  });

  await testClass('lifting a ban in a locked meeting names the lock', async ({ joinAs }) => {
    const teacher = await joinAs('teacher');
    await moderate(teacher, 'lock');
    await moderate(teacher, 'ban', { participantID: 'student' });
    await pressButton(teacher, '#people');
    await openDetails(teacher, '#teacher-controls');
    await pressButton(teacher, '.unban');
    await waitForText(teacher, '#notice', 'while the meeting is locked');
  });

  await testClass('the last teacher confirms a leave that ends the meeting', async ({ joinAs }) => {
    const [teacher, student] = [await joinAs('teacher'), await joinAs('student')];
    await moderate(teacher, 'set_teacher_absence', { policy: 'end' });
    await pressButton(teacher, '#leave');
    assert.deepEqual([await isVisible(teacher, '#action-dialog'), await teacher.evaluate(() => session.isLeaving)], [true, false]);
    await pressButton(teacher, 'dialog [value="leave"]');
    await waitForText(student, '#ended-reason', 'The meeting has ended.');
  });

  await testClass('the owner of a second screen reads that it is a thumbnail', async ({ joinAs }) => {
    const [teacher, colleague] = [await joinAs('teacher'), await joinAs('teacher-2')];
    for (const page of [teacher, colleague]) await pressButton(page, '#screen');
    await waitForText(colleague, '#sharing', 'Your screen is a thumbnail while teacher shares one.');
    await pressButton(teacher, '#stop-sharing');
    await waitForText(colleague, '#sharing', 'You are sharing your screen.');
  });

  await testClass('a new pin replaces that of somebody who has left', async ({ joinAs, addMembers }) => {
    const teacher = await joinAs('teacher');
    await addMembers(teacher, ['interpreter', 'a', 'b', 'c', 'student']);
    await pressButton(teacher, '#people');
    const pinMember = (id) => pressButton(teacher, `.person[data-member-id="${id}"] .pin-member`);
    for (const id of ['interpreter', 'a', 'b', 'c']) await pinMember(id);
    for (const participantID of ['a', 'b', 'c']) await moderate(teacher, 'remove', { participantID });
    await pinMember('student');
    assert.deepEqual(await teacher.$$eval('.tile.main', (tiles) => tiles.map((tile) => tile.dataset.memberId)), ['interpreter', 'student']);
  });

  await testClass('the tile of a camera that has stopped without a message is marked', async ({ joinAs }) => {
    const [teacher, student] = [await joinAs('teacher'), await joinAs('student')];
    const mark = '.tile[data-member-id="teacher"] .frozen';
    await waitForVideo(student, 'teacher');
    assert.equal(await isVisible(student, mark), false);
    await teacher.evaluate(() => devices.tracks.forEach((track) => track.stop()));
    await student.waitForSelector(mark, { visible: true });
    await teacher.click('#camera');
    await student.waitForSelector(mark, { hidden: true });
    await student.$eval(mark, (element) => new MutationObserver(() => (globalThis.wasMarked ||= !element.hidden)).observe(element, { attributes: true }));
    await teacher.click('#camera');
    await waitForVideo(student, 'teacher');
    assert.equal(await student.evaluate(() => Boolean(globalThis.wasMarked)), false, 'the camera was marked after its restart');
  });

  await testClass("a phone's captions cover no tile and start with their speaker, and its status is complete", async ({ joinAs }) => {
    const [teacher, student] = [await joinAs('teacher'), await joinAs('student', { preparePage: (page) => page.setViewport(PHONE) })];
    await pressButton(teacher, '#screen');
    await student.waitForSelector('.tile.main[data-kind="screen"]');
    for (const text of ['first', 'second', 'third '.repeat(92)]) await teacher.evaluate((text) => session.sendCaption(text), text);
    await waitForText(student, '#caption-overlay', 'third');
    await student.waitForFunction(() => [...document.querySelectorAll('#tiles .tile')].every((tile) => tile.getBoundingClientRect().bottom <= document.querySelector('#caption-overlay').getBoundingClientRect().top + 1));
    const [overlay, speaker] = [await getBounds(student, '#caption-overlay'), await getBounds(student, '#caption-overlay .cue:last-child .speaker')];
    assert.ok(speaker.top >= overlay.top && speaker.bottom <= overlay.bottom, `the speaker is at y=${speaker.top}, and the overlay at y=${overlay.top}`);
    assert.ok(await student.$eval('#quality span', (label) => Object.assign(label, { textContent: 'Connection: poor when receiving' }).scrollWidth <= label.clientWidth));
  });

  await testClass('a class of 30 has the rooms to choose in view, and a window that was narrow gets the whole gallery', async ({ joinAs, addMembers }) => {
    const [teacher, student] = [await joinAs('teacher'), await joinAs('student', { preparePage: (page) => page.setViewport(PHONE) })];
    await addMembers(teacher, Array.from({ length: 30 }, (_, index) => `s${index}`));
    await student.setViewport({ width: 1366, height: 650 });
    await moderate(teacher, 'open_rooms', { rooms: { count: 15, self_select: true } });
    await pressButton(student, '#show-rooms');
    const joinButton = '.room[data-room="1"] .enter-room';
    await student.waitForSelector(joinButton);
    const bounds = await getBounds(student, joinButton);
    assert.ok(bounds.bottom < 590, `the first button is at y=${bounds.bottom}`);
    assert.equal((await student.$$('.room[data-room="0"] li')).length, 32);
    await moderate(teacher, 'move_to_room', { participantID: 's0', room: 1 });
    await waitForText(student, '.room[data-room="1"]', 's0');
    assert.deepEqual(await getBounds(student, joinButton), bounds);
    await pressButton(student, '#gallery');
    assert.equal((await student.$$('#tiles .tile')).length, 31);
  });

  await testClass('a typed caption lasts as long as its typing', async ({ joinAs }) => {
    const teacher = await joinAs('teacher');
    await openSection(teacher, 'captions');
    await teacher.type('#caption-text', 'slow');
    const durationMs = await teacher.evaluate(() => new Promise((resolve) => {
      const getUnixMs = Date.now;
      Date.now = () => getUnixMs() + 17_000;
      session.addEventListener('caption', ({ detail }) => resolve(detail.duration_ms));
      document.querySelector('#caption-form').requestSubmit();
    }));
    assert.ok(durationMs >= 17_000, `duration_ms is ${durationMs}`);
  });

  await testClass('the search finds Arabic names in their common spellings', async ({ joinAs, addMembers }) => {
    const teacher = await joinAs('teacher');
    await addMembers(teacher, ['student'], { name: 'أحمد حمزة مصطفى' });
    await pressButton(teacher, '#people');
    await teacher.type('#people-search', 'احمد حمزه مصطفي');
    assert.deepEqual(await teacher.$$eval('#people-list li', (rows) => rows.map((row) => row.dataset.memberId)), ['student']);
  });

  await testClass('a refused resumption of a recording has its own label', async ({ joinAs }) => {
    const teacher = await joinAs('teacher');
    await teacher.$eval('#resume-recording', (button) => {
      session.moderate = () => Promise.reject(new Error('refused'));
      button.click();
    });
    await waitForText(teacher, '#failed-actions', 'This was not done.');
    assert.equal(await getText(teacher, '#failed-actions .label'), 'Resume recording');
  });

  await testClass('a student who is denied after a reload reads only the denial', async ({ joinAs }) => {
    const teacher = await joinAs('teacher');
    await moderate(teacher, 'enable_lobby');
    const waitForLobby = (page) => waitForText(page, '#status', 'lobby');
    const student = await joinAs('student', { waitForState: waitForLobby });
    await student.reload();
    await waitForLobby(student);
    await student.waitForSelector('#camera[aria-pressed="true"][aria-busy="false"]');
    await moderate(teacher, 'remove', { participantID: 'student' });
    await waitForText(student, '#ended-reason', 'did not admit');
    assert.equal(await getText(student, '#notice'), '');
  });
});
