import assert from 'node:assert/strict';
import { test } from 'node:test';
import { getForwarderCandidate, joinMeeting, launchChromium, launchFirefox, waitForAudio, waitForVideo } from '../support/browser.js';
import { getConnectionCount, recordConnections, waitForOtherForwarder } from '../support/rehoming.js';
import { createHomeNetwork, deploySite } from '../support/site.js';

test('Chromium and Firefox start to publish on a transport that was adopted while they sent nothing', async (context) => {
  const homePrefix = await createHomeNetwork(context);
  const site = await deploySite(context);
  const chromium = await joinMeeting(await launchChromium(context, homePrefix), site.createLink({ id: 'chromium', role: 'teacher' }), recordConnections);
  const firefox = await joinMeeting(await launchFirefox(context), site.createLink({ id: 'firefox' }), recordConnections);
  const viewers = [[chromium, 'firefox'], [firefox, 'chromium']];
  for (const [page, otherID] of viewers) await waitForVideo(page, otherID);
  for (const [page] of viewers) await page.evaluate(() => Promise.all(['microphone', 'camera'].map((kind) => globalThis.session.publish(kind, null))));

  const { address } = await getForwarderCandidate(chromium);
  site.killForwarder(address, 'SIGTERM');
  for (const [page] of viewers) {
    await waitForOtherForwarder(page, address);
    await page.evaluate(async () => {
      const stream = await navigator.mediaDevices.getUserMedia({ audio: true, video: true });
      for (const track of stream.getTracks()) await globalThis.session.publish(track.kind === 'audio' ? 'microphone' : 'camera', track);
    });
  }
  for (const [page, otherID] of viewers) {
    await waitForVideo(page, otherID);
    await waitForAudio(page);
    assert.equal(await getConnectionCount(page), 1, 'the successor has adopted the connection');
  }
});
