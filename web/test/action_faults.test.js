import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { REACTION_TIME_MS } from '../page/click_guard.js';
import { joinMeeting, launchChromium, pressButton, waitForText, waitForVideo, waitUntil } from './support/browser.js';
import { startCluster } from './support/cluster.js';
import { installDevices } from './support/devices.js';
import { installSignalingFaults } from './support/members.js';

const waitForJoin = (page) => page.waitForFunction(() => globalThis.session?.state === 'joined');
const setSignaling = (page, faults) => page.evaluate((faults) => Object.assign(signaling, faults), faults);
const getFailures = (page) => page.$eval('#failed-actions', ({ innerText }) => innerText);

test('under each fault, a page applies an action or reports it', async (context) => {
  const cluster = await startCluster(context, process.env.GALEMEET_TEST_DEMO ? ['--demo'] : []);
  const browser = await launchChromium(context, [], 8);
  const headers = { authorization: `Bearer ${cluster.runCommand('token', '--api', 'portal', '--scope', 'read,meetings')}`, 'content-type': 'application/json' };
  const callAPI = (path, body) => fetch(`${cluster.gateway_urls.at(-1)}/v1/meetings/${path}`, { headers, ...(body && { method: 'POST', body: JSON.stringify(body) }) });
  const cutSignaling = (name, endFault) => async (pages, pressButtons) => {
    for (const page of pages) await setSignaling(page, { [name]: true });
    await pressButtons();
    await Promise.all(pages.map((page) => endFault(page).then(() => setSignaling(page, { [name]: false }))));
  };
  const waitForIndicator = (page) => waitForText(page, '#quality', 'interrupted');
  const reloadPage = (page) => page.reload();
  const faults = {
    'lost requests': cutSignaling('isCut', waitForIndicator),
    'lost responses': cutSignaling('isDownlinkCut', waitForIndicator),
    'lost requests and a reload': cutSignaling('isCut', reloadPage),
    'lost responses and a reload': cutSignaling('isDownlinkCut', reloadPage),
    'a paused store and a reload': (pages, pressButtons) => cluster.runWhilePaused('global-controller', () => pressButtons().then(() => Promise.all(pages.map(reloadPage)))),
    'a killed gateway': async (pages, pressButtons) => {
      await cluster.runWhilePaused('gateway', pressButtons);
      cluster.killFirstGateway();
    },
  };

  for (const [index, [name, injectFault]] of Object.entries(faults).entries()) await context.test(name, async (subtest) => {
    const meeting = `meeting-${index}`;
    const openMeeting = async (id, role) => {
      const page = await joinMeeting(browser, cluster.createLink({ meeting, id, role }), (page) =>
        Promise.all([page.evaluateOnNewDocument(installSignalingFaults), page.evaluateOnNewDocument(installDevices, {})]));
      subtest.after(() => page.close());
      return page.on('dialog', (dialog) => dialog.accept());
    };
    const [teacher, student] = await Promise.all([openMeeting('teacher', 'teacher'), openMeeting('student')]);
    await teacher.waitForFunction(() => globalThis.session?.members.filter(({ camera, microphone }) => camera && microphone).length === 2);
    for (const body of [{ action: 'enable_lobby' }, { action: 'spotlight', participant_id: 'teacher' }]) assert.equal((await callAPI(`${meeting}/moderation`, body)).status, 200);
    const guest = await openMeeting('guest', 'viewer');
    await pressButton(teacher, '#people');
    await waitForText(teacher, '#lobby-title', '(1)');
    await sleep(REACTION_TIME_MS);

    await injectFault([teacher, student], async () => {
      for (const selector of ['#lobby-list .admit', '#people-list [data-member-id="student"] .actions', 'dialog [value="spotlight"]']) await pressButton(teacher, selector);
      for (const selector of ['#microphone', '#hand', '#camera', '#camera', '#camera']) await pressButton(student, selector);
    });
    await Promise.all([teacher, student].map(waitForJoin));

    const getMember = async (id) => (await (await callAPI(meeting)).json()).roster?.members.find((member) => member.id === id);
    for (const [page, label, id, isApplied] of [
      [teacher, 'Admit', 'guest', Boolean],
      [teacher, 'Spotlight', 'student', (member) => member?.spotlighted],
      [student, 'Raise hand', 'student', (member) => member?.hand_order],
    ]) {
      // Only a reload may lose an action.
      await waitUntil(`"${label}" is applied or reported`, async () => isApplied(await getMember(id)) || (name.endsWith('reload') && (await getFailures(page)).includes(label)));
    }
    await teacher.waitForFunction(() => session.members.some(({ id, camera, microphone }) => id === 'student' && !camera && !microphone));
    await waitForVideo(student, 'teacher');
    await student.waitForSelector('.tile.main[data-member-id="teacher"] .spotlighted', { visible: true });
    assert.deepEqual(await student.$$eval('#camera, #microphone', (buttons) => buttons.map(({ ariaPressed }) => ariaPressed)), ['false', 'false']);
    assert.deepEqual(await student.evaluate(() => devices.listLiveIDs('video')), []);
    if (await getMember('guest')) await guest.waitForSelector('.tile.main[data-member-id="teacher"] .spotlighted', { visible: true });
    await teacher.waitForSelector('#status:empty');
    if (!name.endsWith('reload')) assert.deepEqual(await Promise.all([teacher, student].map(getFailures)), ['', '']);
  });
});
