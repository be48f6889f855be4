import assert from 'node:assert/strict';
import { test } from 'node:test';
import { waitForVideo } from './support/browser.js';
import { startClassPages } from './support/class_pages.js';

// Twice the delay of the mark on a camera's tile, and below the member timeout.
const MARK_TIMEOUT_MS = 6000;
const TEACHER_TILE = '.tile[data-member-id="teacher"]';

test('a crashed member', async (context) => {
  const { testClass } = await startClassPages(context);
  await testClass('is marked on a tile without a camera', async ({ joinAs }) => {
    const [teacher, student] = [await joinAs('teacher'), await joinAs('student')];
    await waitForVideo(student, 'teacher');
    await teacher.click('#camera');
    await student.waitForFunction(() => !session.members.find(({ id }) => id === 'teacher').camera);
    const getTileText = () => student.$eval(TEACHER_TILE, (tile) => tile.innerText);
    assert.doesNotMatch(await getTileText(), /interrupted/);

    const crashed = new Promise((resolve) => teacher.once('error', resolve));
    (await teacher.createCDPSession()).send('Page.crash').catch(() => {});
    await crashed;
    await student.waitForSelector(`${TEACHER_TILE} .disconnected`, { visible: true, timeout: MARK_TIMEOUT_MS });
    assert.match(await getTileText(), /Connection: interrupted/);
  });
});
