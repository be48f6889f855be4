import assert from 'node:assert/strict';
import { test } from 'node:test';
import { joinMeeting, launchChromium, pressButton, waitForText, waitForVideo } from '../support/browser.js';
import { installSignalingFaults } from '../support/members.js';
import { createHomeNetwork, deploySite } from '../support/site.js';

test('the page and the roster agree after a restore of the store', async (context) => {
  const homePrefix = await createHomeNetwork(context);
  const site = await deploySite(context, { outageLease: '4s' });
  const browser = await launchChromium(context, homePrefix, 5);
  const teacher = await joinMeeting(browser, site.createLink({ id: 'teacher', role: 'teacher' }));
  const student = await joinMeeting(browser, site.createLink({ id: 'student' }), (page) => page.evaluateOnNewDocument(installSignalingFaults));
  const toggleMicrophone = async (page, isOn) => {
    await page.click('#microphone');
    await page.waitForFunction((isOn) => Boolean(session.self.microphone) === isOn, {}, isOn);
  };
  for (const page of [teacher, student]) await page.waitForFunction(() => globalThis.session?.self?.microphone);
  await toggleMicrophone(student, false);
  const restoreBackup = site.createBackup();
  await toggleMicrophone(teacher, false);
  await toggleMicrophone(student, true);
  await student.evaluate(() => session.addEventListener('unpublished', () => (globalThis.noticeText = document.querySelector('#notice').textContent)));
  await restoreBackup();
  await student.waitForFunction(() => globalThis.noticeText);

  await context.test('a source that was stopped after the backup is off, and the others stay on', async () => {
    // The second request is queued behind any that the resume has caused.
    const state = await teacher.evaluate(async () => {
      await session.setHand(true);
      await session.setHand(false);
      return [session.self.microphone ?? false, session.self.camera];
    });
    assert.deepEqual(state, [false, true]);
    await waitForVideo(student, 'teacher');
  });

  await context.test('a source that was started after the backup is not blamed on a teacher', async () => {
    assert.equal(await student.evaluate(() => globalThis.noticeText), 'Your microphone was turned off while the service was recovering.');
  });

  await context.test('a later action of a teacher is named so', async () => {
    await toggleMicrophone(student, true);
    await teacher.evaluate(() => session.moderate('mute', { participantID: 'student' }));
    await waitForText(student, '#notice', 'The teacher turned off your microphone.');
  });

  await context.test('a restore that undoes a move takes no microphone out of the breakout room', async () => {
    await toggleMicrophone(teacher, true);
    const restoreMainRoom = site.createBackup();
    await teacher.evaluate(() => session.moderate('open_rooms', { rooms: { count: 1, groups: [['student']] } }).then(() => session.enterRoom(1)));
    await teacher.waitForFunction(() => session.room === 1 && session.self.microphone);
    await teacher.$eval('#notice', (notice) => new MutationObserver(() => {
      if (notice.textContent.includes('back in the main room')) globalThis.moveNotice = notice.textContent;
    }).observe(notice, { childList: true, characterData: true, subtree: true }));
    await restoreMainRoom();
    await teacher.waitForFunction(() => session.state === 'joined' && session.self && session.room === 0);
    const state = await teacher.evaluate(async () => {
      await session.setHand(true);
      return [session.self.microphone ?? false, session.self.camera, document.querySelector('#microphone').ariaPressed];
    });
    assert.deepEqual(state, [false, true, 'false']);
    const moveNotice = await teacher.waitForFunction(() => globalThis.moveNotice, { polling: 100 });
    assert.equal(await moveNotice.jsonValue(), 'You are back in the main room. Your microphone is off.');
  });

  await context.test('a reload during such a restore takes no microphone out of the breakout room', async () => {
    await teacher.evaluate(() => session.moderate('reset_permission', { participantID: 'student' }));
    await student.waitForFunction(() => session.state === 'joined' && session.room === 0);
    const restoreMainRoom = site.createBackup();
    await teacher.evaluate(() => session.moderate('open_rooms', { rooms: { count: 1, groups: [['student']] } }));
    await student.waitForFunction(() => session.room === 1);
    await pressButton(student, '#microphone');
    await student.waitForFunction(() => session.self.microphone);
    await teacher.waitForFunction(() => session.members.some((member) => member.room === 1));
    // Only the next page gets the restored roster.
    await student.evaluate(() => (signaling.isCut = true));
    await restoreMainRoom();
    await teacher.waitForFunction(() => session.state === 'joined' && session.members.every((member) => !member.room));
    await student.reload();
    await student.waitForFunction(() => globalThis.session?.state === 'joined' && !document.querySelector('[aria-busy="true"].control'));
    const [room, isMicrophoneOn] = await student.evaluate(async () => {
      await session.setHand(true);
      return [session.room, session.self.microphone ?? false];
    });
    assert.deepEqual([room, isMicrophoneOn], [0, false]);
    await toggleMicrophone(student, true);
  });
});
