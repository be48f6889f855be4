import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { launchChromium, launchChromiumWithCapture, waitUntil } from '../support/browser.js';
import { callFixture, openClientPage, startCounting } from '../support/client_page.js';
import { createHomeNetwork, deploySite, runShell } from '../support/site.js';

const RATES_KBPS = (process.env.GALEMEET_TEST_RATES_KBPS ?? '400').split(',').map(Number);
const SLIDE_COUNT = 2 * Number(process.env.GALEMEET_TEST_ROUNDS ?? 1);
const SLIDE_MS = 8000;
// The size of a packet on the link, relative to its payload.
const PACKET_OVERHEAD_RATIO = 1.09;

// Runs in the teacher's page, and shares its tab.
async function shareSlides(token) {
  const canvas = Object.assign(document.body.appendChild(document.createElement('canvas')), { width: 1920, height: 1080, style: 'position: fixed; inset: 0' });
  const drawing = Object.assign(canvas.getContext('2d'), { font: '22px sans-serif' });
  const createWord = () => Array.from({ length: 2 + 7 * Math.random() }, () => 'eeettaaooiinnsshrdlcumwfgypb'[Math.floor(28 * Math.random())]).join('');
  globalThis.showSlide = () => {
    drawing.fillStyle = 'white';
    drawing.fillRect(0, 0, canvas.width, canvas.height);
    drawing.fillStyle = 'black';
    for (let y = 220; y < 1040; y += 33) drawing.fillText(Array.from({ length: 26 }, createWord).join(' '), 160, y, 1600);
    fixture.drawClock(canvas);
  };
  globalThis.showSlide();
  const [screen] = (await navigator.mediaDevices.getDisplayMedia({ video: { width: { max: 1920 }, frameRate: 10 }, preferCurrentTab: true })).getTracks();
  screen.contentHint = 'detail';
  return fixture.join('teacher', token, { screen });
}

// Resolves to the age of the viewer's picture as soon as that is younger than the call.
function waitForSlide(page, id, startTime) {
  return waitUntil(`${id} shows the slide`, () => page.evaluate((id, startTime) => {
    const session = fixture.sessions[id];
    const track = session.getVideoTrack(fixture.findSourceID(id, 'teacher', 'screen'));
    session.video ??= track && fixture.playTrack(track);
    if (!session.video?.videoHeight) return 0;
    const ageMs = fixture.measurePictureAgeMs(session.video);
    return ageMs <= Date.now() - startTime + 8 && Math.max(ageMs, 1);
  }, id, startTime));
}

test('slides of text reach a viewer on a narrow link, and do not delay the others', async (context) => {
  const homePrefix = await createHomeNetwork(context);
  const site = await deploySite(context);
  const teacher = await openClientPage(await launchChromiumWithCapture(context, [], ['--auto-accept-this-tab-capture', '--window-size=1920,1200', '--screen-info={1920x1200}']), site);
  await teacher.setViewport({ width: 1920, height: 1080 });
  const school = await openClientPage(await launchChromium(context), site);
  const home = await openClientPage(await launchChromium(context, homePrefix), site);
  let slideTime = Date.now();
  await teacher.evaluate(shareSlides, site.createToken({ id: 'teacher', role: 'teacher' }));
  const watchScreen = async (page, id) => {
    await callFixture(page, 'join', id, site.createToken({ id, role: 'viewer' }));
    await callFixture(page, 'watch', id, ['teacher', 2, 'screen']);
    await waitForSlide(page, id, slideTime);
  };
  await watchScreen(school, 'unlimited');

  for (const rateKbps of RATES_KBPS) {
    runShell(`tc qdisc replace dev site root tbf rate ${rateKbps}kbit burst 6000 latency 200ms`);
    const joinTime = Date.now();
    await watchScreen(home, `narrow-${rateKbps}`);
    context.diagnostic(`${rateKbps} kbps: first picture after ${Date.now() - joinTime} ms`);
    const getTotals = await startCounting(teacher, 'teacher', 'outbound-rtp', 'video');
    for (let index = 0; index < SLIDE_COUNT; index++) {
      await sleep(Math.max(slideTime, joinTime) + SLIDE_MS - Date.now());
      const getSent = await startCounting(teacher, 'teacher', 'outbound-rtp', 'video');
      slideTime = Date.now();
      await teacher.evaluate(() => globalThis.showSlide());
      const narrowDelay = waitForSlide(home, `narrow-${rateKbps}`, slideTime);
      const unlimitedMs = await waitForSlide(school, 'unlimited', slideTime);
      const transferMs = Math.round(((await getSent()).bytesSent * PACKET_OVERHEAD_RATIO * 8) / rateKbps);
      const narrowMs = await narrowDelay;
      context.diagnostic(`${rateKbps} kbps: a slide with a transfer time of ${transferMs} ms took ${narrowMs} ms, and ${unlimitedMs} ms without a limit`);
      assert.ok(narrowMs < transferMs + 1000, `narrowMs is ${narrowMs}`);
    }
    const totals = await getTotals();
    assert.equal(totals.keyFramesEncoded, 0);
    await callFixture(home, 'leaveAll');
  }
});
