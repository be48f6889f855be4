import assert from 'node:assert/strict';
import { test } from 'node:test';
import { checkAccessibility } from './support/axe.js';
import { joinMeeting, launchChromium, openPage, pressButton, waitUntil } from './support/browser.js';
import { startCluster } from './support/cluster.js';
import { openSection } from './support/screens.js';

const CONTROL_ROLES = ['button', 'checkbox', 'combobox', 'textbox', 'searchbox', 'DisclosureTriangle'];

const getProperty = (node, name) => node.properties?.find((property) => property.name === name)?.value.value;

// Returns the nodes of Chromium's accessibility tree that a screen reader gets.
async function readTree(page) {
  const devTools = await page.createCDPSession();
  const { nodes } = await devTools.send('Accessibility.getFullAXTree');
  await devTools.detach();
  return nodes.filter((node) => !node.ignored);
}

async function getFocusedName(page) {
  return (await readTree(page)).find((node) => getProperty(node, 'focused') && node.role.value !== 'RootWebArea')?.name.value;
}

// Checks that every enabled control has a name of its own and that the Tab key reaches it. Returns the names.
async function checkControls(page) {
  const controls = (await readTree(page)).filter((node) => CONTROL_ROLES.includes(node.role.value) && !getProperty(node, 'disabled'));
  const labels = controls.map((node) => `${node.role.value}: ${node.name.value}`);
  assert.deepEqual(labels, [...new Set(labels)]);
  const names = controls.map((node) => node.name.value);
  assert.ok(names.length > 0 && names.every(Boolean), `a control has no name: ${labels}`);
  const reachedNames = new Set();
  for (let pressCount = 0; pressCount < 2 * names.length + 2; pressCount++) {
    await page.keyboard.press('Tab');
    reachedNames.add(await getFocusedName(page));
  }
  assert.deepEqual(names.filter((name) => !reachedNames.has(name)), []);
  await checkAccessibility(page);
  return names;
}

function waitForAnnouncement(page, expectedText) {
  return waitUntil(`a live region says ${expectedText}`, async () => {
    const nodes = await readTree(page);
    const regionIDs = nodes.filter((node) => getProperty(node, 'live')).map((node) => node.nodeId);
    return nodes.some((node) => regionIDs.includes(node.parentId) && node.name?.value.includes(expectedText));
  });
}

test('a screen reader and a keyboard reach every control of the meeting page', async (context) => {
  const cluster = await startCluster(context);
  const browser = await launchChromium(context);
  const joinAsViewer = (id) => joinMeeting(browser, cluster.createLink({ id, role: 'viewer' }));
  const teacher = await openPage(browser, cluster.createLink({ id: 'Teacher', role: 'teacher' }));
  let student;

  await context.test('the device check', async () => {
    await teacher.waitForSelector('#preview-camera[aria-pressed="true"]');
    assert.ok((await checkControls(teacher)).includes('Join the class'));
    // Encoding video is irrelevant here, and slows a small machine.
    await teacher.click('#preview-camera');
    await teacher.click('#join');
    await teacher.waitForSelector('#people', { visible: true });
    assert.equal(await getFocusedName(teacher), 'biology');
  });

  await context.test('the lobby, the roster and the class controls', async () => {
    await teacher.click('#people');
    await teacher.click('#teacher-controls summary');
    student = await joinAsViewer('Ada');
    await teacher.waitForSelector('#people-list [data-member-id="Ada"]');
    await teacher.evaluate(() => session.moderate('enable_lobby'));
    const waiting = await joinAsViewer('Ben');
    await waitForAnnouncement(waiting, 'You are in the lobby');
    await checkAccessibility(waiting);
    await joinAsViewer('Cy');
    await teacher.waitForSelector('#lobby-list [data-member-id="Cy"]');
    const names = await checkControls(teacher);
    for (const name of ['Admit: Ben', 'Deny: Cy', 'Actions for Ada', 'Keep all students muted', 'Mute all', 'End for all']) assert.ok(names.includes(name), `${name} in ${names}`);
  });

  await context.test('a raised hand is announced, and its row keeps the focus while it moves', async () => {
    await teacher.focus('#people-list [data-member-id="Ada"] .actions');
    await student.click('#hand');
    await waitForAnnouncement(teacher, 'Hand raised: Ada');
    await teacher.waitForSelector('#people-list [data-member-id="Ada"]:first-child');
    assert.equal(await getFocusedName(teacher), 'Actions for Ada');
  });

  await context.test('Escape closes a dialog and then a panel, and returns the focus', async () => {
    await teacher.keyboard.press('Enter');
    assert.deepEqual((await checkControls(teacher)).sort(), ['Allow typing captions', 'Ask to speak', 'Block microphone', 'Cancel', 'Lower hand', 'Remove', 'Remove and ban', 'Send a private message']);
    await teacher.keyboard.press('Escape');
    assert.equal(await getFocusedName(teacher), 'Actions for Ada');
    await teacher.keyboard.press('Escape');
    assert.match(await getFocusedName(teacher), /^People/);
  });

  await context.test('a poll and the breakout rooms', async () => {
    await pressButton(teacher, '#activities');
    assert.ok((await checkControls(teacher)).includes('Start poll'));
    await teacher.focus('#rooms-section summary');
    await teacher.keyboard.press('Enter');
    await teacher.select('#room-mode', 'self_select');
    assert.ok((await checkControls(teacher)).includes('Open rooms'));
    await pressButton(teacher, '#open-rooms');
    await pressButton(student, '#show-rooms');
    await pressButton(student, '[data-room="2"] .enter-room');
    await waitForAnnouncement(student, 'You are now in room 2');
    await teacher.waitForSelector('[data-room="2"] [data-member-id="Ada"]');
    assert.ok((await checkControls(teacher)).includes('Move Ada'));
    for (const selector of ['#people', '#people-list [data-member-id="Ada"] .actions', 'dialog [value="move_to_room"]', 'dialog [value="1"]']) await pressButton(teacher, selector);
    await waitForAnnouncement(student, 'You are now in room 1');
    for (const selector of ['#people-list [data-member-id="Ada"] .actions', 'dialog [value="message"]']) await pressButton(teacher, selector);
    await teacher.keyboard.type('hello\n');
    await waitForAnnouncement(student, 'private message');
  });

  await context.test('the captions', async () => {
    await openSection(teacher, 'captions');
    await teacher.type('#caption-text', 'Good morning\n');
    await waitUntil('a live region has the caption', () => teacher.$('#transcript[role="log"] .cue'));
    const names = await checkControls(teacher);
    for (const name of ['Show captions over the video', 'Speaker', 'Caption', 'Download captions']) assert.ok(names.includes(name), `${name} in ${names}`);
    assert.ok(!names.includes('Automatic captions for everyone'), 'the cluster has no speech-to-text server');
  });

  await context.test('the dashboard and its sign-in', async () => {
    for (const [link, selector] of [[cluster.dashboard_link, '#fleet'], [cluster.dashboard_link.split('#')[0], '#sign-in']]) {
      const page = await openPage(browser, link);
      await page.waitForSelector(selector, { visible: true });
      await checkAccessibility(page);
    }
  });

  await context.test('the chat and the end of the meeting', async () => {
    await student.click('#chat');
    // The page renders in a later task, which marks the messages as read.
    await student.waitForSelector('#chat-unread', { hidden: true });
    assert.ok((await checkControls(student)).includes('Message'));
    await teacher.evaluate(() => session.moderate('end'));
    await student.waitForSelector('#ended', { visible: true });
    assert.equal(await getFocusedName(student), 'The meeting has ended.');
    await checkAccessibility(student);
  });
});
