import assert from 'node:assert/strict';
import { test } from 'node:test';
import { PollTimer } from '../client/poll_timer.js';

test('a hidden page keeps polling if Trusted Types forbid the worker', (context) => {
  const startWorker = context.mock.fn(class {
    constructor() {
      throw new TypeError('a TrustedScriptURL is required');
    }
  });
  Object.assign(globalThis, { document: { hidden: false }, Worker: startWorker });
  context.mock.timers.enable({ apis: ['setTimeout'] });
  const runPoll = context.mock.fn();
  const timer = new PollTimer(runPoll, 100);
  globalThis.document.hidden = true;
  for (let index = 0; index < 3; index++) context.mock.timers.tick(100);
  timer.stop();
  assert.equal(runPoll.mock.callCount(), 3);
  assert.equal(startWorker.mock.callCount(), 1, 'each attempt is a reported violation');
});
