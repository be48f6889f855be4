import assert from 'node:assert/strict';
import { once } from 'node:events';
import { connect, createServer } from 'node:net';
import { test } from 'node:test';
import { launchChromium, launchFirefox } from '../support/browser.js';
import { callFixture, openClientPage } from '../support/client_page.js';
import { createHomeNetwork, deploySite } from '../support/site.js';

// Returns the URL of a proxy for the gateway. Its first connection passes nothing after TCP's handshake.
async function startStallingProxy(context, gatewayURL) {
  const { hostname } = new URL(gatewayURL);
  const sockets = [];
  const server = createServer((client) => {
    if (sockets.push(client.on('error', () => {})) === 1) return;
    const gateway = connect(443, hostname).on('error', () => {});
    sockets.push(gateway);
    client.pipe(gateway).pipe(client);
  });
  await once(server.listen(0, hostname), 'listening');
  context.after(() => {
    server.close();
    for (const socket of sockets) socket.destroy();
  });
  return `https://${hostname}:${server.address().port}`;
}

test('a WebSocket that stalls in its handshakes is replaced before its timeout', async (context) => {
  await createHomeNetwork(context);
  const site = await deploySite(context);
  for (const [id, launchBrowser] of Object.entries({ chromium: launchChromium, firefox: launchFirefox })) {
    await context.test(id, async (subtest) => {
      const page = await openClientPage(await launchBrowser(subtest), site);
      // A cluster that has just started can refuse a meeting's first join.
      await callFixture(page, 'join', 'host', site.createToken({ meeting: 'stall', id: 'host' }));
      const { states, durationMs } = await page.evaluate(async (gatewayURL, token) => {
        const { MeetingSession } = await import('/client/galemeet.js');
        const [session, states] = [new MeetingSession({ gatewayURLs: [gatewayURL], token }), new Set()];
        session.addEventListener('change', () => states.add(session.state));
        await session.join();
        const startTimeMs = performance.now();
        while (session.state !== 'joined') await fixture.sleep(20);
        return { states: [...states], durationMs: Math.round(performance.now() - startTimeMs) };
      }, await startStallingProxy(subtest, site.gatewayURL), site.createToken({ meeting: 'stall', id }));
      subtest.diagnostic(`joined after ${durationMs} ms`);
      // The timeout is reported as a refusal.
      assert.deepEqual(states, ['joining', 'joined']);
    });
  }
});
