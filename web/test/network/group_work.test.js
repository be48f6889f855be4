import assert from 'node:assert/strict';
import { test } from 'node:test';
import { getForwarderCandidate, getStatistics, joinMeeting, launchChromium, launchFirefox, pressButton, waitForAudio, waitForText, waitForVideo, waitUntil } from '../support/browser.js';
import { waitForOtherForwarder } from '../support/rehoming.js';
import { checkScreen, openSection, readDownload } from '../support/screens.js';
import { createHomeNetwork, deploySite } from '../support/site.js';
import { installToneMicrophone, startToneTranscriber } from '../support/speech.js';

const LINK = 'https://school.example/cells';

/** The transcription of each student's microphone. Firefox's own fake device has 1000 Hz. */
const [SPEECH_A, SPEECH_B, SPEECH_C] = ['Student A 400 Hz', 'Student B 1000 Hz', 'Student C 700 Hz'];

const listTexts = (page, selector) => page.$$eval(selector, (elements) => elements.map(({ textContent }) => textContent));

async function openPanel(page, name) {
  if (await page.$(`#${name}-panel[hidden]`)) await pressButton(page, `#${name}`);
}

async function sendChat(page, recipient, text) {
  await openPanel(page, 'chat');
  await page.select('#chat-recipient', recipient);
  await page.type('#chat-text', text);
  await pressButton(page, '#chat-form button');
  await waitForText(page, '#chat-log', text);
}

test('a lesson with breakout rooms, captions, polls and private messages survives the loss of gateways and forwarders', async (context) => {
  const homePrefix = await createHomeNetwork(context);
  const siteOptions = { gatewayCount: 3, extraSettings: `transcription: {url: '${(await startToneTranscriber(context)).url}'}` };
  const [site, chromium, firefox] = await Promise.all([deploySite(context, siteOptions), launchChromium(context, homePrefix, 10), launchFirefox(context, [], { 'media.cubeb.force_mock_context': true })]);
  const teacher = await joinMeeting(chromium, site.createLink({ id: 'teacher', role: 'teacher', name: 'Teacher' }));
  const joinAsStudent = (browser, id, frequency) =>
    joinMeeting(browser, site.createLink({ id, name: `Student ${id.toUpperCase()}` }), (page) => frequency && page.evaluateOnNewDocument(installToneMicrophone, frequency));
  const [a, b, c] = await Promise.all([joinAsStudent(chromium, 'a', 400), joinAsStudent(firefox, 'b'), joinAsStudent(chromium, 'c', 700)]);
  const pages = [teacher, a, b, c];
  await teacher.waitForFunction(() => globalThis.session?.members.length === 4);
  await waitForVideo(c, 'a');

  // Runs actions while neither the meeting's owner nor its forwarder has a successor.
  const runDuringFailover = async (actions) => {
    const { address } = await waitUntil('the media is connected', () => getForwarderCandidate(a));
    site.killGateway(JSON.parse(site.runCommand('meeting', 'show', 'biology', '--json')).owner_gateway);
    site.killForwarder(address);
    await actions();
    await Promise.all([...pages.map((page) => waitForOtherForwarder(page, address)), site.restartForwarder(address)]);
  };

  await context.test('the teacher assigns the groups', async () => {
    await openPanel(teacher, 'activities');
    await teacher.focus('#rooms-section summary');
    await teacher.keyboard.press('Enter');
    await teacher.select('#room-mode', 'assigned');
    for (const [id, room] of [['a', '1'], ['b', '1'], ['c', '2']]) await teacher.select(`#room-assignments [data-member-id="${id}"] select`, room);
    await checkScreen(teacher, 'room-plan');
    await pressButton(teacher, '#open-rooms');
    await Promise.all([waitForText(b, '#room-name', 'room 1'), waitForText(c, '#room-name', 'room 2'), waitForText(a, '#room-timer', 'Time left')]);
    await teacher.waitForSelector('#status:empty');
    assert.deepEqual(await c.$$eval('.tile[data-member-id]', (tiles) => tiles.map(({ dataset }) => dataset.memberId)), ['c']);
  });

  await context.test('media, captions and chat stay within a room, also across a failover', async () => {
    await teacher.evaluate(() => session.moderate('enable_automatic_captions'));
    await waitForText(b, '#transcript', SPEECH_A);
    // This client keeps requesting the cameras of the other rooms.
    await c.evaluate(() => {
      session.setTiles(session.members.filter((member) => member !== session.self).map(({ index }) => ({ sourceID: 4 * index + 1, maxLayer: 0 })));
      session.setTiles = () => {};
    });
    await sendChat(a, '', 'before');
    await runDuringFailover(() => sendChat(b, '', 'during'));
    await Promise.all([waitForVideo(a, 'b'), waitForVideo(b, 'a'), waitForAudio(a), waitForAudio(b)]);
    // The statistics start again with the new forwarder.
    const received = (await getStatistics(c, 'inbound-rtp')).filter(({ packetsReceived }) => packetsReceived > 0);
    assert.deepEqual(received.map(({ ssrc }) => ssrc), []);
    await c.evaluate(() => delete session.setTiles);
    for (const [page, speech] of [[a, SPEECH_B], [b, SPEECH_A], [c, SPEECH_C]]) {
      const countCaptions = async () => (await listTexts(page, '#transcript .cue')).filter((text) => text === speech).length;
      const initialCount = await countCaptions();
      await waitUntil(`the new owner delivers ${speech}`, async () => (await countCaptions()) > initialCount);
    }
    await checkScreen(a, 'automatic-captions');
    await teacher.evaluate(() => session.moderate('disable_automatic_captions'));
    await sendChat(teacher, '*', `Read ${LINK}.`);
    await waitForText(c, '#chat-log a', LINK);
    assert.deepEqual(await c.$eval('#chat-log a', ({ href, rel }) => [href, rel]), [LINK, 'noopener noreferrer']);
  });

  await context.test('the teacher visits a student who asks for help, and they write privately', async () => {
    await pressButton(c, '#hand');
    await openPanel(teacher, 'activities');
    await teacher.waitForSelector('[data-room="2"] .help', { visible: true });
    await Promise.all([checkScreen(teacher, 'room-list'), checkScreen(c, 'room')]);
    await pressButton(teacher, '[data-room="2"] .enter-room');
    await Promise.all([waitForVideo(c, 'teacher'), waitForAudio(c)]);
    await sendChat(a, 'teacher', 'question');
    await openPanel(teacher, 'chat');
    await pressButton(teacher, '#chat-log .private .reply');
    await teacher.keyboard.type('answer\n');
    await waitForText(a, '#chat-log', 'answer');
    assert.deepEqual(await listTexts(a, '#chat-recipient option'), ['Everyone in this room', 'Privately: Teacher']);
    await checkScreen(a, 'private-chat');
  });

  await context.test('the timer returns everybody, and a draft for the group is not sent to the class', async () => {
    await b.type('#chat-text', 'draft');
    await teacher.evaluate(() => session.moderate('set_room_timer', { durationSeconds: 1 }));
    await Promise.all(pages.map((page) => page.waitForSelector('#room-banner', { hidden: true })));
    await b.waitForSelector('#microphone[aria-pressed="false"]');
    await pressButton(b, '#chat-form button');
    await waitForText(b, '#chat-problem', 'another room');
    await waitForVideo(c, 'b');
  });

  const vote = async (page, option) => {
    if (await page.$('#activities-panel[hidden]')) await pressButton(page, '#show-poll');
    await pressButton(page, `#ballot input[value="${option}"]`);
    await pressButton(page, '#vote');
    await waitForText(page, '#poll-state', 'Your vote is counted');
  };
  const openPoll = async (question) => {
    await teacher.type('#poll-text', question);
    await pressButton(teacher, '#open-poll');
    await Promise.all(pages.map((page) => waitForText(page, '#poll-question', question)));
    await teacher.waitForSelector('#open-poll:enabled');
  };

  await context.test('an anonymous poll counts the votes from before and during a failover', async () => {
    await openPanel(teacher, 'activities');
    await teacher.focus('#poll-section summary');
    await teacher.keyboard.press('Enter');
    await pressButton(teacher, '#poll-anonymous');
    await checkScreen(teacher, 'poll-form');
    await openPoll('Was it <b>clear</b>?');
    await checkScreen(c, 'poll-banner');
    await vote(a, 0);
    await teacher.evaluate(() => session.moderate('allow_captions', { participantID: 'a' }));
    await openSection(a, 'captions');
    await a.waitForSelector('#caption-text', { visible: true });
    await a.type('#caption-text', 'Vote <now>\n');
    await runDuringFailover(() => Promise.all([vote(b, 1), vote(c, 0), a.type('#caption-text', 'One minute left\n')]));
    await Promise.all(pages.map((page) => waitForText(page, '#transcript', 'One minute left')));
    await checkScreen(a, 'typed-captions');
    await openSection(a, 'poll');
    await waitForText(teacher, '#poll-state', 'Votes so far: 3');
    assert.deepEqual(await listTexts(teacher, '#poll-results .count'), ['', '']);
    await pressButton(teacher, '#close-poll');
    for (const page of pages) {
      await waitForText(page, '#poll-state', 'has ended');
      assert.deepEqual(await listTexts(page, '#poll-results :is(.count, .voters)'), ['2', '', '1', '']);
    }
  });

  await context.test('only the teacher sees the names in a named poll', async () => {
    await pressButton(teacher, '#poll-anonymous');
    await openPoll('Do plant cells have walls?');
    await checkScreen(a, 'ballot');
    await Promise.all([vote(a, 0), vote(b, 1)]);
    await pressButton(teacher, '#close-poll');
    await Promise.all([teacher, c].map((page) => waitForText(page, '#poll-state', 'has ended')));
    assert.deepEqual(await listTexts(teacher, '#poll-results .voters'), ['Student A', 'Student B']);
    assert.equal(await c.evaluate(() => session.poll.votes), undefined);
    await checkScreen(teacher, 'poll-results');
  });

  await context.test('everybody has exactly their own messages, and the results outlast the lesson', async () => {
    const announcement = `Read ${LINK}.`;
    assert.deepEqual(await Promise.all(pages.map((page) => listTexts(page, '#chat-log .text'))), [
      [announcement, 'question', 'answer'],
      ['before', 'during', announcement, 'question', 'answer'],
      ['before', 'during', announcement],
      [announcement],
    ]);
    for (const [page, expectedSpeech] of [[teacher, []], [a, [SPEECH_A, SPEECH_B]], [b, [SPEECH_A, SPEECH_B]], [c, [SPEECH_C]]]) {
      const captions = await listTexts(page, '#transcript .cue');
      assert.deepEqual(captions.splice(-2), ['Teacher Vote <now>', 'Teacher One minute left']);
      // The teacher's fake microphone only clicks, but may be loud enough for a caption in the main room.
      assert.deepEqual([...new Set(captions)].filter((text) => page !== teacher || !/^Teacher \d+ Hz$/.test(text)).sort(), expectedSpeech);
      assert.deepEqual(await listTexts(page, '#failed-actions li'), []);
    }
    assert.deepEqual(await listTexts(a, '#transcript .cue'), await listTexts(b, '#transcript .cue'));
    await teacher.evaluate(() => session.moderate('end'));
    await teacher.waitForSelector('#download-final-polls', { visible: true });
    const text = await readDownload(teacher, '#download-final-polls');
    assert.deepEqual(text.trim().split('\r\n').slice(1), [
      '1,Was it <b>clear</b>?,Yes,2,,',
      '1,Was it <b>clear</b>?,No,1,,',
      '2,Do plant cells have walls?,Yes,1,a,Student A',
      '2,Do plant cells have walls?,No,1,b,Student B',
    ]);
    const cues = (await readDownload(teacher, '#download-final-captions')).match(/^<v .*/gm).filter((cue) => !/^<v Teacher>\d+ Hz$/.test(cue));
    assert.deepEqual(cues, ['<v Teacher>Vote &lt;now&gt;', '<v Teacher>One minute left']);
  });
});
