import assert from 'node:assert/strict';
import { test } from 'node:test';
import { RequestQueues } from '../client/requests.js';

test('between two sessions only a change is queued, because the next one may be in another lesson', async () => {
  const connection = { sendRequest: async () => 'sent' };
  const queues = new RequestQueues(() => connection, () => true);
  const outcomes = ['moderate', 'chat', 'change'].map((kind) => queues.queueRequest({ [kind]: {} }).catch((error) => error.code));
  assert.deepEqual(await Promise.all(outcomes), ['session_ended', 'session_ended', 'sent']);
});
