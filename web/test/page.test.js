import assert from 'node:assert/strict';
import { test } from 'node:test';
import { joinMeeting, launchChromium, openPage, waitForText, waitUntil } from './support/browser.js';
import { startCluster } from './support/cluster.js';

const PHONE_VIEWPORT = { width: 360, height: 640, isMobile: true, hasTouch: true };
const STUDENT_IDS = Array.from({ length: 8 }, (_, index) => `s${index}`);

// Runs in a page. Joins one member without media for each token.
function joinWithoutMedia(tokens) {
  globalThis.sockets = tokens.map((token) => {
    const socket = new WebSocket('/v1/signal', 'galemeet.v1');
    const sendJoin = () => socket.send(JSON.stringify({ request_id: 1, join: { token, session_id: 'session', connection_sequence: 1 } }));
    socket.onopen = sendJoin;
    socket.onmessage = ({ data }) => {
      const { error } = JSON.parse(data);
      if (error) setTimeout(sendJoin, error.retry_after_ms);
    };
    return socket;
  });
}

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
  const runWhilePaused = async (role, action) => {
    const signalNodes = (signal) => cluster.processes.filter((node) => node.role === role).forEach(({ pid }) => process.kill(pid, signal));
    signalNodes('SIGSTOP');
    try {
      return await action();
    } finally {
      signalNodes('SIGCONT');
    }
  };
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
    await runWhilePaused('gateway', () => waitForText(phone, '#status', 'Reconnecting'));
    await phone.waitForFunction(() => session.state === 'joined');
    assert.equal(await getMemberIndex(), expectedIndex);
  });
});
