import assert from 'node:assert/strict';
import { test } from 'node:test';
import { advanceClock, openConnection } from './support/mock_connection.js';

test('a join that has waited through an outage of all gateways is repeated within 3 s', (context) => {
  const { connection, sockets, errors } = openConnection(context);
  for (let attempt = 0; attempt < 8; attempt++) {
    sockets.at(-1).onclose();
    advanceClock(errors.at(-1).retryAfterMs);
  }
  connection.close(new Error('closed'));
  const { retryAfterMs } = errors.at(-1);
  assert.ok(retryAfterMs < 3000, `the next attempt follows after ${retryAfterMs} ms`);
});
