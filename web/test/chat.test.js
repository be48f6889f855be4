import assert from 'node:assert/strict';
import { test } from 'node:test';
import { ChatReceiver } from '../client/chat.js';

test('a replay repeats no message for a teacher who has stayed into the next lesson, and a later lesson may reuse an ID', () => {
  const target = new EventTarget();
  const receiver = new ChatReceiver(target);
  const texts = [];
  target.addEventListener('chat', ({ detail }) => texts.push(detail.text));
  const message = { id: '2.5', unix_ms: 2500, text: 'second lesson' };
  receiver.handleMessage({ joined: { lesson_id: 1000 } });
  receiver.handleMessage({ chat: [message] });
  receiver.handleMessage({ joined: { lesson_id: 2000 } });
  receiver.handleMessage({ chat: [message] });
  receiver.handleMessage({ joined: { lesson_id: 3000 } });
  receiver.handleMessage({ chat: [{ id: '2.5', unix_ms: 3500, text: 'third lesson' }] });
  assert.deepEqual(texts, ['second lesson', 'third lesson']);
});
