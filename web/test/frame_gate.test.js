import assert from 'node:assert/strict';
import { test } from 'node:test';
import { FrameGate } from '../client/frame_gate.js';

test('a new source of a slot is shown with its second picture, or after a timeout', () => {
  const gate = new FrameGate();
  const observations = [[5, 100, 0], [5, 100, 30], [5, 200, 60], [9, 300, 90], [9, 300, 340]];
  const shownIDs = observations.map(([source, rtpTimestamp, timeMs]) => gate.findShownSource({ source, rtpTimestamp }, timeMs));
  assert.deepEqual(shownIDs, [undefined, undefined, 5, undefined, 9]);
});
