import assert from 'node:assert/strict';
import { test } from 'node:test';
import { checkAccessibility } from '../support/axe.js';
import { launchChromium, launchFirefox, openPage, waitUntil } from '../support/browser.js';
import { createHomeNetwork, createTLSOnlyNetwork, deploySite, FORWARDER_ADDRESSES, runShell, TURN_ADDRESSES } from '../support/site.js';

async function runTest(page) {
  await page.waitForSelector('#gateway[data-state]');
  await page.click('#start');
  await waitUntil('the test has ended', () => page.$eval('#start', (button) => button.ariaDisabled === 'false'));
  return page.$$eval('#verdict, li', (elements) => Object.fromEntries(elements.map(({ id, dataset }) => [id, dataset.state])));
}

// Firefox reports a blocked path as an error of the page.
function permitICEFailures(page) {
  page.removeAllListeners('pageerror').on('pageerror', (error) => setImmediate(() => assert.match(error.message, /ICE failed/)));
}

const getText = (page, selector) => page.$eval(selector, (element) => element.textContent);

test('the connection test tells what each network permits', async (context) => {
  const homePrefix = await createHomeNetwork(context);
  const schoolPrefix = await createTLSOnlyNetwork(context);
  runShell('tc qdisc add dev school root tbf rate 10mbit burst 32kb latency 50ms');
  const site = await deploySite(context, { turnCount: 2 });
  const link = site.runCommand('connection-test-link', site.gatewayURL);
  const [home, school] = await Promise.all([launchFirefox(context, homePrefix), launchChromium(context, schoolPrefix)]);
  const [homePage, schoolPage] = await Promise.all([openPage(home, link, permitICEFailures), openPage(school, link)]);
  const allGood = { verdict: 'good', gateway: 'good', udp: 'good', tcp: 'good', turn: 'good', bandwidth: 'good', camera: 'good', microphone: 'good' };
  await checkAccessibility(schoolPage);

  const testHomeNetwork = async () => {
    assert.deepEqual(await runTest(homePage), allGood);
    runShell(`nft 'add table ip home
      add chain ip home output { type filter hook output priority 0; }
      add rule ip home output ip daddr { ${[...FORWARDER_ADDRESSES, ...TURN_ADDRESSES].join(', ')} } drop'`, homePrefix);
    assert.deepEqual(await runTest(homePage), { ...allGood, verdict: 'bad', udp: 'bad', tcp: 'bad', turn: 'bad' });
  };

  const [schoolStates] = await Promise.all([runTest(schoolPage), testHomeNetwork()]);
  assert.deepEqual(schoolStates, { ...allGood, verdict: 'warning', udp: 'bad', tcp: 'bad' });
  context.diagnostic(await getText(schoolPage, '#bandwidth span'));
  assert.ok(parseFloat(await getText(schoolPage, '#bandwidth span')) <= 10, 'the download rate is within that of the line');
  assert.deepEqual(await schoolPage.$$eval('td:has(code)', (cells) => cells.map((cell) => cell.textContent.replace('\u00a0', ' ').trim())), [
    'TCP 443', '192.0.2.2',
    'UDP 10000-10001', '192.0.2.3 192.0.2.4',
    'TCP 443', '192.0.2.3 192.0.2.4',
    'TCP 443', 'turn-1.galemeet.test turn-2.galemeet.test',
  ]);
  for (const [width, height] of [[1366, 650], [360, 640]]) {
    await schoolPage.setViewport({ width, height });
    assert.ok(await schoolPage.evaluate(() => document.documentElement.scrollWidth <= innerWidth), `the page fits ${width} px`);
    await checkAccessibility(schoolPage);
  }

  await context.test("dead TURN servers are not blamed on the school's firewall", async () => {
    for (const address of TURN_ADDRESSES) site.killTURNServer(address, 'SIGKILL');
    assert.equal((await runTest(schoolPage)).turn, 'warning');
    assert.match(await getText(schoolPage, '#verdict'), /The service cannot run the test/);
    assert.doesNotMatch(await getText(schoolPage, '#firewall'), /turn-1/);
  });

  const lessonPage = await openPage(home, `${site.gatewayURL}/connection-test.html#token=${site.createToken({ id: 'emma' })}`);
  assert.equal((await runTest(lessonPage)).gateway, 'pending');
  assert.match(await getText(lessonPage, '#verdict'), /This link is incomplete or has expired/);
});
