import assert from 'node:assert/strict';
import { test } from 'node:test';
import { getForwarderCandidate, joinMeeting, launchChromium, openPage, waitForAudio, waitForText, waitForVideo, waitUntil } from './support/browser.js';
import { callFixture, openClientPage } from './support/client_page.js';
import { startCluster } from './support/cluster.js';
import { imitateSafari } from './support/imitations.js';
import { getConnectionCount, recordConnections } from './support/rehoming.js';

// Runs in a page. From then on, its statistics show an encoder that needs 50 ms per picture.
function reportSlowEncoder() {
  const { getStats } = RTCPeerConnection.prototype;
  RTCPeerConnection.prototype.getStats = async function () {
    const slowDown = (entry) => (entry.framesEncoded ? { ...entry, qualityLimitationReason: 'cpu', totalEncodeTime: entry.framesEncoded / 20 } : entry);
    return new Map([...(await getStats.call(this))].map(([id, entry]) => [id, slowDown(entry)]));
  };
}

test('the page works on devices with fewer features or a slow CPU', async (context) => {
  const cluster = await startCluster(context);
  const browser = await launchChromium(context, [], 10);
  const joinPair = async (subtest, meeting, preparePage) => {
    const pages = [await joinMeeting(browser, cluster.createLink({ meeting, id: 'student' }), preparePage), await joinMeeting(browser, cluster.createLink({ meeting, id: 'teacher', role: 'teacher' }))];
    subtest.after(() => Promise.all(pages.map((page) => page.close())));
    return pages;
  };
  const waitForHeight = (page, memberID, expectedHeight) => waitForVideo(page, memberID, { isExpected: ({ height }) => height === expectedHeight });

  await context.test('a browser without lookbehind or VP9 is told which version it needs', async () => {
    const removeLookbehind = async (page) => {
      await page.evaluateOnNewDocument(() => (globalThis.RegExp = new Proxy(RegExp, { construct: (Target, [pattern, flags]) => new Target(String(pattern).replace('(?<=', '(?'), flags) })));
      // Such a browser runs no module.
      await page.setRequestInterception(true);
      page.on('request', (request) => (request.url().endsWith('/adoption.js') ? request.abort() : request.continue()));
    };
    const removeVP9 = (page) => page.evaluateOnNewDocument(() => (RTCRtpReceiver.getCapabilities = () => ({ codecs: [{ mimeType: 'video/H264' }] })));
    for (const preparePage of [removeLookbehind, removeVP9]) {
      const page = await openPage(browser, cluster.createLink({ id: 'old' }), preparePage);
      assert.match(await page.evaluate(() => document.body.innerText), /^This browser cannot join.*Safari 16\.4 or later[^\n]*$/s);
      await page.close();
    }
  });

  await context.test("Safari's features suffice for a class, with interruptions and a failed adoption", async (subtest) => {
    const [student, teacher] = await joinPair(subtest, 'safari', (page) => Promise.all([page.evaluateOnNewDocument(imitateSafari), recordConnections(page)]));
    const waitForMedia = () => Promise.all([waitForVideo(student, 'teacher'), waitForAudio(student), waitForHeight(teacher, 'student', 720)]);
    await waitForMedia();
    const setMuted = (muted) => student.evaluate((muted) => {
      const { track } = [...globalThis.answeredConnections][0].getSenders()[0];
      Object.defineProperty(track, 'muted', { value: muted, configurable: true }).dispatchEvent(new Event(muted ? 'mute' : 'unmute'));
      for (const element of document.querySelectorAll('audio, video')) element.pause();
    }, muted);
    await setMuted(true);
    await waitForText(student, '#notice', 'paused your microphone');
    await setMuted(false);
    await student.waitForFunction(() => [...document.querySelectorAll('audio, video')].every((element) => !element.srcObject || !element.paused));
    assert.doesNotMatch(await student.evaluate(() => document.body.innerText), /paused your microphone/);

    await student.evaluate(() => ([...globalThis.answeredConnections][0].setRemoteDescription = () => Promise.reject(new DOMException('', 'InvalidAccessError'))));
    cluster.killForwarder((await getForwarderCandidate(student)).address);
    await waitUntil('the student has a new connection', async () => (await getConnectionCount(student)) === 2);
    await waitForMedia();
  });

  await context.test('an overloaded CPU sends and shows fewer layers', async (subtest) => {
    const [student, teacher] = await joinPair(subtest, 'slow');
    await Promise.all([waitForHeight(teacher, 'student', 720), waitForHeight(student, 'teacher', 720)]);
    await student.evaluate(reportSlowEncoder);
    await Promise.all([waitForHeight(teacher, 'student', 180), waitForHeight(student, 'teacher', 360)]);
  });

  await context.test('a late viewer gets the picture of a camera that captures no new one', async (subtest) => {
    const page = await openClientPage(browser, { gatewayURL: cluster.gateway_urls[0] });
    subtest.after(() => page.close());
    const createToken = (id) => cluster.createToken({ meeting: 'still', id });
    await page.evaluate(async (token) => {
      const canvas = Object.assign(document.createElement('canvas'), { width: 320, height: 180 });
      await fixture.join('teacher', token, { camera: canvas.captureStream().getTracks()[0] });
      canvas.getContext('2d').fillRect(0, 0, 320, 180);
      // The forwarder replays no keyframe of this age.
      await fixture.sleep(3000);
    }, createToken('teacher'));
    await callFixture(page, 'join', 'viewer', createToken('viewer'));
    await callFixture(page, 'watch', 'viewer', ['teacher', 0]);
    await page.waitForFunction(() => fixture.sessions.viewer.getVideoTrack(fixture.findSourceID('viewer', 'teacher')));
  });
});
