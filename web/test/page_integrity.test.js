import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { REACTION_TIME_MS } from '../page/click_guard.js';
import { RELOAD_TIMEOUT_MS } from '../page/credential.js';
import { joinMeeting, launchChromium, openPage, pressButton, waitForText, waitForVideo, waitUntil } from './support/browser.js';
import { startCluster } from './support/cluster.js';
import { installDevices } from './support/devices.js';
import { LimitedLink } from './support/limited_link.js';
import { installSignalingFaults, joinWithoutMedia } from './support/members.js';

const waitForJoin = (page) => page.waitForFunction(() => globalThis.session?.state === 'joined');
const listLobbyIDs = (page) => page.$$eval('#lobby-list li', (rows) => rows.map((row) => row.dataset.memberId));

// Aims at selector, runs changePage, and clicks there. The click's timestamp is 300 ms after the start of changePage, however slow the machine is.
async function clickDuringChange(page, selector, changePage) {
  await sleep(REACTION_TIME_MS);
  await page.hover(selector);
  await page.evaluate(() => {
    const value = performance.now() + 300;
    addEventListener('click', (event) => Object.defineProperty(event, 'timeStamp', { value }), { capture: true, once: true });
  });
  await changePage();
  // content-visibility skips a reinserted row until the next frame, and a click then reaches none of its buttons.
  await page.evaluate(() => new Promise((resolve) => requestAnimationFrame(() => requestAnimationFrame(resolve))));
  await page.mouse.down();
  await page.mouse.up();
}

test('the pages leak no token, lose no action and act on what their user saw', async (context) => {
  const cluster = await startCluster(context);
  const browser = await launchChromium(context, [], 15);
  const joinAs = async (subtest, claims, link) => {
    const page = await joinMeeting(browser, cluster.createLink(claims), (page) =>
      Promise.all([page.evaluateOnNewDocument(installSignalingFaults), page.evaluateOnNewDocument(installDevices, {}), link?.attach(page)]));
    subtest.after(() => page.close());
    await waitForJoin(page);
    return page;
  };
  const addMembers = (page, meeting, ids) => page.evaluate(joinWithoutMedia, ids.map((id) => cluster.createToken({ meeting, id })));
  const openLobby = async (subtest, meeting, ids) => {
    const teacher = await joinAs(subtest, { meeting, id: 'teacher', role: 'teacher' });
    await teacher.evaluate(() => session.moderate('enable_lobby'));
    await teacher.locator('#people').click();
    await addMembers(teacher, meeting, ids);
    await waitForText(teacher, '#lobby-title', `(${ids.length})`);
    return teacher;
  };

  await context.test('the address and the history entries have no token, a reload works, and a tab that is reopened later is signed out', async (subtest) => {
    const pages = [[await joinAs(subtest, { meeting: 'address', id: 'teacher', role: 'teacher' }), '#people', '#ended'], [await openPage(browser, cluster.dashboard_link), '#fleet', '#sign-in']];
    for (const [page, signedInSelector, signedOutSelector] of pages) {
      await page.waitForSelector(signedInSelector, { visible: true });
      const { entries } = await (await page.createCDPSession()).send('Page.getNavigationHistory');
      assert.doesNotMatch(JSON.stringify([entries.map(({ url }) => url), await page.evaluate(() => [location.href, history.state])]), /token|eyJ/);
      await page.reload();
      await page.waitForSelector(signedInSelector, { visible: true });
      await page.evaluateOnNewDocument((unixMs) => (Date.now = () => unixMs), Date.now() + 10 * RELOAD_TIMEOUT_MS);
      await page.reload();
      await page.waitForSelector(signedOutSelector, { visible: true });
      assert.doesNotMatch(await page.evaluate(() => JSON.stringify(sessionStorage)), /eyJ[\w-]+\./);
    }
  });

  await context.test('a posted token is in no URL, and outlasts a reload', async () => {
    const page = await openPage(browser, 'about:blank');
    await page.setContent(`<form method="post" action="${cluster.gateway_urls[0]}/join"><button name="token" value="${cluster.createToken({ id: 'posted', role: 'viewer' })}">Open</button></form>`);
    await Promise.all([page.waitForNavigation(), page.click('button')]);
    await page.locator('#join').click();
    await waitForJoin(page);
    await page.reload();
    await waitForJoin(page);
    assert.equal(page.url(), `${cluster.gateway_urls[0]}/`);
    await page.close();
  });

  await context.test('a link works as mail programs change it', async () => {
    const link = cluster.createLink({ id: 'reader', role: 'viewer' });
    for (const variant of [link.replace('#', '%23'), link.replace('#token=', '%23token%3D'), ...['%20', '.', ')', ']', '>', ').'].map((suffix) => link + suffix)]) {
      const page = await openPage(browser, variant);
      assert.equal(await (await page.waitForSelector('main:not([hidden])')).evaluate(({ id }) => id), 'device-check', variant);
      await page.close();
    }
  });

  await context.test('a ban and a raised hand that a reload interrupts are reported until they are dismissed or repeated', async (subtest) => {
    const teacher = await joinAs(subtest, { meeting: 'pending', id: 'teacher', role: 'teacher' });
    const student = await joinAs(subtest, { meeting: 'pending', id: 'student', name: 'Student 1' });
    const dialogTypes = [];
    teacher.on('dialog', (dialog) => dialogTypes.push(dialog.type()) && dialog.accept());
    for (const selector of ['#people', '#people-list [data-member-id="student"] .actions']) await teacher.locator(selector).click();
    for (const [page, selector, expectedText] of [[teacher, 'dialog [value="ban"]', 'Remove and ban Student 1'], [student, '#hand', 'Raise hand']]) {
      await page.evaluate(() => (signaling.isCut = true));
      await pressButton(page, selector);
      await page.reload();
      await waitForJoin(page);
      assert.match(await page.$eval('#failed-actions', ({ innerText }) => innerText), new RegExp(`^${expectedText}\\s+This was not (confirmed|done)`));
    }
    assert.deepEqual(dialogTypes, ['beforeunload']);
    for (const [page, selector] of [[teacher, '#failed-actions .dismiss'], [student, '#hand']]) {
      await pressButton(page, selector);
      await page.waitForSelector('#failed-actions ul:empty');
    }
  });

  await context.test('an action that is pending when the teacher leaves is reported on the end screen', async (subtest) => {
    const teacher = await openLobby(subtest, 'leaving', ['a']);
    await teacher.evaluate(() => (signaling.isCut = true));
    for (const selector of ['#lobby-list .admit', '#leave']) await pressButton(teacher, selector);
    await teacher.waitForSelector('#ended', { visible: true });
    await waitForText(teacher, '#failed-actions', 'Admit a');
  });

  await context.test('a click does not admit the student whose row has just moved under the pointer', async (subtest) => {
    const teacher = await openLobby(subtest, 'lobby', ['a', 'b', 'c']);
    const [firstID, ...expectedIDs] = await listLobbyIDs(teacher);
    await clickDuringChange(teacher, '#lobby-list .admit', async () => {
      await teacher.evaluate((participantID) => session.moderate('remove', { participantID }), firstID);
      await waitForText(teacher, '#lobby-title', '(2)');
    });
    await waitForText(teacher, '#notice', 'nothing was done');
    assert.deepEqual(await listLobbyIDs(teacher), expectedIDs);
  });

  await context.test('"Admit all" omits a student who has just arrived', async (subtest) => {
    const teacher = await openLobby(subtest, 'arrival', ['early']);
    await clickDuringChange(teacher, '#admit-all', async () => {
      await addMembers(teacher, 'arrival', ['late']);
      await waitForText(teacher, '#lobby-title', '(2)');
    });
    await teacher.waitForSelector('#lobby-list [data-member-id="early"]', { hidden: true });
    assert.deepEqual(await listLobbyIDs(teacher), ['late']);
  });

  await context.test('a click follows neither a row that a raised hand has moved, nor a hand that the teacher has just lowered', async (subtest) => {
    const teacher = await joinAs(subtest, { meeting: 'rows', id: 'teacher', role: 'teacher' });
    const student = await joinAs(subtest, { meeting: 'rows', id: 'student' });
    await teacher.locator('#people').click();
    await teacher.waitForSelector('#people-list [data-member-id="student"]');
    await clickDuringChange(teacher, '#people-list .pin-member', async () => {
      await student.click('#hand');
      await teacher.waitForSelector('#people-list [data-member-id="student"]:first-child');
    });
    await waitForText(teacher, '#notice', 'nothing was done');
    await clickDuringChange(student, '#hand', async () => {
      await teacher.evaluate(() => session.moderate('lower_hand', { participantID: 'student' }));
      await student.waitForSelector('#hand[aria-pressed="false"]');
    });
    await waitForText(student, '#notice', 'nothing was done');
  });

  await context.test('the chat follows new messages after a rotation, and marks those below the view', async (subtest) => {
    const teacher = await joinAs(subtest, { meeting: 'chat', id: 'teacher', role: 'teacher' });
    const phone = await joinAs(subtest, { meeting: 'chat', id: 'phone', role: 'viewer' });
    const sendChat = (text) => teacher.evaluate((text) => session.sendChat(text), text).then(() => waitForText(phone, '#chat-log', text));
    const rotatePhone = (width, height) => phone.setViewport({ width, height }).then(() => phone.evaluate(() => new Promise((resolve) => requestAnimationFrame(() => requestAnimationFrame(resolve)))));
    const waitForLogEnd = () => phone.waitForFunction((log = document.querySelector('#chat-log')) => log.scrollHeight - log.scrollTop - log.clientHeight < 2);
    await rotatePhone(360, 640);
    await pressButton(phone, '#chat');
    for (let index = 0; index < 6; index++) await sendChat(`${index} ${'long line '.repeat(30)}`);
    await rotatePhone(740, 340);
    await sendChat('in landscape');
    await rotatePhone(360, 640);
    await sendChat('in portrait');
    await waitForLogEnd();
    await phone.$eval('#chat-log', (log) => (log.scrollTop = 0));
    await sendChat('below the view');
    await waitForText(phone, '#chat .badge', '1');
    await pressButton(phone, '#chat-unread');
    await waitForLogEnd();
    await phone.waitForSelector('#chat .badge:empty');
  });

  await context.test('the indicator follows the uplink, the downlink and the signaling', async (subtest) => {
    const link = new LimitedLink(subtest);
    await joinAs(subtest, { meeting: 'quality', id: 'student' });
    const teacher = await joinAs(subtest, { meeting: 'quality', id: 'teacher', role: 'teacher' }, link);
    await waitForVideo(teacher, 'student');
    for (const [loss, share, expectedText] of [[link.uplinkLoss, 0.3, 'poor'], [link.downlinkLoss, 0.3, 'poor'], [link.downlinkLoss, 1, 'interrupted']]) {
      await waitForText(teacher, '#quality', 'good');
      loss.share = share;
      await waitForText(teacher, '#quality', expectedText);
      loss.share = 0;
    }
    await waitForText(teacher, '#quality', 'good');
    await teacher.evaluate(() => (signaling.isCut = true));
    await waitForText(teacher, '#status', 'Reconnecting');
    assert.equal(await teacher.$eval('#quality', ({ textContent }) => textContent), 'Connection: interrupted');
  });

  await context.test('tiles that were removed leave no nodes behind', async (subtest) => {
    const viewer = await joinAs(subtest, { meeting: 'leak', id: 'viewer', role: 'viewer' });
    await joinAs(subtest, { meeting: 'leak', id: 'teacher', role: 'teacher' });
    await addMembers(viewer, 'leak', Array.from({ length: 32 }, (_, index) => `s${index}`));
    await viewer.waitForFunction(() => session.members.length === 34);
    const pressButton = (selector) => viewer.evaluate((selector) => document.querySelector(selector).click(), selector);
    await pressButton('#gallery');
    const devTools = await viewer.createCDPSession();
    const countNodesAfterPaging = async (roundCount) => {
      for (let round = 0; round < roundCount; round++) {
        await pressButton('#previous-page');
        await viewer.waitForFunction(() => document.querySelector('.tile[data-member-id="teacher"] video')?.videoHeight > 0);
        await pressButton('#next-page');
      }
      return countNodes();
    };
    const countNodes = () => devTools.send('HeapProfiler.collectGarbage').then(async () => (await viewer.metrics()).Nodes);
    const initialCount = await countNodesAfterPaging(1);
    await countNodesAfterPaging(4);
    await waitUntil(`the page has at most ${initialCount} nodes`, async () => (await countNodes()) <= initialCount);
  });
});
