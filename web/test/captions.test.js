import assert from 'node:assert/strict';
import { test } from 'node:test';
import { buildCaption } from '../client/captions.js';
import { VersionHistory } from '../client/version_history.js';
import { joinMeeting, launchChromium, waitForText } from './support/browser.js';
import { startCluster } from './support/cluster.js';

test('a caption has the roster versions of the start and the end of its speech', (context) => {
  context.mock.method(performance, 'now', () => 100_000);
  context.mock.method(Date, 'now', () => 500_000);
  const history = new VersionHistory();
  for (const [timeMs, version] of [[0, 8], [1000, 9], [97_000, 10], [98_000, 11], [99_000, 12]]) history.addVersion(timeMs, version);
  const getVersions = (options) => {
    const caption = buildCaption('text', options, 1700, history);
    return [caption.roster_version, caption.end_roster_version];
  };
  assert.deepEqual(getVersions({}), [12, 12]);
  assert.deepEqual(getVersions({ durationMs: 1500 }), [11, 12]);
  assert.deepEqual(getVersions({ startUnixMs: 497_500, durationMs: 1000 }), [10, 11]);
  assert.deepEqual(getVersions({ startUnixMs: 1 }), [9, 9]);
  assert.deepEqual(getVersions({ rosterVersion: 7, endRosterVersion: 8 }), [7, 8]);
});

test('a typed caption of over 30 s has the roster version of its submission', async (context) => {
  const [cluster, browser] = await Promise.all([startCluster(context), launchChromium(context)]);
  const teacher = await joinMeeting(browser, cluster.createLink({ id: 'teacher', role: 'teacher' }));
  await teacher.waitForFunction(() => globalThis.session?.state === 'joined');
  const draftVersion = await teacher.$eval('#caption-text', (input) => {
    const { now } = Date;
    Date.now = () => now() - 40_000;
    input.value = 'text';
    input.dispatchEvent(new Event('input'));
    Date.now = now;
    return session.rosterVersion;
  });
  await teacher.evaluate(() => session.moderate('start_recording').then(() => session.moderate('pause_recording')));
  await waitForText(teacher, '#recording', 'The recording is paused');
  const { caption, submissionVersion } = await teacher.evaluate(() => new Promise((resolve) => {
    const [{ send }, submissionVersion] = [WebSocket.prototype, session.rosterVersion];
    WebSocket.prototype.send = function (data) {
      const { caption } = JSON.parse(data);
      if (caption) resolve({ caption, submissionVersion });
      send.call(this, data);
    };
    document.querySelector('#caption-form').dispatchEvent(new Event('submit', { cancelable: true }));
  }));
  assert.deepEqual([caption.duration_ms, caption.roster_version, caption.end_roster_version], [30_000, draftVersion, submissionVersion]);
  assert.ok(submissionVersion > draftVersion);
});
