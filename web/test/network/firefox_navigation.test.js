import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { launchFirefox, waitUntil } from '../support/browser.js';
import { callFixture, openClientPage } from '../support/client_page.js';
import { createHomeNetwork, deploySite } from '../support/site.js';

test('a Firefox page that navigates away turns its sources off', async (context) => {
  await createHomeNetwork(context);
  const site = await deploySite(context);
  const browser = await launchFirefox(context);
  const [viewer, teacher] = [await openClientPage(browser, site), await openClientPage(browser, site)];
  for (const [page, id] of [[viewer, 'viewer'], [teacher, 'teacher']]) {
    await page.bringToFront();
    await callFixture(page, 'listen', id, site.createToken({ meeting: 'navigation', id }));
  }
  await teacher.evaluate(() => {
    addEventListener('pagehide', () => fixture.sessions.teacher.suspend());
    return fixture.sessions.teacher.publish('screen', fixture.createCamera(320, 180, 5));
  });
  const hasScreen = () => viewer.evaluate(() => fixture.sessions.viewer.members.some((member) => member.screen));
  await waitUntil('the screen is on', hasScreen);
  await teacher.evaluate(() => void setTimeout(() => location.assign('/icon.svg')));
  await sleep(5000);
  assert.ok(!(await hasScreen()), 'the screen is still on');
});
