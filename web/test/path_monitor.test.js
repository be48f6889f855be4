import assert from 'node:assert/strict';
import { test } from 'node:test';
import { PathMonitor } from '../client/path_monitor.js';

// Each character is one poll: m has media, r has only a response to a check, and a dot has nothing.
function listActions(polls, canReplace = true) {
  const monitor = new PathMonitor();
  const pair = { id: 'pair', type: 'candidate-pair', bytesReceived: 0, responsesReceived: 0 };
  return [...polls].map((poll) => {
    pair.bytesReceived += poll === 'm' ? 1000 : 0;
    pair.responsesReceived += poll === 'r' ? 1 : 0;
    return monitor.observe([{ ...pair }], canReplace);
  }).filter(Boolean);
}

test('interrupted media restarts ICE, is reported once, and ends in a new connection', () => {
  assert.deepEqual(listActions('mm..'), ['restart']);
  assert.deepEqual(listActions(`mm${'.'.repeat(22)}`), ['restart', 'report', 'restart', 'restart', 'restart', 'restart', 'replace']);
});

test('a hidden page, whose polls take 1 s, has the same actions within 8 s', (context) => {
  globalThis.document = { hidden: true };
  context.after(() => delete globalThis.document);
  let nowMs = 0;
  context.mock.method(performance, 'now', () => (nowMs += 1000));
  assert.deepEqual(listActions(`mm${'.'.repeat(8)}`), ['restart', 'report', 'restart', 'restart', 'restart', 'restart', 'replace']);
  assert.deepEqual(listActions('mm.mm.mm..r........'), ['restart']);
  globalThis.document.hidden = false;
  assert.deepEqual(listActions('mm...'), ['restart'], 'a visible page that stalls counts each poll once');
});

test('a forwarder that answers checks is not reported, although its media has ended', () => {
  assert.deepEqual(listActions(`mm..r${'.'.repeat(30)}`), ['restart']);
});

test('without a gateway the transport is kept, and the end of its silence is reported', () => {
  const actions = listActions(`mm${'.'.repeat(26)}r`, false);
  assert.deepEqual(actions, ['restart', 'report', ...Array(6).fill('restart'), 'recovered']);
});

test('sparse traffic is no interruption', () => {
  assert.deepEqual(listActions('m...m...r........m....'), []);
});

test('each change of address that the sender reports count is noticed once', () => {
  const monitor = new PathMonitor();
  const observeCounts = (counts) =>
    monitor.observeAddressChange(counts.map((count, slot) => ({ type: 'remote-outbound-rtp', ssrc: 4096 + 2 * slot, packetsSent: count * 2 ** 26 + 500 })));
  // The second slot is idle during the first change. The count wraps at 64.
  const polls = [[0, 0], [1, 0], [1, 0], [1, 1], [30, 30], [60, 60], [0, 60], [0, 0]];
  assert.deepEqual(polls.map(observeCounts), [false, true, false, false, true, true, true, false]);
});

test('a disconnection counts after 22 consecutive polls, although datagrams arrive', () => {
  const monitor = new PathMonitor();
  const states = [...Array(21).fill('disconnected'), 'connected', ...Array(22).fill('disconnected')];
  assert.equal(states.findIndex((state) => monitor.observeDisconnection(state)), states.length - 1);
  monitor.reset();
  assert.equal(monitor.observeDisconnection('disconnected'), false);
});
