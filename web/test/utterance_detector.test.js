import assert from 'node:assert/strict';
import { test } from 'node:test';
import { UtteranceDetector } from '../page/utterance_detector.js';

// Each character of signal is 100 ms, and # is speech. Returns the length of the first segment, and whether it is sent.
function findFirstSegment(signal) {
  const detector = new UtteranceDetector();
  return [1 + [...signal].findIndex((character) => detector.addBlock(character === '#' ? 0.1 : 0.001, 100)), detector.hasSpeech];
}

test('silence and a click are not sent', () => {
  assert.deepEqual(findFirstSegment('.'.repeat(100)), [20, false]);
  assert.deepEqual(findFirstSegment('..#..........'), [9, false]);
});

test('an utterance ends at a pause, a long one between two words, and any after 8 s', () => {
  assert.deepEqual(findFirstSegment('..###..###..........'), [16, true]);
  assert.deepEqual(findFirstSegment('######.'.repeat(20)), [42, true]);
  assert.deepEqual(findFirstSegment('#'.repeat(200)), [80, true]);
});
