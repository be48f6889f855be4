import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { getForwarderCandidate, getStatistics, joinMeeting, launchChromium, launchFirefox, waitForAudio, waitForVideo, waitUntil } from '../support/browser.js';
import { announceUnreachableSuccessor, getConnectionCount, recordConnections, waitForOtherForwarder } from '../support/rehoming.js';
import { createHomeNetwork, deploySite, FORWARDER_IPV6_ADDRESSES } from '../support/site.js';

test('Firefox and Chromium exchange audio and video over IPv6, before and after a failover', async (context) => {
  const homePrefix = await createHomeNetwork(context);
  const site = await deploySite(context, { publicAddresses: FORWARDER_IPV6_ADDRESSES, mediaAddresses: FORWARDER_IPV6_ADDRESSES });
  const chromium = await joinMeeting(await launchChromium(context, homePrefix), site.createLink({ id: 'chromium', role: 'teacher' }), recordConnections);
  const firefox = await joinMeeting(await launchFirefox(context), site.createLink({ id: 'firefox' }), recordConnections);
  await waitForVideo(chromium, 'firefox');
  await waitForVideo(firefox, 'chromium', { isExpected: ({ height }) => height === 720 });
  for (const page of [chromium, firefox]) {
    await waitUntil('audio is decoded', async () => (await getStatistics(page, 'inbound-rtp')).some((entry) => entry.totalAudioEnergy > 0));
  }

  const { address } = await getForwarderCandidate(chromium);
  assert.ok(FORWARDER_IPV6_ADDRESSES.includes(address), address);
  site.killForwarder(address);
  for (const [page, otherID] of [[chromium, 'firefox'], [firefox, 'chromium']]) {
    await waitForOtherForwarder(page, address);
    await waitForVideo(page, otherID);
    await waitForAudio(page);
    assert.equal(await getConnectionCount(page), 1, 'the successor has adopted the connection');
    // The successor accepts a publisher's sender reports only after an answer to its receiver reference time.
    await waitUntil('the successor passes on sender reports of audio and video', async () => {
      const reports = (await getStatistics(page, 'remote-outbound-rtp')).filter(({ ssrc, packetsSent }) => ssrc >= 2 ** 16 && packetsSent > 0);
      return new Set(reports.map(({ kind }) => kind)).size === 2;
    });
  }

  // Chromium would play an unsignaled audio stream, which has statistics like any other.
  for (const page of [chromium, firefox]) {
    const sumStatistic = async (type, name) => (await getStatistics(page, type)).reduce((sum, entry) => sum + (entry[name] ?? 0), 0);
    await announceUnreachableSuccessor(page, 3);
    await waitUntil('the old streams are gone', async () => (await sumStatistic('inbound-rtp', 'packetsReceived')) === 0);
    const initialBytes = await sumStatistic('candidate-pair', 'bytesReceived');
    // Firefox stops counting the old path.
    if (page === firefox) await sleep(500);
    else await waitUntil('stale packets arrive', async () => (await sumStatistic('candidate-pair', 'bytesReceived')) > initialBytes + 3000);
    assert.equal(await sumStatistic('inbound-rtp', 'packetsReceived'), 0);
    assert.equal(await getConnectionCount(page), 1);
  }
});
