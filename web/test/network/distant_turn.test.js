import assert from 'node:assert/strict';
import { once } from 'node:events';
import { connect, createServer } from 'node:net';
import { test } from 'node:test';
import { getLocalCandidate, joinMeeting, launchChromium, waitForVideo, waitUntil } from '../support/browser.js';
import { expectFailure } from '../support/known_bug.js';
import { recordFrames, summarizeFrames } from '../support/rehoming.js';
import { createHomeNetwork, deploySite, FORWARDER_ADDRESSES, runShell, TURN_ADDRESSES } from '../support/site.js';

const ROUND_TRIP_MS = 800;
const PROXY_PORT = 8443;
const MAX_GAP_MS = 2000;

// Delays each direction of the connections to the TURN server at address by half a round trip.
async function startDelayingProxy(context, address) {
  const server = createServer({ noDelay: true }, (client) => {
    const upstream = connect({ port: 443, host: address, noDelay: true });
    for (const [source, destination] of [[client, upstream], [upstream, client]]) {
      source.unref().on('data', (data) => setTimeout(() => destination.write(data), ROUND_TRIP_MS / 2));
      source.on('error', () => {}).on('close', () => destination.destroy());
    }
  });
  await once(server.listen(PROXY_PORT, address), 'listening');
  context.after(() => server.close());
}

// Runs in a page.
function redirectTURNServers(port) {
  const { setConfiguration } = RTCPeerConnection.prototype;
  const redirect = (configuration) => ({
    ...configuration, iceServers: configuration?.iceServers.map((server) => ({ ...server, urls: server.urls.map((url) => url.replace(':443', `:${port}`)) })),
  });
  RTCPeerConnection.prototype.setConfiguration = function (configuration) {
    setConfiguration.call(this, redirect(configuration));
  };
  globalThis.RTCPeerConnection = class extends RTCPeerConnection {
    constructor(configuration) {
      super(redirect(configuration));
    }
  };
}

test('a silent TURN server freezes a distant browser for under 2 s', async (context) => {
  const homePrefix = await createHomeNetwork(context);
  const site = await deploySite(context, { turnCount: 2 });
  for (const address of TURN_ADDRESSES) await startDelayingProxy(context, address);
  runShell(`nft 'add table ip site
    add chain ip site input { type filter hook input priority 0; }
    add rule ip site input iifname "site" ip daddr { ${FORWARDER_ADDRESSES.join(', ')} } drop'`);
  await joinMeeting(await launchChromium(context, [], 15), site.createLink({ id: 'teacher', role: 'teacher' }));
  const preparePage = (page) => page.evaluateOnNewDocument(redirectTURNServers, PROXY_PORT);
  const viewer = await joinMeeting(await launchChromium(context, homePrefix), site.createLink({ id: 'viewer', role: 'viewer' }), preparePage);
  await waitForVideo(viewer, 'teacher');
  await recordFrames(viewer, 'teacher');
  await viewer.waitForFunction(() => globalThis.recordedFrames.length > 30);

  const getRelayAddress = async () => (await getLocalCandidate(viewer))?.address;
  const pausedAddress = await getRelayAddress();
  site.killTURNServer(pausedAddress, 'SIGSTOP');
  await waitUntil('the viewer has another relay', async () => ![pausedAddress, undefined].includes(await getRelayAddress()));
  await waitForVideo(viewer, 'teacher');
  const { longestGapMs } = await summarizeFrames(viewer, 0);
  context.diagnostic(`longest gap ${longestGapMs} ms`);
  // The detection takes 500 ms, and at least two round trips follow.
  await expectFailure('turn-freeze-exceeds-2s', /the video froze/, async () => assert.ok(longestGapMs < MAX_GAP_MS, `the video froze for ${longestGapMs} ms`));
});
