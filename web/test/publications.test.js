import assert from 'node:assert/strict';
import { test } from 'node:test';

import { Publications } from '../client/publications.js';

test('a restored version dates a restoration, but not a later click', (context) => {
  const clock = context.mock.method(performance, 'now');
  for (const [delayMs, hasBeenActive, expectedVersion, isNewChoice] of [[1000, true, 5], [60_000, false, 5], [60_000, true, 9], [1000, true, 9, true], [60_000, true, 5, false]]) {
    clock.mock.mockImplementation(() => 0);
    const publications = new Publications({ microphone: 5 });
    clock.mock.mockImplementation(() => delayMs);
    Object.defineProperty(globalThis, 'navigator', { value: { userActivation: { hasBeenActive } }, configurable: true });
    assert.equal(publications.beginChange('microphone', {}, 9, isNewChoice).roster_version, expectedVersion);
    publications.finishChange('microphone');
    assert.equal(publications.beginChange('microphone', {}, 10).roster_version, 10);
  }
});

test('a forbidden restoration covers neither the camera nor a new choice', () => {
  const publications = new Publications({ microphone: 5, camera: 5 });
  assert.equal(publications.isForbiddenRestoration('microphone', false), false);
  publications.forbidMicrophoneRestoration();
  assert.deepEqual([['microphone', false], ['microphone', true], ['camera', false]].map((choice) => publications.isForbiddenRestoration(...choice)), [true, false, false]);
});

test('a forbidden restoration lasts through further reloads, until a new choice', () => {
  const publications = new Publications({ microphone: 5 });
  publications.forbidMicrophoneRestoration();
  const reloadPage = (previous) => new Publications(JSON.parse(JSON.stringify(previous.getRestorableVersions(10))));
  const reloaded = reloadPage(publications);
  assert.equal(reloaded.isForbiddenRestoration('microphone', false), true);
  assert.equal(reloaded.beginChange('microphone', {}, 10, true).roster_version, 10);
  assert.equal(reloadPage(reloaded).isForbiddenRestoration('microphone', false), false);
});
