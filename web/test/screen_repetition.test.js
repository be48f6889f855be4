import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setImmediate } from 'node:timers/promises';

import { startScreenRepetition } from '../client/screen.js';

test('only a track that repeats no picture itself is asked for one', async (context) => {
  context.mock.timers.enable({ apis: ['setInterval'] });
  let [frameCount, requestCount] = [1, 0];
  globalThis.ImageCapture = class {
    async grabFrame() {
      [frameCount, requestCount] = [frameCount + 1, requestCount + 1];
      return { close() {} };
    }
  };
  context.after(startScreenRepetition({ track: {}, getStats: async () => [{ type: 'media-source', frames: frameCount }, { type: 'outbound-rtp', framesEncoded: frameCount }] }));
  for (const repeatsPictures of [true, false]) {
    for (let elapsedMs = 0; elapsedMs < 10_000; elapsedMs += 100) {
      if (repeatsPictures && elapsedMs % 1000 === 0) frameCount++;
      context.mock.timers.tick(100);
      await setImmediate();
    }
    assert.ok(repeatsPictures ? requestCount === 0 : requestCount >= 5, `requestCount is ${requestCount}`);
  }
});
