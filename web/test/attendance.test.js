import assert from 'node:assert/strict';
import { mkdtempSync, readdirSync, readFileSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { test } from 'node:test';
import { checkAccessibility } from './support/axe.js';
import { joinMeeting, launchChromium, pressButton, waitForText, waitUntil } from './support/browser.js';
import { startCluster } from './support/cluster.js';

test("a teacher downloads the lesson's attendance during it and after its end", async (context) => {
  const downloadPath = mkdtempSync(join(tmpdir(), 'galemeet-download-'));
  context.after(() => rmSync(downloadPath, { recursive: true }));
  const cluster = await startCluster(context);
  const browser = await launchChromium(context, [], 5);
  const teacher = await joinMeeting(browser, cluster.createLink({ id: 'teacher', role: 'teacher' }));
  await (await browser.target().createCDPSession()).send('Browser.setDownloadBehavior', { behavior: 'allow', downloadPath, browserContextId: teacher.browserContext().id });
  await teacher.waitForFunction(() => globalThis.session?.self);
  const student = await joinMeeting(browser, cluster.createLink({ id: 'student', role: 'viewer', name: '=Zoë' }));
  await student.waitForFunction(() => globalThis.session?.self);
  // Returns the name and the end reason of each row.
  const downloadRows = async (selector) => {
    await pressButton(teacher, selector);
    const path = join(downloadPath, await waitUntil('the file is saved', () => readdirSync(downloadPath).find((name) => /^attendance-biology-[\d-]+\.csv$/.test(name))));
    const lines = readFileSync(path, 'utf8').trim().split('\r\n');
    rmSync(path);
    await checkAccessibility(teacher);
    return lines.slice(1).map((line) => line.split(',')).map((cells) => [cells[1], cells[6]]);
  };

  await pressButton(teacher, '#people');
  await teacher.locator('#teacher-controls summary').click();
  assert.deepEqual(await downloadRows('#download-attendance'), [['teacher', ''], ["'=Zoë", '']]);
  await teacher.evaluate(() => session.moderate('end'));
  assert.deepEqual(await downloadRows('#download-final-attendance'), [['teacher', 'meeting_ended'], ["'=Zoë", 'meeting_ended']]);
  await student.waitForSelector('#ended', { visible: true });
  assert.equal(await student.$eval('#download-final-attendance', (button) => button.hidden), true);

  // Without the store, the gateway cannot know that the database has every event.
  await cluster.runWhilePaused('global-controller', async () => {
    await pressButton(teacher, '#download-final-attendance');
    await waitForText(teacher, '#notice', 'not available right now');
  });
  assert.deepEqual(readdirSync(downloadPath), []);
});
