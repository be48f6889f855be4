import assert from 'node:assert/strict';
import { test } from 'node:test';
import { getForwarderCandidate, joinMeeting, launchChromium, waitForVideo } from '../support/browser.js';
import { createHomeNetwork, deploySite, FORWARDER_ADDRESSES } from '../support/site.js';

// The kernel's own choice of a source address would be the interface's first, which is no forwarder's.
test('a forwarder on the wildcard address answers over UDP from its secondary address', async (context) => {
  const homePrefix = await createHomeNetwork(context);
  const listForwarderFlags = (index) => ['--media-port', String(10_000 + 100 * index), '--tcp-port', String(8443 + index)];
  const site = await deploySite(context, { mediaAddresses: ['::', '::'], listForwarderFlags });
  const browser = await launchChromium(context, homePrefix, 10);
  await joinMeeting(browser, site.createLink({ id: 'teacher', role: 'teacher' }));
  const student = await joinMeeting(browser, site.createLink({ id: 'student', role: 'viewer' }));
  await waitForVideo(student, 'teacher');
  const { protocol, address } = await getForwarderCandidate(student);
  assert.equal(protocol, 'udp');
  assert.ok(FORWARDER_ADDRESSES.includes(address), address);
});
