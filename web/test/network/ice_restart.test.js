import assert from 'node:assert/strict';
import { test } from 'node:test';
import { getLocalCandidate, joinMeeting, launchChromium, launchFirefox, waitForVideo, waitUntil } from '../support/browser.js';
import { getConnectionCount, recordConnections, recordFrames, summarizeFrames } from '../support/rehoming.js';
import { createHomeNetwork, deploySite, FORWARDER_ADDRESSES, runShell } from '../support/site.js';

test('a port from an ICE restart proves its consent, and the connection continues there', async (context) => {
  const homePrefix = await createHomeNetwork(context);
  const site = await deploySite(context);
  // Without ICE-TCP, which needs no consent check, only a new UDP port can replace a blocked one.
  runShell(`nft 'add table ip filter
    add chain ip filter input { type filter hook input priority 0; }
    add rule ip filter input iifname "site" ip daddr { ${FORWARDER_ADDRESSES.join(', ')} } meta l4proto tcp drop'`);
  runShell(`nft 'add table ip home; add chain ip home input { type filter hook input priority 0; }'`, homePrefix);
  await joinMeeting(await launchChromium(context, [], 15), site.createLink({ id: 'teacher', role: 'teacher' }));
  const browsers = { chromium: await launchChromium(context, homePrefix), firefox: await launchFirefox(context, homePrefix) };

  await Promise.all(Object.entries(browsers).map(async ([id, browser]) => {
    const page = await joinMeeting(browser, site.createLink({ id, role: 'viewer' }), recordConnections);
    for (const restartCount of [1, 2]) {
      await waitForVideo(page, 'teacher');
      await recordFrames(page, 'teacher');
      // The page restarts ICE only after media has flowed for some polls.
      await page.waitForFunction(() => globalThis.recordedFrames.length > 20);
      const [{ port }, connectionCount] = [await getLocalCandidate(page), await getConnectionCount(page)];
      runShell(`nft 'add rule ip filter input iifname "site" udp sport ${port} drop'`);
      runShell(`nft 'add rule ip home input udp dport ${port} drop'`, homePrefix);
      await waitUntil(`${id} has left port ${port}`, async () => ![port, undefined].includes((await getLocalCandidate(page))?.port));
      await waitForVideo(page, 'teacher');
      context.diagnostic(`${id}, restart ${restartCount}: longest gap ${(await summarizeFrames(page, 0)).longestGapMs} ms`);
      assert.equal(await getConnectionCount(page), connectionCount, `${id} has opened a new connection`);
    }
  }));
});
