import assert from 'node:assert/strict';
import { test } from 'node:test';
import { launchChromium } from './support/browser.js';
import { callFixture, openClientPage } from './support/client_page.js';
import { startCluster } from './support/cluster.js';

// Runs in a page. Returns 'resolved', the code of the rejection, or 'pending'.
function installOutcomeReader() {
  fixture.getOutcome = (promise) => Promise.race([promise.then(() => 'resolved', (error) => error.code), fixture.sleep(20_000).then(() => 'pending')]);
}

test('each call of a MeetingSession ends with a true outcome', async (context) => {
  // A paused forwarder must keep its meetings.
  const cluster = await startCluster(context, ['--node-lease', '15s']);
  const page = await openClientPage(await launchChromium(context), { gatewayURL: cluster.gateway_urls[0] });
  await page.evaluate(installOutcomeReader);
  const createToken = (meeting) => cluster.createToken({ meeting, id: 'teacher', role: 'teacher' });
  const joinAsTeacher = (meeting) => callFixture(page, 'join', 'teacher', createToken(meeting));

  await context.test('join() that leave() follows at once', async () => {
    assert.equal(await page.evaluate(async (token) => {
      const { MeetingSession } = await import('/client/galemeet.js');
      const session = new MeetingSession({ gatewayURLs: [location.origin], token });
      return fixture.getOutcome(Promise.all([session.join(), session.leave()]));
    }, createToken('unmounted')), 'resolved');
  });

  await context.test('publish() whose connection closes during replaceTrack', async () => {
    await joinAsTeacher('closed');
    assert.equal(await page.evaluate(async () => {
      const { replaceTrack } = RTCRtpSender.prototype;
      // The WebRTC specification never settles an operation of a closed connection.
      RTCRtpSender.prototype.replaceTrack = () => new Promise(() => {});
      const publication = fixture.sessions.teacher.publish('camera', fixture.createCamera(160, 90, 1));
      RTCRtpSender.prototype.replaceTrack = replaceTrack;
      while (!fixture.sessions.teacher.self.camera) await fixture.sleep(20);
      await fixture.sessions.teacher.leave();
      return fixture.getOutcome(publication);
    }), 'resolved');
  });

  await context.test('getStats() whose connection closes first', async () => {
    await joinAsTeacher('statistics');
    assert.equal(await page.evaluate(async () => {
      const { getStats } = RTCPeerConnection.prototype;
      // Firefox never settles it then.
      RTCPeerConnection.prototype.getStats = () => new Promise(() => {});
      const report = fixture.sessions.teacher.getStats();
      RTCPeerConnection.prototype.getStats = getStats;
      await fixture.sessions.teacher.leave();
      return fixture.getOutcome(report);
    }), 'resolved');
  });

  await context.test('invalid arguments, which change nothing', async () => {
    await joinAsTeacher('arguments');
    const { messages, state, self } = await page.evaluate(async () => {
      const [session, track] = [fixture.sessions.teacher, fixture.createCamera(160, 90, 1)];
      const calls = [
        ...[['video', track], ['camera', undefined], ['microphone', track], ['camera', new MediaStream([track])]].map((parameters) => () => session.publish(...parameters)),
        ...[{ sourceID: '5', maxLayer: 2 }, { sourceID: 5, maxLayer: 720 }, { sourceID: 5 }].map((tile) => () => session.setTiles([tile])),
        ...[['meet.invalid'], ['meet.invalid:443'], location.origin].map((gatewayURLs) => () => new session.constructor({ gatewayURLs, token: '' })),
      ];
      const messages = await Promise.all(calls.map(async (call) => call()).map((outcome) => outcome.catch((error) => error.message)));
      await session.setHand(true);
      return { messages, state: session.state, self: session.self };
    });
    assert.deepEqual([state, self.camera, self.microphone], ['joined', undefined, undefined]);
    assert.deepEqual(messages.map((message) => message.match(/^(\S+) .*; expected /)?.[1]), ['kind', 'track', 'track', 'track', 'sourceID', 'maxLayer', 'maxLayer', 'gatewayURLs', 'gatewayURLs', 'gatewayURLs']);
  });

  await context.test('a chat text beyond the message limit, and the next one', async () => {
    await joinAsTeacher('oversized');
    const sendTexts = () => Promise.all([300_000, 5].map((byteCount) => fixture.getOutcome(fixture.sessions.teacher.sendChat('x'.repeat(byteCount)))));
    assert.deepEqual(await page.evaluate(sendTexts), ['invalid_request', 'resolved']);
  });

  await context.test('moderate() whose session ends before the enforcement', async () => {
    await joinAsTeacher('unenforced');
    await page.evaluate((token) => fixture.join('student', token, { camera: fixture.createCamera(160, 90, 1) }), cluster.createToken({ meeting: 'unenforced', id: 'student' }));
    const outcome = await cluster.runWhilePaused('forwarder', () => page.evaluate(async () => {
      const { teacher } = fixture.sessions;
      const result = fixture.getOutcome(teacher.moderate('disable_cameras'));
      while (!teacher.settings.cameras_disabled) await fixture.sleep(20);
      await teacher.leave();
      return result;
    }));
    assert.equal(outcome, 'outcome_unknown');
  });
});
