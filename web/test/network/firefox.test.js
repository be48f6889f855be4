import assert from 'node:assert/strict';
import { test } from 'node:test';
import { getForwarderCandidate, getStatistics, getTileState, joinMeeting, launchChromium, launchFirefox, waitForVideo, waitUntil } from '../support/browser.js';
import { createHomeNetwork, deploySite, FORWARDER_IPV6_ADDRESSES } from '../support/site.js';

test('Firefox and Chromium exchange audio and video over IPv6, before and after a failover', async (context) => {
  const homePrefix = await createHomeNetwork(context);
  const site = await deploySite(context, { publicAddresses: FORWARDER_IPV6_ADDRESSES, mediaAddresses: FORWARDER_IPV6_ADDRESSES });
  const chromium = await joinMeeting(await launchChromium(context, homePrefix), site.createLink({ id: 'chromium', role: 'teacher' }));
  const firefox = await joinMeeting(await launchFirefox(context), site.createLink({ id: 'firefox' }));
  await waitForVideo(chromium, 'firefox');
  await waitForVideo(firefox, 'chromium', { isExpected: ({ height }) => height === 720 });
  for (const page of [chromium, firefox]) {
    await waitUntil('audio is decoded', async () => (await getStatistics(page, 'inbound-rtp')).some((entry) => entry.totalAudioEnergy > 0));
  }

  const { address } = await getForwarderCandidate(chromium);
  assert.ok(FORWARDER_IPV6_ADDRESSES.includes(address), address);
  const oldTrackIDs = [(await getTileState(chromium, 'firefox')).trackID, (await getTileState(firefox, 'chromium')).trackID];
  site.killForwarder(address);
  const isExpected = ({ trackID }) => !oldTrackIDs.includes(trackID);
  await waitForVideo(chromium, 'firefox', { isExpected });
  await waitForVideo(firefox, 'chromium', { isExpected });
});
