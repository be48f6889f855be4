import assert from 'node:assert/strict';
import { test } from 'node:test';
import { joinMeeting, launchChromium, openPage, waitForText, waitUntil } from './support/browser.js';
import { startCluster } from './support/cluster.js';
import { joinWithoutMedia } from './support/members.js';

const PHONE_VIEWPORT = { width: 360, height: 640, isMobile: true, hasTouch: true };
const STUDENT_IDS = Array.from({ length: 8 }, (_, index) => `s${index}`);

const listTileIDs = (page) => page.$$eval('#tiles .tile', (tiles) => tiles.map((tile) => tile.dataset.memberId));

// Returns the shown controls and tiles that are partly outside the viewport.
function listClippedElements(page) {
  return page.$$eval('button, .tile', (elements, { width, height }) => elements.filter((element) => {
    const { left, top, right, bottom } = element.getBoundingClientRect();
    return element.checkVisibility() && (left < 0 || top < 0 || right > width + 1 || bottom > height + 1);
  }).map((element) => element.id || element.className), PHONE_VIEWPORT);
}

test("the meeting page's views and states, on a phone", async (context) => {
  const cluster = await startCluster(context);
  const browser = await launchChromium(context);
  const joinByPhone = (id) => joinMeeting(browser, cluster.createLink({ id, role: 'viewer' }), (page) => page.setViewport(PHONE_VIEWPORT));
  const { runWhilePaused } = cluster;
  const phone = await joinByPhone('viewer');
  await phone.waitForSelector('#gallery', { visible: true });

  await context.test('the gallery pages through all members, and a pinned one gets the main tile', async () => {
    const students = await openPage(browser, cluster.gateway_urls[0]);
    await students.evaluate(joinWithoutMedia, STUDENT_IDS.map((id) => cluster.createToken({ id })));
    await waitUntil('all students are members', () => phone.evaluate((count) => session.members.length === count, STUDENT_IDS.length + 1));
    await phone.tap('#gallery');
    await waitForText(phone, '#page-number', '1 / 2');
    const firstPageIDs = await listTileIDs(phone);
    assert.deepEqual(await listClippedElements(phone), []);
    await phone.tap('#next-page');
    await waitForText(phone, '#page-number', '2 / 2');
    const secondPageIDs = await listTileIDs(phone);
    assert.deepEqual([...firstPageIDs, ...secondPageIDs].sort(), STUDENT_IDS);
    await phone.tap(`.tile[data-member-id="${secondPageIDs[0]}"] .pin`);
    await phone.waitForSelector(`.tile.main[data-member-id="${secondPageIDs[0]}"] .pin[aria-pressed="true"]`);
    assert.deepEqual(await listClippedElements(phone), []);
  });

  await context.test('a name in People is pinned, and the Tab key skips the stage that the panel covers', async () => {
    await phone.tap('#people');
    await phone.locator('#people-list [data-member-id="s2"] .pin-member[aria-pressed="false"]').click();
    await phone.waitForSelector('#people-list [data-member-id="s2"] .pin-member[aria-pressed="true"]');
    for (let pressCount = 0; pressCount < 30; pressCount++) {
      await phone.keyboard.press('Tab');
      assert.ok(await phone.evaluate(() => {
        const { x, y, width, height } = document.activeElement.getBoundingClientRect();
        return document.activeElement.contains(document.elementFromPoint(x + width / 2, y + height / 2));
      }));
    }
    await phone.keyboard.press('Escape');
    await phone.waitForSelector('.tile.main[data-member-id="s2"]', { visible: true });
  });

  await context.test('a speaker who is not on the stage is named', async () => {
    const speaker = await joinMeeting(browser, cluster.createLink({ id: 'speaker', name: 'Sam Speaker' }));
    await speaker.locator('#camera[aria-pressed="true"]').click();
    await waitForText(phone, '#hidden-speaker', 'Sam Speaker');
    await phone.$$eval('.pin[aria-pressed="true"]', (pins) => pins.forEach((pin) => pin.click()));
    await phone.waitForSelector('.tile.main[data-member-id="speaker"]');
    await phone.waitForSelector('#hidden-speaker', { hidden: true });
    await speaker.click('#leave');
  });

  await context.test('a returning participant fetches only the page', async () => {
    await phone.goto('about:blank');
    await phone.goBack();
    await phone.waitForFunction(() => globalThis.session?.state === 'joined');
    await phone.reload();
    await phone.waitForFunction(() => globalThis.session?.state === 'joined');
    const entries = await phone.evaluate(() => performance.getEntriesByType('resource').map(({ name, transferSize }) => ({ name, transferSize })));
    assert.ok(entries.length > 20);
    assert.deepEqual(entries.filter(({ transferSize }) => transferSize > 0), []);
  });

  await context.test('a refused join says so and is retried', async () => {
    const latecomer = await runWhilePaused('global-controller', async () => {
      const page = await joinByPhone('latecomer');
      await waitForText(page, '#status', 'Retrying automatically');
      return page;
    });
    await latecomer.waitForFunction(() => session.state === 'joined');
  });

  await context.test('silent gateways show as reconnecting, and the session resumes', async () => {
    const getMemberIndex = () => phone.evaluate(() => session.self.index);
    const expectedIndex = await getMemberIndex();
    await phone.evaluate(() => {
      const { send } = WebSocket.prototype;
      WebSocket.prototype.send = function (text) {
        globalThis.lastJoin = JSON.parse(text).join ?? globalThis.lastJoin;
        send.call(this, text);
      };
    });
    await runWhilePaused('gateway', () => waitForText(phone, '#status', 'Reconnecting'));
    await phone.waitForFunction(() => session.state === 'joined');
    assert.ok(await phone.evaluate(() => globalThis.lastJoin.assignment_epoch) > 0, 'the resume has no assignment_epoch');
    assert.equal(await getMemberIndex(), expectedIndex);
  });
});
