import assert from 'node:assert/strict';
import { test } from 'node:test';
import { GatewayConnection } from '../client/connection.js';

test('a join that has waited through an outage of all gateways is repeated within 3 s', (context) => {
  context.mock.timers.enable({ apis: ['setTimeout', 'setInterval'] });
  const sockets = [];
  let retryAfterMs = 0;
  globalThis.WebSocket = class {
    constructor() {
      sockets.push(this);
    }
    close() {}
  };
  const onInterrupted = (error) => (retryAfterMs = error.retryAfterMs);
  const connection = new GatewayConnection(['https://gateway.example'], { createJoin: () => ({}), findSilentZone() {}, onMessage() {}, onInterrupted });
  connection.open();
  for (let attempt = 0; attempt < 8; attempt++) {
    sockets.at(-1).onclose();
    context.mock.timers.tick(retryAfterMs);
  }
  connection.close(new Error('closed'));
  assert.ok(retryAfterMs < 3000, `the next attempt follows after ${retryAfterMs} ms`);
});
