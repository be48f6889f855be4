import assert from 'node:assert/strict';
import { execFileSync, spawn } from 'node:child_process';
import { once } from 'node:events';
import { mkdtempSync, rmSync, writeFileSync } from 'node:fs';
import { connect } from 'node:net';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { test } from 'node:test';
import { findExecutable, getForwarderCandidate, getLocalCandidate, joinMeeting, launchChromium, launchFirefox, openPage, waitForVideo, waitUntil } from '../support/browser.js';
import { BINARY } from '../support/cluster.js';
import { getConnectionCount, recordConnections, waitForOtherForwarder } from '../support/rehoming.js';
import { addTURNHosts, createHomeNetwork, createTLSOnlyNetwork, deploySite, runShell, TURN_ADDRESSES } from '../support/site.js';

const [TURN_ADDRESS] = TURN_ADDRESSES;
const SECRET = 'a-test-secret-of-at-least-32-bytes';

// Runs coturn until the end of context, with the certificate that `galemeet init` has created in directory.
async function startCoturn(context, directory, ...flags) {
  const server = spawn(findExecutable('TURNSERVER', ['turnserver']), [
    '-n', '--no-cli', '--no-udp', '--no-tcp', '--no-dtls', '--no-tcp-relay', '--no-rfc5780', '--relay-threads=1', '--use-auth-secret', '--realm=galemeet',
    `--listening-ip=${TURN_ADDRESS}`, `--relay-ip=${TURN_ADDRESS}`, '--tls-listening-port=443', '--proc-user=root', '--proc-group=root',
    `--cert=${directory}/secrets/public.crt`, `--pkey=${directory}/secrets/public.key`,
    '--log-file=stdout', `--pidfile=${directory}/coturn.pid`, `--userdb=${directory}/coturn.db`, ...flags,
  ], { stdio: 'ignore' });
  context.after(() => server.kill('SIGKILL') && once(server, 'exit'));
  await waitUntil('coturn listens', () => {
    const socket = connect(443, TURN_ADDRESS);
    return once(socket, 'connect').then(() => socket.destroy(), () => false);
  });
}

test('an external TURN server relays, and its failures are not blamed on the firewall', async (context) => {
  const homePrefix = await createHomeNetwork(context);
  const schoolPrefix = await createTLSOnlyNetwork(context);
  const directory = mkdtempSync(join(tmpdir(), 'galemeet-turn-'));
  context.after(() => rmSync(directory, { recursive: true }));
  execFileSync(BINARY, ['init', directory, '--zone', `main=${TURN_ADDRESS}`, '--public-host', 'turn-1.galemeet.test']);
  const secretPath = join(directory, 'turn.secret');
  writeFileSync(secretPath, `${SECRET}\n`, { mode: 0o600 });
  addTURNHosts(directory, 1);
  const site = await deploySite(context, { extraSettings: `turn: {servers: [{url: "turns:turn-1.galemeet.test:443"}], secret_file: ${secretPath}}` });
  const [home, school] = [await launchChromium(context, homePrefix, 15), await launchChromium(context, schoolPrefix, 15)];

  const runConnectionTest = async (browser) => {
    const page = await openPage(browser, site.runCommand('connection-test-link', site.gatewayURL));
    await page.waitForSelector('#gateway[data-state]');
    await page.click('#start');
    await waitUntil('the test has ended', () => page.$eval('#start', (button) => button.ariaDisabled === 'false'));
    const results = await page.$$eval('#verdict, li', (elements) => Object.fromEntries(elements.map(({ id, dataset, innerText }) => [id, { state: dataset.state, text: innerText }])));
    await page.close();
    return results;
  };

  await context.test('nothing listens on its port', async () => {
    const { udp, turn } = await runConnectionTest(home);
    assert.deepEqual([udp.state, turn.state], ['good', 'warning']);
    assert.match(turn.text, /TURN servers are down/);
  });

  for (const [name, flags] of Object.entries({
    'it has another secret': ['--static-auth-secret=another-secret'],
    'it does not reach the forwarders': [`--static-auth-secret=${SECRET}`, '--denied-peer-ip=0.0.0.0-255.255.255.255'],
  })) {
    await context.test(name, async (subtest) => {
      await startCoturn(subtest, directory, ...flags);
      const { turn } = await runConnectionTest(home);
      assert.equal(turn.state, 'warning');
      assert.match(turn.text, /TURN servers answer, but do not relay/);
    });
  }

  await context.test('it works', async (subtest) => {
    await startCoturn(subtest, directory, `--static-auth-secret=${SECRET}`);

    // Chromium gathers relayed candidates in an ICE restart, and Firefox restarts at each adoption. Both then answer consent checks.
    await subtest.test('relayed viewers keep their connection through a failover', async (relayContext) => {
      const teacher = await joinMeeting(home, site.createLink({ id: 'teacher', role: 'teacher' }));
      const browsers = { chromium: school, firefox: await launchFirefox(relayContext, schoolPrefix) };
      const viewers = await Promise.all(Object.entries(browsers).map(([id, browser]) => joinMeeting(browser, site.createLink({ id, role: 'viewer' }), recordConnections)));
      await Promise.all(viewers.map((page) => waitForVideo(page, 'teacher')));
      const connectionCounts = await Promise.all(viewers.map(getConnectionCount));
      const { address } = await getForwarderCandidate(teacher);
      site.killForwarder(address);
      for (const page of viewers) {
        await waitForOtherForwarder(page, address);
        await waitForVideo(page, 'teacher');
        assert.equal((await getLocalCandidate(page)).address, TURN_ADDRESS);
      }
      assert.deepEqual(await Promise.all(viewers.map(getConnectionCount)), connectionCounts);
      await Promise.all([teacher, viewers[0]].map((page) => page.close()));
      await site.restartForwarder(address);
    });

    await subtest.test('neither the school nor the gateway may connect to it', async () => {
      runShell(`nft 'add table ip egress
        add chain ip egress input { type filter hook input priority 0; }
        add rule ip egress input ip daddr ${TURN_ADDRESS} tcp dport 443 drop'`);
      const { turn, verdict } = await runConnectionTest(school);
      assert.match(turn.text, /or this network blocks them/);
      assert.match(verdict.text, /Allow the connections below/);
    });
  });
});
