import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setImmediate } from 'node:timers/promises';

import { startFrameRepetition } from '../client/frame_repetition.js';

for (const [visibility, tickMs] of [['visible', 100], ['hidden', 1000]]) {
  test(`in a ${visibility} tab, only a track that repeats no picture itself is asked for one`, async (context) => {
    context.mock.timers.enable({ apis: ['setInterval'] });
    let [frameCount, requestCount, nowMs] = [1, 0, 0];
    context.mock.method(performance, 'now', () => nowMs);
    globalThis.ImageCapture = class {
      async grabFrame() {
        [frameCount, requestCount] = [frameCount + 1, requestCount + 1];
        return { close() {} };
      }
    };
    context.after(startFrameRepetition({ track: {}, getStats: async () => [{ type: 'media-source', frames: frameCount }, { type: 'outbound-rtp', framesEncoded: frameCount }] }));
    for (const repeatsPictures of [true, false]) {
      for (let elapsedMs = 0; elapsedMs < 10_000; elapsedMs += tickMs) {
        if (repeatsPictures && elapsedMs % 1000 === 0) frameCount++;
        nowMs += tickMs;
        context.mock.timers.tick(100);
        await setImmediate();
      }
      assert.ok(repeatsPictures ? requestCount === 0 : requestCount >= 5, `requestCount is ${requestCount}`);
    }
  });
}
