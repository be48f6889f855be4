import assert from 'node:assert/strict';
import { test } from 'node:test';

import { probeGateway } from '../client/gateway_probe.js';

test('probes that always fail permit a WebSocket every 2 minutes', async (context) => {
  let nowMs = 0;
  context.mock.method(performance, 'now', () => nowMs);
  context.mock.method(globalThis, 'fetch', () => Promise.reject(new TypeError('blocked')));
  const permittedMinutes = [];
  for (; nowMs < 300_000; nowMs += 1000) if (await probeGateway('https://gateway.invalid', 1000)) permittedMinutes.push(Math.floor(nowMs / 60_000));
  assert.deepEqual(permittedMinutes, [2, 4]);
});
