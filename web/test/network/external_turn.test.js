import assert from 'node:assert/strict';
import { mkdtempSync, rmSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { test } from 'node:test';
import { launchChromium, openPage, waitUntil } from '../support/browser.js';
import { addTURNHosts, createHomeNetwork, deploySite } from '../support/site.js';

test('a dead external TURN server is not blamed on the firewall', async (context) => {
  const homePrefix = await createHomeNetwork(context);
  const directory = mkdtempSync(join(tmpdir(), 'galemeet-turn-'));
  context.after(() => rmSync(directory, { recursive: true }));
  const secretPath = join(directory, 'turn.secret');
  writeFileSync(secretPath, 'a test secret of at least 32 bytes\n', { mode: 0o600 });
  // The server's host is reachable, and nothing listens on its port.
  addTURNHosts(directory, 1);
  const site = await deploySite(context, { extraSettings: `turn: {servers: [{url: "turns:turn-1.galemeet.test:443"}], secret_file: ${secretPath}}` });

  const page = await openPage(await launchChromium(context, homePrefix), site.runCommand('connection-test-link', site.gatewayURL));
  await page.waitForSelector('#gateway[data-state]');
  await page.click('#start');
  await waitUntil('the test has ended', () => page.$eval('#start', (button) => button.ariaDisabled === 'false'));
  const getState = (selector) => page.$eval(selector, ({ dataset }) => dataset.state);
  assert.equal(await getState('#udp'), 'good');
  assert.equal(await getState('#turn'), 'warning');
  assert.match(await page.$eval('#turn', (item) => item.innerText), /TURN servers are down/);
});
