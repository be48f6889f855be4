// Prints what one meeting page retains after each of eight compressed lessons.
// Usage: node web/tools/measure_day.js

import { readFileSync } from 'node:fs';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { joinMeeting, launchChromium } from '../test/support/browser.js';
import { callFixture, openClientPage } from '../test/support/client_page.js';
import { startCluster } from '../test/support/cluster.js';

const LESSON_COUNT = 8;
const CAMERA_COUNT = 12;
const VIEW_CHANGE_COUNT = 60;

await test('a school day', async (context) => {
  const cluster = await startCluster(context);
  const browser = await launchChromium(context);
  const page = await joinMeeting(browser, cluster.createLink({ id: 'viewer', role: 'viewer' }));
  const students = await openClientPage(await launchChromium(context), { gatewayURL: cluster.gateway_urls[0] });
  const [pageTools, browserTools] = [await page.createCDPSession(), await browser.target().createCDPSession()];
  for (let lessonNumber = 1; lessonNumber <= LESSON_COUNT; lessonNumber++) {
    for (let index = 0; index < CAMERA_COUNT; index++) {
      const id = `student-${lessonNumber}-${index}`;
      await students.evaluate((id, token) => fixture.join(id, token, { camera: fixture.createCamera(160, 90, 10, 2) }), id, cluster.createToken({ id }));
    }
    for (let index = 0; index < VIEW_CHANGE_COUNT; index++) {
      await page.evaluate(() => document.querySelectorAll('#gallery, #people').forEach((button) => button.click()));
      await sleep(index % 2 === 0 ? 700 : 50);
    }
    await callFixture(students, 'leaveAll');
    await page.waitForFunction(() => session.members.length === 1);
    for (let index = 0; index < 3; index++) await sleep(500).then(() => pageTools.send('HeapProfiler.collectGarbage'));
    const { Nodes: nodeCount, JSEventListeners: listenerCount, JSHeapUsedSize: heapBytes } = await page.metrics();
    const renderers = (await browserTools.send('SystemInfo.getProcessInfo')).processInfo.filter(({ type }) => type === 'renderer');
    const residentKiB = Math.max(...renderers.map(({ id }) => Number(readFileSync(`/proc/${id}/status`, 'utf8').match(/RssAnon:\s+(\d+)/)[1])));
    console.log(JSON.stringify({ lessonNumber, nodeCount, listenerCount, heapBytes, residentKiB }));
  }
});
