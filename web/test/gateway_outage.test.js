import { test } from 'node:test';
import { getStatistics, joinMeeting, launchChromium, openPage, waitForVideo, waitUntil } from './support/browser.js';
import { startCluster } from './support/cluster.js';

// Muting needs a gateway, so the test disables the microphone's track.
function installMicrophoneSwitch() {
  const tracks = [];
  const getUserMedia = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
  navigator.mediaDevices.getUserMedia = async (constraints) => {
    const stream = await getUserMedia(constraints);
    tracks.push(...stream.getAudioTracks());
    return stream;
  };
  globalThis.setSpeaking = (isSpeaking) => tracks.forEach((track) => (track.enabled = isSpeaking));
}

test('the main tile and its layers follow the speaker while no gateway runs, and afterwards', async (context) => {
  const cluster = await startCluster(context);
  const browser = await launchChromium(context, [], 10);
  const speakers = new Map();
  for (const id of ['first', 'second', 'third']) {
    speakers.set(id, await joinMeeting(browser, cluster.createLink({ id, role: 'teacher' }), (page) => page.evaluateOnNewDocument(installMicrophoneSwitch)));
  }
  const viewer = await joinMeeting(browser, cluster.createLink({ id: 'viewer', role: 'viewer' }));
  const letSpeak = async (speakerID) => {
    for (const [id, page] of speakers) await page.evaluate((isSpeaking) => globalThis.setSpeaking(isSpeaking), id === speakerID);
    await viewer.waitForSelector(`.tile.main[data-member-id="${speakerID}"]`);
    for (const id of speakers.keys()) await waitForVideo(viewer, id);
  };
  await letSpeak('first');
  // Nobody watches the third camera as the main tile, so it falls to its base layer.
  const getSentHeight = async () => (await getStatistics(speakers.get('third'), 'outbound-rtp')).find((entry) => entry.frameHeight)?.frameHeight;
  await letSpeak('second');
  await letSpeak('first');
  await waitUntil('the third camera sends 180p', async () => (await getSentHeight()) === 180);
  await cluster.runWhilePaused('gateway', async () => {
    await letSpeak('second');
    await letSpeak('first');
    await letSpeak('third');
    await waitForVideo(viewer, 'third', { isExpected: ({ height }) => height > 180 });
  });
  await viewer.waitForFunction(() => session.state === 'joined');
  await letSpeak('first');

  // The pictures of a selection are shown after the gateway's newer speaker.
  await viewer.evaluate(() => {
    const { getContributingSources } = RTCRtpReceiver.prototype;
    const selectedCameraID = (session.members.find(({ id }) => id === 'second').index << 2) | 3;
    RTCRtpReceiver.prototype.getContributingSources = function () {
      const sources = getContributingSources.call(this);
      return globalThis.isSelectionShown && this.track.kind === 'video' ? sources.map((entry) => ({ ...entry, source: selectedCameraID })) : sources;
    };
    globalThis.isSelectionShown = true;
  });
  await viewer.waitForSelector('.tile.main[data-member-id="second"]');
  await viewer.evaluate(() => (globalThis.isSelectionShown = false));
  await viewer.waitForSelector('.tile.main[data-member-id="first"]');
});

test("a newcomer joins although the link's gateway has failed before the first WebSocket", async (context) => {
  const cluster = await startCluster(context);
  const token = cluster.createToken({ id: 'newcomer', role: 'viewer' });
  const checkToken = async () => (await fetch(`${cluster.gateway_urls[0]}/check-token`, { method: 'POST', body: token })).json();
  await waitUntil('the first gateway knows the others', async () => (await checkToken().catch(() => ({}))).gateway_urls?.length > 1);
  const page = await openPage(await launchChromium(context), `${cluster.gateway_urls[0]}/#token=${token}`);
  await page.waitForSelector('#join', { visible: true });
  cluster.killFirstGateway();
  await page.click('#join');
  await page.waitForFunction(() => globalThis.session?.state === 'joined');
});
