import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { REACTION_TIME_MS } from '../page/click_guard.js';
import { joinMeeting, launchChromium, openPage, waitForText, waitForVideo } from './support/browser.js';
import { startCluster } from './support/cluster.js';
import { joinWithoutMedia } from './support/members.js';

const LONG_NAME = 'Maria Alexandra Fernández-Oyelaran de la Cruz';

test("a teacher's controls act once, on the right student, and say when they are enforced", async (context) => {
  const cluster = await startCluster(context);
  const browser = await launchChromium(context, [], 10);
  const teacher = await joinMeeting(browser, cluster.createLink({ id: 'teacher', role: 'teacher' }));
  const student = await joinMeeting(browser, cluster.createLink({ id: 'student' }));
  await waitForVideo(teacher, 'student');
  const listLobbyIDs = () => teacher.$$eval('#lobby-list li', (rows) => rows.map((row) => row.dataset.memberId));
  const openControls = () => teacher.locator('#teacher-controls summary').click();
  await teacher.locator('#people').click();
  await openControls();

  await context.test('a double click on Admit or Deny does not act on the next student, whose full name is shown', async () => {
    await teacher.evaluate(() => session.moderate('enable_lobby'));
    const waiting = await openPage(browser, cluster.gateway_urls[0]);
    await waiting.evaluate(joinWithoutMedia, ['a', 'b', 'c', 'd'].map((id) => cluster.createToken({ id, name: LONG_NAME })));
    await waitForText(teacher, '#lobby-title', '(4)');
    assert.ok(await teacher.$eval('#lobby-list .name', (name) => name.scrollWidth <= name.clientWidth && name.scrollHeight <= name.clientHeight + 1));
    for (const selector of ['.admit', '.deny']) {
      const [firstID, ...expectedIDs] = await listLobbyIDs();
      await sleep(REACTION_TIME_MS);
      await teacher.hover(`#lobby-list ${selector}`);
      for (const clickCount of [1, 2]) {
        await teacher.mouse.down({ clickCount });
        await teacher.mouse.up({ clickCount });
        await teacher.waitForSelector(`#lobby-list [data-member-id="${firstID}"]`, { hidden: true });
      }
      // Requests are sent in order, so this one follows any of the second click.
      await teacher.evaluate(() => session.moderate('enable_lobby'));
      assert.equal(JSON.parse(cluster.runCommand('meeting', 'show', 'biology', '--json')).lobby.count, expectedIDs.length);
    }
  });

  await context.test("a sharing student is told so and does not outrank the teacher's screen, until the teacher forbids screens and cameras", async () => {
    await student.click('#screen');
    await student.waitForSelector('#sharing', { visible: true });
    await teacher.click('#screen');
    await teacher.waitForSelector('#sharing', { visible: true });
    await teacher.evaluate(() => session.moderate('admit', { participantID: 'viewer' }));
    const viewer = await joinMeeting(browser, cluster.createLink({ id: 'viewer', role: 'viewer' }));
    await viewer.waitForSelector('.tile.main[data-member-id="teacher"][data-kind="screen"]');
    await viewer.close();
    await teacher.click('#stop-sharing');
    await teacher.waitForFunction(() => !session.self.screen);
    await teacher.click('#setting-screens_disabled');
    await student.waitForSelector('#screen[aria-pressed="false"]:disabled');
    await student.waitForSelector('#sharing', { hidden: true });
    await teacher.click('#setting-cameras_disabled');
    await student.waitForSelector('#camera[aria-pressed="false"]:disabled');
  });

  await context.test('a mute is shown as pending while the store or a forwarder lacks it', async () => {
    const isPending = () => document.querySelector('#setting-mute_all').indeterminate && document.querySelector('#status').textContent.includes('Applying');
    await cluster.runWhilePaused('forwarder', async () => {
      await cluster.runWhilePaused('global-controller', async () => {
        await teacher.click('#setting-mute_all');
        await teacher.waitForFunction(isPending);
      });
      await teacher.waitForFunction(() => session.settings.mute_all);
      assert.ok(await teacher.evaluate(isPending));
    });
    await teacher.waitForSelector('#setting-mute_all:checked:not(:indeterminate)');
  });

  await context.test('a ban is listed after a reload, and can be lifted', async () => {
    await teacher.evaluate(() => session.moderate('ban', { participantID: 'student' }));
    await teacher.reload();
    await openControls();
    await teacher.locator('#banned-list [data-member-id="student"] .unban').click();
    await teacher.waitForSelector('#bans', { hidden: true });
  });
});
