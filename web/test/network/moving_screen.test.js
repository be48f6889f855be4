import { test } from 'node:test';
import { launchChromium } from '../support/browser.js';
import { callFixture, openClientPage, startCounting, waitForSessions } from '../support/client_page.js';
import { LimitedLink } from '../support/limited_link.js';
import { CONTROLLER_ADDRESS, createHomeNetwork, deploySite } from '../support/site.js';

const NARROW_LINK_KBPS = 350;
const [SOURCE_WIDTH, SOURCE_HEIGHT, TOP_LAYER_HEIGHT, BASE_LAYER_HEIGHT] = [1280, 720, 540, 270];
// A viewer who lags skips to a keyframe about every 2 s, which is 30 pictures.
const REQUIRED_DELTA_FRAME_COUNT = 120;
const MAX_PICTURE_AGE_MS = 400;
// After an overload of the machine, Chromium shrinks a `motion` track and restores it only slowly. With these
// periods of measured load, overuse and underuse in ms, its detector reports underuse from the third picture on.
const DISABLE_CPU_ADAPTATION = '--force-fieldtrials=WebRTC-ForceSimulatedOveruseIntervalMs/1-1-3600000/';

// Runs in the teacher's page. The moving shapes use the encoder's whole rate.
function shareVideo(token, width, height) {
  const canvas = Object.assign(document.createElement('canvas'), { width, height });
  const drawing = canvas.getContext('2d');
  setInterval(() => {
    const seconds = performance.now() / 1000;
    drawing.fillStyle = 'gray';
    drawing.fillRect(0, 0, width, height);
    for (let index = 0; index < 25; index++) {
      drawing.fillStyle = `hsl(${index * 47} 60% 50%)`;
      drawing.beginPath();
      drawing.arc(width * (0.5 + 0.45 * Math.sin(index + (seconds * index) / 20)), height * (0.6 + 0.35 * Math.cos(2 * index + seconds)), height / 25, 0, 2 * Math.PI);
      drawing.fill();
    }
    fixture.drawClock(canvas);
  }, 1000 / 30);
  [globalThis.screenTrack] = canvas.captureStream().getVideoTracks();
  globalThis.screenTrack.contentHint = 'motion';
  return fixture.join('teacher', token, { screen: globalThis.screenTrack });
}

function describePicture(page, id) {
  return page.evaluate((id) => {
    const session = fixture.sessions[id];
    const track = session.getVideoTrack(fixture.findSourceID(id, 'teacher', 'screen'));
    session.video ??= track && fixture.playTrack(track);
    return session.video?.videoHeight ? { height: session.video.videoHeight, ageMs: fixture.measurePictureAgeMs(session.video) } : {};
  }, id);
}

test('a shared video stays current on a link below its rate, and the others keep its resolution', async (context) => {
  await createHomeNetwork(context);
  const site = await deploySite(context);
  const browser = await launchChromium(context, [], undefined, [DISABLE_CPU_ADAPTATION]);
  const teacher = await openClientPage(browser, site);
  await teacher.evaluate(shareVideo, site.createToken({ id: 'teacher', role: 'teacher' }), SOURCE_WIDTH, SOURCE_HEIGHT);
  const link = Object.assign(new LimitedLink(context, { address: CONTROLLER_ADDRESS, roundTripMs: 40 }), { downlinkKbps: NARROW_LINK_KBPS });
  const pages = { wide: await openClientPage(browser, site), narrow: await openClientPage(browser, site, (page) => link.attach(page)) };
  for (const [id, page] of Object.entries(pages)) {
    await callFixture(page, 'join', id, site.createToken({ id, role: 'viewer' }));
    await callFixture(page, 'watch', id, ['teacher', 2, 'screen']);
  }
  const waitUntil = (description, getValue) => waitForSessions([teacher, ...Object.values(pages)], description, getValue);
  const waitForHeight = (id, height) => waitUntil(`${id} shows ${height} lines`, async () => (await describePicture(pages[id], id)).height === height);
  await waitForHeight('wide', TOP_LAYER_HEIGHT);
  await waitForHeight('narrow', BASE_LAYER_HEIGHT);

  let countReceived = await startCounting(pages.narrow, 'narrow', 'inbound-rtp', 'video');
  const ageMs = await waitUntil(`narrow shows a current picture after ${REQUIRED_DELTA_FRAME_COUNT} consecutive delta frames`, async () => {
    const received = await countReceived();
    if (received.keyFramesDecoded > 0) countReceived = await startCounting(pages.narrow, 'narrow', 'inbound-rtp', 'video');
    const { ageMs } = await describePicture(pages.narrow, 'narrow');
    return received.keyFramesDecoded === 0 && received.framesDecoded >= REQUIRED_DELTA_FRAME_COUNT && ageMs <= MAX_PICTURE_AGE_MS && Math.max(ageMs, 1);
  });
  context.diagnostic(`the picture at ${NARROW_LINK_KBPS} kbps is ${ageMs} ms old`);
  await waitForHeight('wide', TOP_LAYER_HEIGHT);

  const setContentHint = (hint) => teacher.evaluate((hint) => fixture.sessions.teacher.publish('screen', Object.assign(globalThis.screenTrack, { contentHint: hint })), hint);
  await setContentHint('detail');
  await waitForHeight('wide', SOURCE_HEIGHT);
  await waitForHeight('narrow', SOURCE_HEIGHT);
  await setContentHint('motion');
  await waitForHeight('wide', TOP_LAYER_HEIGHT);
  await waitForHeight('narrow', BASE_LAYER_HEIGHT);
});
