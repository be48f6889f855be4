import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { waitForVideo } from './support/browser.js';
import { startClassPages } from './support/class_pages.js';
import { expectFailure } from './support/known_bug.js';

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
    const textBeforeCrash = await getTileText();

    const crashed = new Promise((resolve) => teacher.once('error', resolve));
    (await teacher.createCDPSession()).send('Page.crash').catch(() => {});
    await crashed;
    await sleep(MARK_TIMEOUT_MS);
    const textAfterCrash = await getTileText();
    await expectFailure('dead-member-looks-present', /the tile has no mark/, async () => assert.notEqual(textAfterCrash, textBeforeCrash, 'the tile has no mark'));
  });
});
