// Times the meeting page, the dashboard and the connection test in Chromium, and prints one table row per member count:
//   make build && node --experimental-websocket web/tools/measure_pages.js 30 3000
// One teacher publishes, and the other members have a WebSocket but no media. A join lasts from the click until the
// teacher's first picture, without loading the page. journal/interface-timing.md has results.

import { once } from 'node:events';
import { setTimeout as sleep } from 'node:timers/promises';
import { joinMeeting, launchChromium, openPage, waitForVideo } from '../test/support/browser.js';
import { startCluster } from '../test/support/cluster.js';

const REPETITION_COUNT = 5;
const CHANGE_COUNT = 50;
const CHANGE_INTERVAL_MS = 120;
const JOIN_BATCH_SIZE = 100;
const DASHBOARD_POLL_COUNT = 5;

const getMedian = (values) => values.toSorted((first, second) => first - second)[values.length >> 1];

async function measureMedian(measureOnce) {
  const values = [];
  for (let index = 0; index < REPETITION_COUNT; index++) values.push(await measureOnce());
  return getMedian(values);
}

// Joins students that have no media and ignore what they receive. Returns their WebSockets.
async function addStudents(cluster, meeting, studentCount) {
  const [gatewayURL] = cluster.gateway_urls;
  const headers = { Authorization: `Bearer ${cluster.runCommand('token', '--api', 'measurement', '--scope', 'meetings')}` };
  const addStudent = async (index) => {
    const body = JSON.stringify({ meeting_id: meeting, participant_id: `s${index}`, name: `Student ${index}` });
    const { token } = await (await fetch(`${gatewayURL}/v1/tokens`, { method: 'POST', headers, body })).json();
    const socket = new WebSocket(`${gatewayURL}/v1/signal`, 'galemeet.v1');
    await once(socket, 'open');
    socket.send(JSON.stringify({ request_id: 1, join: { token, session_id: 'session', connection_sequence: 1 } }));
    let reply = '{}';
    while (reply === '{}') [{ data: reply }] = await once(socket, 'message');
    if (!reply.includes('"joined"')) throw new Error(`the join of student ${index} got ${reply}`);
    return socket;
  };
  const sockets = [];
  while (sockets.length < studentCount) {
    const length = Math.min(JOIN_BATCH_SIZE, studentCount - sockets.length);
    sockets.push(...(await Promise.all(Array.from({ length }, (_, index) => addStudent(sockets.length + index)))));
  }
  return sockets;
}

// Returns the milliseconds from a click on clickSelector until the first frame in which resultSelector matches.
function measureClick(page, clickSelector, resultSelector) {
  return page.evaluate(async (clickSelector, resultSelector) => {
    const isShown = (element) => element?.checkVisibility() && element.videoHeight !== 0;
    const startTime = performance.now();
    document.querySelector(clickSelector).click();
    do await new Promise((resolve) => requestAnimationFrame(() => setTimeout(resolve)));
    while (!isShown(document.querySelector(resultSelector)));
    return performance.now() - startTime;
  }, clickSelector, resultSelector);
}

// Returns the CPU milliseconds that the page's main thread spends on script, style and layout during action.
async function measureCPU(page, action) {
  const devTools = await page.createCDPSession();
  await devTools.send('Performance.enable', { timeDomain: 'threadTicks' });
  await action();
  const { metrics } = await devTools.send('Performance.getMetrics');
  await devTools.detach();
  const durations = metrics.filter(({ name }) => ['ScriptDuration', 'RecalcStyleDuration', 'LayoutDuration'].includes(name));
  return 1000 * durations.reduce((sum, { value }) => sum + value, 0);
}

async function measureMeetingPage(cluster, browser, meeting, teacher, studentSocket) {
  const joinMs = await measureMedian(async () => {
    const page = await openPage(browser, cluster.createLink({ meeting, id: 'visitor', role: 'viewer' }));
    await page.waitForSelector('#join', { visible: true });
    const durationMs = await measureClick(page, '#join', '.tile[data-member-id="teacher"] video');
    await page.evaluate(() => session.leave());
    await page.browserContext().close();
    return durationMs;
  });
  let requestID = 1;
  const measureChange = async () => (await measureCPU(teacher, async () => {
    for (let index = 0; index < CHANGE_COUNT; index++) {
      studentSocket.send(JSON.stringify({ request_id: ++requestID, change: { hand: index % 2 === 0 } }));
      await teacher.waitForFunction((text) => document.querySelector('#people .badge').textContent === text, { polling: 'mutation' }, index % 2 === 0 ? '1' : '');
      await sleep(CHANGE_INTERVAL_MS);
    }
  })) / CHANGE_COUNT;
  const changeMs = await measureChange();
  const openPeopleMs = await measureClick(teacher, '#people', '#people-list li');
  return { joinMs, changeMs, openPeopleMs, changeWithPeopleMs: await measureChange() };
}

async function measureLoad(browser, link, readySelector) {
  return measureMedian(async () => {
    const page = await openPage(browser, link);
    await page.waitForSelector(readySelector, { visible: true });
    const durationMs = await page.evaluate(() => performance.now());
    await page.browserContext().close();
    return durationMs;
  });
}

// Returns the milliseconds until the teacher's open chat shows a message of each of the first 25 students.
async function measureChat(teacher, studentSockets) {
  const senders = studentSockets.slice(0, 25);
  await teacher.click('#chat');
  const startTime = performance.now();
  senders.forEach((socket) => socket.send(JSON.stringify({ request_id: 1000, chat: { text: 'Good morning' } })));
  await teacher.waitForFunction((count) => document.querySelector('#chat-log').textContent.split('Good morning').length > count, {}, senders.length);
  return performance.now() - startTime;
}

async function measureConnectionTest(cluster, browser) {
  const link = cluster.runCommand('connection-test-link', cluster.gateway_urls[0]);
  const testLoadMs = await measureLoad(browser, link, '#gateway[data-state]');
  const page = await openPage(browser, link);
  await page.waitForSelector('#gateway[data-state]');
  return { testLoadMs, testMs: await measureClick(page, '#start', '#start[aria-disabled="false"]') };
}

async function measureDashboard(cluster, browser, meeting) {
  const page = await openPage(browser, cluster.dashboard_link);
  const loadMs = await measureMedian(async () => {
    await page.reload();
    await page.waitForSelector('#fleet', { visible: true });
    return page.evaluate(() => performance.now());
  });
  await page.type('#meeting-id', meeting);
  await page.type('#participant-id', 'teacher');
  await page.waitForSelector('#link', { visible: true });
  const pollMs = (await measureCPU(page, () => sleep(1000 * DASHBOARD_POLL_COUNT))) / DASHBOARD_POLL_COUNT;
  return { dashboardLoadMs: loadMs, dashboardPollMs: pollMs };
}

async function measurePages(context, memberCount) {
  const meeting = 'assembly';
  const cluster = await startCluster(context);
  const browser = await launchChromium(context);
  const teacher = await joinMeeting(browser, cluster.createLink({ meeting, id: 'teacher', role: 'teacher' }));
  await waitForVideo(teacher, 'teacher');
  const sockets = await addStudents(cluster, meeting, memberCount - 1);
  context.after(() => sockets.forEach((socket) => socket.close()));
  await teacher.waitForFunction((expectedCount) => session.members.length === expectedCount, {}, memberCount);
  return {
    loadMs: await measureLoad(browser, cluster.createLink({ meeting, id: 'visitor', role: 'viewer' }), '#join'),
    ...(await measureMeetingPage(cluster, browser, meeting, teacher, sockets.at(-1))),
    chatMs: await measureChat(teacher, sockets),
    ...(await measureDashboard(cluster, browser, meeting)),
    ...(await measureConnectionTest(cluster, browser)),
  };
}

const rows = {};
for (const memberCount of process.argv.slice(2).map(Number)) {
  const cleanups = [];
  try {
    const figures = await measurePages({ after: (cleanup) => cleanups.push(cleanup) }, memberCount);
    rows[memberCount] = Object.fromEntries(Object.entries(figures).map(([name, value]) => [name, Number(value.toFixed(1))]));
  } finally {
    for (const cleanup of cleanups.toReversed()) await cleanup();
  }
}
console.table(rows);
