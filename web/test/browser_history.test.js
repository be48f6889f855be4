import assert from 'node:assert/strict';
import { mkdtempSync, readFileSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { test } from 'node:test';
import { launchChromiumWithCapture } from './support/browser.js';
import { startCluster } from './support/cluster.js';
import { expectFailure } from './support/known_bug.js';

test('the history database of Chromium holds no token after a join', async (context) => {
  const cluster = await startCluster(context);
  const [gatewayURL] = cluster.gateway_urls;
  let token = cluster.createToken({ id: 'viewer', role: 'viewer' });
  // The other tests use private windows, which record no history.
  const checkHistory = async (subtest, openMeeting, useMeeting = () => {}) => {
    const profileDirectory = mkdtempSync(join(tmpdir(), 'galemeet-profile-'));
    const browser = await launchChromiumWithCapture(subtest, [], [`--user-data-dir=${profileDirectory}`]);
    subtest.after(() => rmSync(profileDirectory, { recursive: true, maxRetries: 10 }));
    const page = await browser.newPage();
    page.setDefaultTimeout(0);
    await openMeeting(page);
    await page.locator('#join').click();
    await page.waitForFunction(() => globalThis.session?.state === 'joined');
    await useMeeting(page);
    await browser.close();
    const database = readFileSync(join(profileDirectory, 'Default', 'History'));
    assert.ok(database.includes(gatewayURL), 'the history database has no visit');
    assert.ok(!database.includes(token), 'the history database has the token');
  };

  await context.test('from a posted form', (subtest) => checkHistory(subtest, async (page) => {
    await page.setContent(`<form method="post" action="${gatewayURL}/join"><button name="token" value="${token}">Open</button></form>`);
    await Promise.all([page.waitForNavigation(), page.click('button')]);
  }));

  await context.test('from a redirect link, with a reload and a rejoin', (subtest) => checkHistory(subtest, async (page) => {
    const headers = { authorization: `Bearer ${cluster.runCommand('token', '--api', 'portal', '--scope', 'meetings')}` };
    const body = JSON.stringify({ meeting_id: 'biology', participant_id: 'viewer', role: 'viewer' });
    const issued = await (await fetch(`${gatewayURL}/v1/tokens`, { method: 'POST', headers, body })).json();
    token = issued.token;
    await page.goto(issued.redirect_link);
    assert.equal((await fetch(issued.redirect_link.slice(0, -4))).status, 403);
  }, async (page) => {
    assert.equal(page.url(), `${gatewayURL}/`);
    await page.reload();
    await page.waitForFunction(() => globalThis.session?.state === 'joined');
    await page.evaluate(() => void session.leave());
    await Promise.all([page.waitForNavigation(), page.locator('#rejoin').click()]);
    await page.locator('#join').click();
    await page.waitForFunction(() => globalThis.session?.state === 'joined');
  }));

  await context.test('from a link', (subtest) =>
    expectFailure('link-stays-in-browser-history', /has the token/, () => checkHistory(subtest, (page) => page.goto(`${gatewayURL}/#token=${token}`))));
});
