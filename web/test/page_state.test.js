import assert from 'node:assert/strict';
import { test } from 'node:test';
import { joinMeeting, launchChromium, openPage, waitForText } from './support/browser.js';
import { openClientPage } from './support/client_page.js';
import { startCluster } from './support/cluster.js';
import { installDevices } from './support/devices.js';
import { joinWithoutMedia } from './support/members.js';

const getText = (page, selector) => page.$eval(selector, (element) => element.textContent);

// Runs in a page.
function isChatTextInView(text) {
  const element = [...document.querySelectorAll('#chat-log .text')].find(({ textContent }) => textContent === text);
  const box = element?.getBoundingClientRect();
  return Boolean(box) && document.elementFromPoint(box.left + 2, box.bottom - 2) === element;
}

test('the meeting page shows the true state', async (context) => {
  const cluster = await startCluster(context);
  const browser = await launchChromium(context, [], 5);
  const joinAs = (claims) => joinMeeting(browser, cluster.createLink(claims), (page) => page.evaluateOnNewDocument(installDevices, {}));
  const teacher = await joinAs({ id: 'teacher', role: 'teacher' });
  const student = await joinAs({ id: 'student', name: 'Zoë O’Brien' });
  for (const page of [teacher, student]) {
    await page.waitForFunction(() => session.state === 'joined');
    await page.click('#microphone');
  }

  await context.test('a full chat log follows a sent message and its reply, but not while the reader has scrolled up', async () => {
    const sendChat = (text) => teacher.evaluate((text) => session.sendChat(text), text);
    await student.locator('#chat').click();
    for (let index = 0; index < 3; index++) await sendChat('long line '.repeat(90));
    await student.type('#chat-text', 'question\n');
    await student.waitForFunction(isChatTextInView, {}, 'question');
    await sendChat('answer');
    await student.waitForFunction(isChatTextInView, {}, 'answer');
    await student.$eval('#chat-log', (log) => (log.scrollTop = 0));
    await sendChat('later');
    await waitForText(student, '#chat-log', 'later');
    assert.equal(await student.$eval('#chat-log', (log) => log.scrollTop), 0);
  });

  await context.test('an emoji beyond the limit counts as one character', async () => {
    await student.focus('#chat-text');
    await student.keyboard.sendCharacter('😀'.repeat(260));
    assert.match(await getText(student, '#chat-problem'), /Remove 10 of/);
  });

  await context.test('the speaker mark ends with the speech', async () => {
    const page = await openClientPage(browser, { gatewayURL: cluster.gateway_urls[0] });
    await page.evaluate(async (token) => fixture.join('speaker', token, { microphone: await fixture.createMicrophone(0.15) }), cluster.createToken({ id: 'speaker' }));
    await student.waitForSelector('.tile.speaking[data-member-id="speaker"]');
    await page.evaluate(() => (fixture.sessions.speaker.tracks.microphone.voice.value = 0));
    await student.waitForSelector('.tile.speaking', { hidden: true });
    await page.evaluate(() => fixture.leaveAll());
  });

  await context.test('the notice of a denied microphone ends with the grant', async () => {
    await student.evaluate(() => (devices.isDenied = true));
    await student.click('#microphone');
    await waitForText(student, '#notice', 'not allowed');
    await student.evaluate(() => (devices.isDenied = false));
    await student.click('#microphone');
    await student.waitForSelector('#microphone[aria-pressed="true"]');
    assert.equal(await getText(student, '#notice'), '');
  });

  await context.test('the search ignores diacritics and the form of an apostrophe', async () => {
    await teacher.click('#people');
    await teacher.type('#people-search', "zoe o'brien");
    assert.deepEqual(await teacher.$$eval('#people-list .name', (names) => names.map((name) => name.textContent)), ['Zoë O’Brien']);
  });

  await context.test('a new screen is shown to a student on the second page of the gallery', async () => {
    await teacher.evaluate(joinWithoutMedia, Array.from({ length: 32 }, (_, index) => cluster.createToken({ id: `s${index}` })));
    await student.click('#gallery');
    await student.waitForFunction(() => session.members.length >= 34);
    await student.locator('#next-page').click();
    await waitForText(student, '#page-number', '2 / 2');
    await teacher.evaluate(async () => session.publish('screen', (await navigator.mediaDevices.getUserMedia({ video: {} })).getTracks()[0]));
    await student.waitForSelector('.tile.main[data-kind="screen"]', { visible: true });
  });

  await teacher.evaluate(() => session.moderate('enable_lobby'));
  const waiting = await joinAs({ id: 'waiting' });
  await waitForText(waiting, '#status', 'lobby');

  await context.test('a device can be turned off and on in the lobby', async () => {
    await waiting.click('#camera');
    await waiting.locator('#camera[aria-pressed="false"]').click();
    await waiting.waitForSelector('#camera[aria-pressed="true"]', { visible: true });
  });

  await context.test('a denial is named so, and the focus stays in the panel of the removed row', async () => {
    await (await teacher.waitForSelector('#lobby-list .deny', { visible: true })).press('Enter');
    await teacher.waitForSelector('#lobby-list:empty');
    await waiting.waitForSelector('#ended-reason', { visible: true });
    assert.deepEqual([await getText(waiting, '#ended-reason'), await teacher.evaluate(() => document.activeElement.id)], ['A teacher did not admit you to the meeting.', 'people-title']);
  });

  await context.test('an early link names the second from which it works', async () => {
    const startTime = new Date(Date.now() + 3_600_000);
    startTime.setSeconds(16, 0);
    const page = await openPage(browser, cluster.createLink({ id: 'early', extraFlags: ['--not-before', startTime.toISOString()] }));
    await waitForText(page, '#ended-reason', 'works from');
    assert.match(await getText(page, '#ended-reason'), /\d:\d\d:16/);
  });

  await context.test('a token that the join refuses gets no offer to join again, and a reload needs no sessionStorage', async () => {
    const page = await joinMeeting(browser, `${cluster.createLink({ id: 'refused', role: 'viewer' })}AAAA`, (page) => page.evaluateOnNewDocument(() => {
      // The link passes its first check, as one does that expires on the device check.
      globalThis.fetch = async () => Response.json({});
      Object.defineProperty(globalThis, 'sessionStorage', { get() { throw new DOMException('denied', 'SecurityError'); } });
    }));
    await waitForText(page, '#ended-reason', 'not valid');
    assert.deepEqual(await page.$eval('#rejoin', (button) => {
      let errorCount = 0;
      addEventListener('error', () => errorCount++);
      dispatchEvent(new Event('pagehide'));
      return [button.checkVisibility(), errorCount];
    }), [false, 0]);
  });

  await context.test("a reload resumes the session after the loss of the link's gateway", async () => {
    await student.waitForFunction(async () => (await navigator.serviceWorker.getRegistration())?.active && caches.match('/'), { polling: 100 });
    const expectedIndex = await student.evaluate(() => session.self.index);
    cluster.killFirstGateway();
    await student.evaluate(() => session.setHand(true));
    await student.reload();
    await student.waitForFunction(() => globalThis.session?.state === 'joined');
    assert.equal(await student.evaluate(() => session.self.index), expectedIndex);
  });

  await context.test("a member who has left joins again while the link's gateway is down", async () => {
    for (const selector of ['#leave', '#rejoin']) await student.locator(selector).click();
    await student.waitForSelector('#join', { visible: true });
    await student.reload();
    await student.locator('#join').click();
    await student.waitForFunction(() => globalThis.session?.state === 'joined');
  });
});
