import assert from 'node:assert/strict';
import { test } from 'node:test';
import { pressButton, waitForText } from './support/browser.js';
import { getText, getValue, moderate, reloadPage, startClassPages, waitForJoin } from './support/class_pages.js';
import { openSection } from './support/screens.js';

const SCREEN_VIEWPORT = '.tile.main[data-kind="screen"] .viewport';

// Runs in a page.
function readLessonState() {
  const values = ['#chat-text', '#chat-recipient', '#poll-text', '#poll-options', '#caption-text', '#room-minutes'].map((selector) => document.querySelector(selector).value);
  const counts = ['#chat-outbox li', '#transcript .cue', '#failed-actions li', '.pin[aria-pressed="true"]'].map((selector) => document.querySelectorAll(selector).length);
  return [...values, ...counts];
}

async function fillLessonState(teacher) {
  await pressButton(teacher, '.tile[data-member-id="student"] .pin');
  await teacher.evaluate(() => session.sendCaption('spoken'));
  await openSection(teacher, 'poll');
  await teacher.type('#poll-text', 'question');
  await teacher.$eval('#poll-options', (field) => (field.value = 'a\nb'));
  await teacher.$eval('#room-minutes', (field) => (field.value = '7'));
  await openSection(teacher, 'captions');
  await teacher.evaluate(() => (signaling.isCut = true));
  await teacher.type('#caption-text', 'lost caption\ncaption draft');
  await pressButton(teacher, '#chat');
  await teacher.select('#chat-recipient', 'student');
  await teacher.type('#chat-text', 'private remark\nchat draft');
  await reloadPage(teacher);
}

test("the page's state outlasts a reload, stays in its lesson and names its audience", async (context) => {
  const { cluster, testClass } = await startClassPages(context);
  const scheduleLessons = (meeting) => {
    const formatTime = (offsetMinutes) => new Date(Date.now() + offsetMinutes * 60_000).toISOString().replace(/\.\d+/, '');
    for (const [title, startMinutes, endMinutes] of [['Algebra', -35, 9], ['Geometry', 10, 50]]) {
      cluster.runCommand('meeting', 'schedule', meeting, '--size', '5', '--zone', 'local', '--title', title, '--start', formatTime(startMinutes), '--end', formatTime(endMinutes));
    }
  };
  const goToNextLesson = (page) => Promise.all([page.waitForNavigation(), pressButton(page, '#next-lesson button')]);
  const EMPTY_STATE = ['', '', '', 'Yes\nNo', '', '10', 0, 0, 0, 0];

  await testClass('a reload keeps the drafts, the transcript and the pins', async ({ joinAs, addMembers }) => {
    const teacher = await joinAs('teacher');
    await addMembers(await joinAs('host'), ['student']);
    await fillLessonState(teacher);
    assert.deepEqual(await teacher.evaluate(readLessonState), ['chat draft', 'student', 'question', 'a\nb', 'caption draft', '7', 1, 1, 1, 1]);
  });

  for (const isScheduled of [false, true]) {
    await testClass(`the next ${isScheduled ? 'scheduled' : 'unscheduled'} lesson has none of them`, async ({ meeting, joinAs, addMembers }) => {
      if (isScheduled) scheduleLessons(meeting);
      const teacher = await joinAs('teacher');
      await joinAs('student');
      await fillLessonState(teacher);
      if (isScheduled) {
        await goToNextLesson(teacher);
      } else {
        await moderate(teacher, 'end');
        await Promise.all([teacher.waitForNavigation(), pressButton(teacher, '#rejoin')]);
        await pressButton(teacher, '#join');
      }
      await waitForJoin(teacher);
      if (!isScheduled) await addMembers(teacher, ['student']);
      await teacher.waitForFunction(() => document.querySelectorAll('#tiles .tile').length === session.members.length);
      assert.deepEqual(await teacher.evaluate(readLessonState), EMPTY_STATE);
    });
  }

  await testClass('a reload before the answer to a change of the lesson keeps the selected lesson', async ({ meeting, joinAs }) => {
    scheduleLessons(meeting);
    const teacher = await joinAs('teacher');
    const { identifier } = await teacher.evaluateOnNewDocument(() => (signaling.isCut = true));
    await goToNextLesson(teacher);
    await teacher.waitForFunction(() => globalThis.session?.state === 'joining');
    await teacher.removeScriptToEvaluateOnNewDocument(identifier);
    await reloadPage(teacher);
    assert.equal(await teacher.evaluate(() => session.timetable.lesson.title), 'Geometry');
  });

  await testClass('a reload keeps hidden captions hidden, and their download', async ({ joinAs }) => {
    const teacher = await joinAs('teacher');
    await teacher.evaluate(() => session.sendCaption('spoken'));
    await openSection(teacher, 'captions');
    await pressButton(teacher, '#show-captions');
    await reloadPage(teacher);
    assert.deepEqual(await teacher.evaluate(() => [document.querySelector('#show-captions').checked, document.querySelector('#caption-overlay').hidden]), [false, true]);
    await moderate(teacher, 'end');
    await teacher.waitForSelector('#download-final-captions', { visible: true });
  });

  await testClass('a reload keeps the zoom and the position in a screen', async ({ joinAs }) => {
    const [teacher, student] = [await joinAs('teacher'), await joinAs('student')];
    await pressButton(teacher, '#screen');
    for (let index = 0; index < 2; index++) await pressButton(student, '.tile.main .zoom-in');
    await student.$eval(SCREEN_VIEWPORT, (viewport) => viewport.scrollTo(100, 50));
    await reloadPage(student);
    assert.deepEqual([await getText(student, '.tile.main output'), await student.$eval(SCREEN_VIEWPORT, ({ scrollLeft, scrollTop }) => [scrollLeft, scrollTop])], ['200%', [100, 50]]);
  });

  await testClass('an unsent message names its own audience', async ({ joinAs }) => {
    const [, student] = [await joinAs('teacher'), await joinAs('student')];
    await pressButton(student, '#chat');
    await student.evaluate(() => (signaling.isCut = true));
    await student.type('#chat-text', 'first\n');
    await student.select('#chat-recipient', 'teacher');
    await student.type('#chat-text', 'second\n');
    await reloadPage(student);
    assert.deepEqual(await student.$$eval('#chat-outbox .audience', (labels) => labels.map((label) => label.textContent)), ['To everyone', 'Privately to teacher']);
  });

  await testClass('the answer to a private message is held back while it is addressed to everyone', async ({ joinAs }) => {
    const [teacher, student] = [await joinAs('teacher'), await joinAs('student')];
    await teacher.evaluate(() => session.sendChat('Are you well?', { to: 'student' }));
    await waitForText(student, '#notice', 'private message');
    await pressButton(student, '#chat');
    await student.type('#chat-text', 'No\n');
    assert.match(await getText(student, '#chat-problem'), /addressed to “Everyone”/);
    await pressButton(student, '#chat-log .reply');
    await student.keyboard.press('Enter');
    await teacher.waitForFunction(() => document.querySelectorAll('#chat-log .chat-message').length === 2);
    assert.equal((await teacher.$$('#chat-log .private')).length, 2);
  });

  await testClass('an empty or misspelled recipient is an error', async ({ joinAs }) => {
    const teacher = await joinAs('teacher');
    const outcomes = await teacher.evaluate(() => Promise.all([{ to: '' }, { to: null }, { to: undefined }, { participantID: 'student' }, 'student', '', null].map((audience) =>
      session.sendChat('private', audience).then(() => 'sent', (error) => error.name))));
    assert.deepEqual(outcomes, Array(7).fill('TypeError'));
  });

  await testClass('a message to somebody who has left says so', async ({ joinAs }) => {
    const [teacher, student] = [await joinAs('teacher'), await joinAs('student')];
    await pressButton(teacher, '#chat');
    await teacher.select('#chat-recipient', 'student');
    await student.evaluate(() => session.leave());
    await teacher.type('#chat-text', 'late\n');
    await waitForText(teacher, '#chat-outbox .state', 'Not sent');
    assert.match(await getText(teacher, '#chat-outbox .state'), /has left/);
    assert.equal(await getValue(teacher, '#chat-recipient'), 'student');
  });

  await testClass('a tab that was saved without a pagehide event is signed out a minute later', async ({ joinAs }) => {
    const teacher = await joinAs('teacher');
    await teacher.evaluateOnNewDocument((items) => {
      Object.assign(sessionStorage, items);
      const getUnixMs = Date.now;
      Date.now = () => getUnixMs() + 70_000;
    }, await teacher.evaluate(() => ({ ...sessionStorage })));
    await teacher.reload();
    await teacher.waitForSelector('main:not([hidden])');
    assert.match(await getText(teacher, '#ended-reason'), /Open the complete meeting link/);
  });

  await testClass("a damaged link does not continue as the tab's member", async ({ joinAs }) => {
    const teacher = await joinAs('teacher');
    await teacher.evaluate(() => void setTimeout(() => (location.hash = '#tok%20en=abc')));
    await teacher.waitForFunction(() => performance.getEntriesByType('navigation')[0].type === 'reload' && document.querySelector('main:not([hidden])'), { polling: 50 });
    assert.match(await getText(teacher, '#ended-reason'), /Open the complete meeting link/);
  });
});
