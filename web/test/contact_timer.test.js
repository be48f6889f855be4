import assert from 'node:assert/strict';
import { test } from 'node:test';
import { ContactTimer, hasTimedOut } from '../client/contact_timer.js';

const HOUR_MS = 3_600_000;

function startTimer(context) {
  const clocks = { wallMs: 1000 * HOUR_MS, monotonicMs: 0 };
  context.mock.method(Date, 'now', () => clocks.wallMs + clocks.monotonicMs);
  context.mock.method(performance, 'now', () => clocks.monotonicMs);
  const timer = new ContactTimer();
  timer.recordAcknowledgement();
  return { clocks, timer };
}

for (const stepMs of [HOUR_MS, -HOUR_MS]) {
  test(`after a clock step of ${stepMs} ms, only messages that keep arriving restore the contact`, (context) => {
    const { clocks, timer } = startTimer(context);
    clocks.wallMs += stepMs;
    assert.ok(hasTimedOut(timer.contactUnixMs, 60_000));
    const results = [0, 10, 5000].map((delayMs) => {
      clocks.monotonicMs += delayMs;
      timer.recordMessage();
      return timer.hasRecentContact();
    });
    assert.deepEqual(results, [false, false, true]);
  });
}

test('a clock that is set back does not shorten an outage', (context) => {
  const { clocks, timer } = startTimer(context);
  clocks.monotonicMs += HOUR_MS;
  clocks.wallMs -= HOUR_MS;
  assert.equal(timer.hasRecentContact(), false);
});
