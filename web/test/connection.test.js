import assert from 'node:assert/strict';
import { test } from 'node:test';
import { GatewayConnection } from '../client/connection.js';

test('a join whose WebSocket does not open gets a code and a growing retry interval', (context) => {
  context.mock.timers.enable({ apis: ['setTimeout', 'setInterval'] });
  const sockets = [];
  const errors = [];
  globalThis.WebSocket = class {
    constructor() {
      sockets.push(this);
    }
    send() {}
    close() {}
  };
  const connection = new GatewayConnection(['https://gateway.example'], { createJoin: () => ({}), onInterrupted: (error) => errors.push(error) });
  connection.open();
  for (const expectedMeanMs of [400, 800, 1600]) {
    sockets.at(-1).onclose();
    const { code, retryAfterMs } = errors.at(-1);
    assert.equal(code, 'unavailable');
    assert.ok(Math.abs(retryAfterMs - expectedMeanMs) <= expectedMeanMs / 2);
    context.mock.timers.tick(retryAfterMs - 1);
    assert.equal(sockets.length, errors.length);
    context.mock.timers.tick(1);
  }
  // This join was sent, so its outcome is unknown.
  sockets.at(-1).onopen();
  sockets.at(-1).onclose();
  assert.equal(errors.at(-1), null);
  connection.close(new Error('closed'));
});
