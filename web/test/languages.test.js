import assert from 'node:assert/strict';
import { test } from 'node:test';
import arabic from '../locales/ar.js';
import spanish from '../locales/es.js';
import french from '../locales/fr.js';
import { joinMeeting, launchChromium, launchFirefox, openPage, pressButton, waitForText, waitForVideo } from './support/browser.js';
import { startCluster } from './support/cluster.js';
import { installSlide } from './support/devices.js';
import { checkScreen, openDetails, openSection, preferLanguage } from './support/screens.js';
import { installToneMicrophone, startToneTranscriber } from './support/speech.js';

// Every name and text of the test is Arabic, so that a Latin word on an Arabic page is an untranslated message.
const ALLOWED_WORDS = ['galemeet', 'biology', 'Hz', 'Chrome', 'Edge', 'Firefox', 'Safari', 'iPad', 'iPhone'];

async function checkArabicScreen(page, name) {
  const text = await page.evaluate(() => {
    const labels = [...document.querySelectorAll('[aria-label], [title], [placeholder]')].flatMap((element) => [element.ariaLabel, element.title, element.placeholder]);
    const deviceNames = [...document.querySelectorAll('#microphone-choice option, #camera-choice option')].map(({ textContent }) => textContent);
    return deviceNames.reduce((text, deviceName) => text.replace(deviceName, ''), [document.body.textContent, ...labels].join(' '));
  });
  assert.deepEqual((text.match(/[a-z]{2,}/gi) ?? []).filter((word) => !ALLOWED_WORDS.includes(word)), [], name);
  await checkScreen(page, `ar-${name}`);
}

test('every screen follows the language of the browser', async (context) => {
  const transcriber = await startToneTranscriber(context);
  const [cluster, browser] = await Promise.all([startCluster(context, ['--transcription-url', transcriber.url, '--recorders', '0']), launchChromium(context, [], 5)]);
  const teacher = await openPage(browser, cluster.createLink({ id: 'teacher', role: 'teacher', name: 'الأستاذة ليلى' }), async (page) => {
    await preferLanguage('ar-EG')(page);
    await page.evaluateOnNewDocument(installSlide);
    await page.evaluateOnNewDocument(installToneMicrophone, 400);
  });
  let student;

  await context.test('the device check is right-to-left, and names its translator', async () => {
    await teacher.waitForSelector('#preview-camera[aria-pressed="true"][aria-busy="false"]');
    assert.deepEqual(await teacher.$eval('html', ({ lang, dir }) => [lang, dir]), ['ar-EG', 'rtl']);
    await teacher.waitForSelector('.translation-notice', { visible: true });
    await checkArabicScreen(teacher, 'device-check');
    await pressButton(teacher, '#join');
  });

  await context.test('the lobby, the roster and a dialog, without a record button in a cluster that does not record', async () => {
    await teacher.waitForSelector('#people', { visible: true });
    await teacher.evaluate(() => session.moderate('enable_lobby'));
    student = await joinMeeting(browser, cluster.createLink({ id: 'student', role: 'viewer', name: 'عمر' }), preferLanguage('ar'));
    await student.waitForFunction(() => globalThis.session?.state === 'waiting');
    await checkArabicScreen(student, 'lobby');
    await pressButton(teacher, '#people');
    await openDetails(teacher, '#teacher-controls');
    await teacher.waitForSelector('#lobby-list .admit', { visible: true });
    assert.equal(await teacher.$eval('#start-recording', (button) => button.checkVisibility()), false);
    await checkArabicScreen(teacher, 'people');
    for (const selector of ['#lobby-list .admit', '#people-list [data-member-id="student"] .actions']) await pressButton(teacher, selector);
    await checkArabicScreen(teacher, 'actions');
    for (const selector of ['dialog [value="allow_captions"]', '#devices']) await pressButton(teacher, selector);
    await checkArabicScreen(teacher, 'devices');
    await teacher.keyboard.press('Escape');
  });

  await context.test('speech leaves the page only under automatic captions, which appear over a shared screen', async () => {
    await pressButton(teacher, '#screen');
    await waitForVideo(student, 'teacher', { kind: 'screen' });
    assert.equal(transcriber.requestCount, 0);
    await openSection(teacher, 'captions');
    await pressButton(teacher, '#setting-automatic_captions');
    await waitForText(student, '#caption-overlay', 'الأستاذة ليلى 400 Hz');
    await checkArabicScreen(student, 'screen');
    await checkArabicScreen(teacher, 'captions');
    await pressButton(teacher, '#screen');
    transcriber.isFailing = true;
    await waitForText(teacher, '#notice', arabic['Your speech gets no automatic captions at the moment.']);
    await pressButton(teacher, '#setting-automatic_captions');
  });

  await context.test('a typed caption, the chat, and a refusal by its code', async () => {
    await openSection(student, 'captions');
    await student.type('#caption-text', 'التمثيل الضوئي\n');
    await waitForText(teacher, '#transcript', 'الأستاذة ليلى التمثيل الضوئي');
    await student.evaluate(() => {
      const sendCaption = session.sendCaption.bind(session);
      session.sendCaption = (text) => sendCaption(text, { room: 1 });
    });
    await student.type('#caption-text', 'مرفوض\n');
    await waitForText(student, '#failed-actions', arabic['That is not allowed in this class at the moment.']);
    await checkArabicScreen(student, 'refusal');
    for (const selector of ['#failed-actions .dismiss', '#chat']) await pressButton(student, selector);
    await student.type('#chat-text', 'مرحبا\n');
    await teacher.evaluate(() => session.sendChat('أهلا', { to: 'student' }));
    await student.waitForSelector('#chat-log .private');
    await checkArabicScreen(student, 'chat');
  });

  await context.test('a poll and breakout rooms', async () => {
    await openSection(teacher, 'poll');
    await teacher.type('#poll-text', 'هل فهمت؟\n');
    await pressButton(student, '#show-poll');
    await checkArabicScreen(student, 'ballot');
    for (const selector of ['#ballot input', '#vote']) await pressButton(student, selector);
    await waitForText(teacher, '#poll-results', 'نعم١');
    await checkArabicScreen(teacher, 'poll-results');
    await openSection(teacher, 'rooms');
    await teacher.select('#room-mode', 'assigned');
    await teacher.select('#room-assignments select', '2');
    await checkArabicScreen(teacher, 'room-plan');
    await pressButton(teacher, '#open-rooms');
    await teacher.waitForSelector('[data-room="2"] [data-member-id="student"]');
    await checkArabicScreen(teacher, 'room-list');
  });

  await context.test('the longer labels of French and Spanish fit', async () => {
    for (const [locale, catalog] of [['fr', french], ['es-MX', spanish]]) {
      const page = await joinMeeting(browser, cluster.createLink({ meeting: locale, id: 'teacher', role: 'teacher' }), preferLanguage(locale));
      await pressButton(page, '#people');
      await openDetails(page, '#teacher-controls');
      await checkScreen(page, `${locale}-people`);
      // This is the narrowest window whose buttons have labels.
      await page.setViewport({ width: 1261, height: 650 });
      assert.ok((await page.$eval('.heading', ({ clientWidth }) => clientWidth)) > 50, locale);
      await pressButton(page, '#leave');
      await waitForText(page, '#ended-reason', catalog['You left the meeting.']);
    }
  });

  await context.test("Firefox's own setting selects the first language that has a catalog", async (subtest) => {
    const firefox = await launchFirefox(subtest, [], { 'intl.accept_languages': 'de, fr-CA, en' });
    await waitForText(await openPage(firefox, cluster.createLink({ id: 'other', role: 'viewer' })), '#join', french['Join the class']);
  });

  await context.test('the end of the lesson, and links that are incomplete', async () => {
    for (const selector of ['#end-meeting', 'dialog [value="end"]']) await pressButton(teacher, selector);
    await waitForText(teacher, '#ended-reason', arabic['The meeting has ended.']);
    await checkArabicScreen(teacher, 'end');
    const player = await openPage(browser, `${cluster.gateway_urls[0]}/playback.html`, preferLanguage('ar'));
    await waitForText(player, '#problem', arabic['Open the complete link to the recording that your school gave you.']);
    await player.goto(`${cluster.gateway_urls[0]}/join?ticket=incomplete`);
    await waitForText(player, '#reason', arabic['This link has expired or is incomplete.']);
    await checkScreen(player, 'ar-expired-link');
  });
});
