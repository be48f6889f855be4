import assert from 'node:assert/strict';
import { test } from 'node:test';
import { checkAccessibility } from './support/axe.js';
import { getTileState, joinMeeting, launchChromium, pressButton, waitForText, waitUntil } from './support/browser.js';
import { startCluster } from './support/cluster.js';
import { installDevices, installSlide } from './support/devices.js';
import { joinWithoutMedia } from './support/members.js';

const LAPTOP = { width: 1366, height: 650 };
const PHONES = [{ width: 360, height: 640 }, { width: 740, height: 340 }];
const SCREEN_TILE = '.tile[data-kind="screen"]';
const INTERPRETER_TILE = '.tile[data-member-id="interpreter"]';

// Returns the displayed size of the whole picture in a tile.
function measurePicture(page, tileSelector) {
  return page.$eval(`${tileSelector} video`, (video) => {
    const selectScale = getComputedStyle(video).objectFit === 'cover' ? Math.max : Math.min;
    const scale = selectScale(video.clientWidth / video.videoWidth, video.clientHeight / video.videoHeight);
    return { width: scale * video.videoWidth, height: scale * video.videoHeight, tileHeight: video.closest('.tile').clientHeight };
  });
}

async function checkScreenShareOfWindow(page) {
  await waitUntil('the screen has a picture', async () => (await getTileState(page, 'teacher', 'screen')).height > 0);
  const { width, height } = await measurePicture(page, SCREEN_TILE);
  assert.ok(width * height >= 0.7 * LAPTOP.width * LAPTOP.height, `the screen has ${width}x${height} pixels`);
}

test('a teacher presents to a class of 30', async (context) => {
  const cluster = await startCluster(context);
  const browser = await launchChromium(context, [], 5);
  const joinAs = async (id, role) => {
    const page = await joinMeeting(browser, cluster.createLink({ id, role }), (page) =>
      Promise.all([page.setViewport(LAPTOP), page.evaluateOnNewDocument(installDevices, {}), page.evaluateOnNewDocument(installSlide)]));
    await page.waitForFunction(() => globalThis.session?.self);
    return page;
  };
  const [teacher, student, interpreter] = [await joinAs('teacher', 'teacher'), await joinAs('student'), await joinAs('interpreter')];
  await teacher.evaluate(joinWithoutMedia, Array.from({ length: 28 }, (_, index) => cluster.createToken({ id: `s${index}` })));
  for (const page of [teacher, student]) await page.waitForFunction(() => session.members.length === 31);

  await context.test('the class fits one gallery page, where a portrait camera is not cropped', async () => {
    await interpreter.evaluate(() => {
      const canvas = Object.assign(document.createElement('canvas'), { width: 180, height: 320 });
      setInterval(() => canvas.getContext('2d').fillRect(0, 0, canvas.width, canvas.height), 200);
      return session.publish('camera', canvas.captureStream().getTracks()[0]);
    });
    for (const page of [teacher, student]) await pressButton(page, '#gallery');
    await waitUntil('the portrait camera plays', async () => (await getTileState(teacher, 'interpreter')).height === 320);
    const { height, tileHeight } = await measurePicture(teacher, INTERPRETER_TILE);
    assert.deepEqual([(await teacher.$$('#tiles .tile')).length, Math.round(height)], [31, tileHeight]);
    await checkAccessibility(student);
  });

  await context.test('a screen interrupts the gallery with 70% of the window, and its presenter has a preview', async () => {
    await pressButton(teacher, '#screen');
    await checkScreenShareOfWindow(student);
    await waitUntil('the preview has a picture', async () => (await getTileState(teacher, 'teacher', 'screen')).height > 0);
  });

  await context.test('a pinned interpreter is large beside the screen, and can be enlarged', async () => {
    await pressButton(student, `${INTERPRETER_TILE} .pin`);
    await checkScreenShareOfWindow(student);
    for (const minWidth of [295, 550]) {
      assert.ok((await student.$eval(INTERPRETER_TILE, (tile) => tile.clientWidth)) >= minWidth);
      await pressButton(student, `${INTERPRETER_TILE} .enlarge`);
    }
  });

  await context.test('the keyboard zooms and pans the screen, and full screen keeps only the pinned member beside it', async () => {
    const { width } = await measurePicture(student, SCREEN_TILE);
    await pressButton(student, `${SCREEN_TILE} .zoom-in`);
    assert.ok((await measurePicture(student, SCREEN_TILE)).width > 1.4 * width);
    const viewport = await student.$(`${SCREEN_TILE} .viewport`);
    const initialScrollLeft = await viewport.evaluate(({ scrollLeft }) => scrollLeft);
    await viewport.press('ArrowLeft');
    await student.waitForFunction((viewport, initialScrollLeft) => viewport.scrollLeft < initialScrollLeft, {}, viewport, initialScrollLeft);
    await checkAccessibility(student);
    await pressButton(student, '#full-screen');
    await student.waitForFunction(() => document.fullscreenElement && document.querySelectorAll('#tiles .tile').length === 2);
    await pressButton(student, '#full-screen');
    await student.waitForSelector('#full-screen[aria-pressed="false"]');
  });

  await context.test('the pin and the panel outlast a reload and a rejoin', async () => {
    await pressButton(student, '#chat');
    await student.reload();
    for (const page of [interpreter, student]) {
      await page.waitForFunction(() => globalThis.session?.self);
      for (const selector of ['#leave', '#rejoin', '#join']) await pressButton(page, selector);
    }
    for (const selector of [`${INTERPRETER_TILE}.side`, '#chat-panel']) await student.waitForSelector(selector, { visible: true });
    await pressButton(student, '#chat');
    await pressButton(teacher, '#stop-sharing');
    await student.waitForSelector(`${INTERPRETER_TILE}.main`);
  });

  await context.test('"Mute all" takes one press, and a student who is called on is told and can answer', async () => {
    await student.waitForFunction(() => session.self?.microphone);
    await pressButton(teacher, '#mute-all');
    await student.waitForSelector('#microphone[aria-pressed="false"]:enabled');
    await pressButton(student, '#hand');
    for (const selector of ['#people', '[data-member-id="student"] .call-on']) await pressButton(teacher, selector);
    await student.waitForSelector('#speaking-request', { visible: true });
    await checkAccessibility(student);
    await pressButton(student, '#accept-speaking');
    // Until the microphone has started, the teacher's button only ends the turn.
    await teacher.waitForSelector('[data-member-id="student"] .mute-member:not(.silent)');
    await pressButton(teacher, '[data-member-id="student"] .mute-member');
    await student.waitForSelector('#microphone[aria-pressed="false"]:enabled');
  });

  await context.test('a spotlight takes the stage of a student in the gallery, until it is removed', async () => {
    await pressButton(student, '#gallery');
    for (const selector of ['[data-member-id="teacher"] .actions', 'dialog [value="spotlight"]']) await pressButton(teacher, selector);
    await student.waitForSelector('.tile.main[data-member-id="teacher"] .spotlighted', { visible: true });
    await waitForText(teacher, '#notice', 'You are in the spotlight');
    await student.reload();
    for (const selector of ['[data-member-id="teacher"] .actions', 'dialog [value="unspotlight"]']) await pressButton(teacher, selector);
    await student.waitForSelector('#tiles[data-mode="gallery"]');
  });

  await context.test('a phone has buttons of 44 pixels, and asks before it leaves', async () => {
    for (const [page, viewport] of PHONES.flatMap((viewport) => [[teacher, viewport], [student, viewport]])) {
      await page.setViewport(viewport);
      assert.deepEqual(await page.$$eval('.control', (buttons) => buttons.filter((button) => {
        const { left, right, bottom, width, height } = button.getBoundingClientRect();
        return button.checkVisibility() && (Math.min(width, height) < 44 || left < 0 || right > innerWidth || bottom > innerHeight);
      }).map(({ id }) => id)), []);
      await checkAccessibility(page);
    }
    await pressButton(student, '#leave');
    await waitForText(student, 'dialog[open]', 'Leave the meeting?');
    await student.keyboard.press('Escape');
  });

  await context.test('a chat draft does not enter the next lesson', async () => {
    await pressButton(student, '#chat');
    await student.type('#chat-text', 'draft');
    for (const selector of ['#leave', 'dialog [value="end"]', '#rejoin', '#join']) await pressButton(teacher, selector);
    for (const selector of ['#rejoin', '#join']) await pressButton(student, selector);
    assert.equal(await (await student.waitForSelector('#chat-text', { visible: true })).evaluate(({ value }) => value), '');
  });
});
