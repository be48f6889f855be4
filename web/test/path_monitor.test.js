import assert from 'node:assert/strict';
import { readdirSync, readFileSync } from 'node:fs';
import { test } from 'node:test';
import { PATH_POLL_INTERVAL_MS, PathMonitor } from '../client/path_monitor.js';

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

test('the poll that finds an interruption is due 500 ms after the last packet', () => {
  const monitor = new PathMonitor();
  const delaysMs = [[1000, 0], [2000, 0], [3000, 180], [3000, 430], [3000, 500]].map(([bytesReceived, silenceMs]) => {
    const statistics = [{ id: 'pair', type: 'candidate-pair', bytesReceived, timestamp: 9000, lastPacketReceivedTimestamp: 9000 - silenceMs }];
    monitor.observe(statistics);
    return monitor.computeInterruptionDelayMs(statistics);
  });
  assert.deepEqual(delaysMs, [Infinity, Infinity, Infinity, 70, Infinity]);
});

// Returns the outputs of a trace's lines that follow one `start`. The first poll is at phaseMs.
function runTrace(lines, phaseMs) {
  const [monitor, outputs] = [new PathMonitor(), []];
  const pair = { id: 'pair', type: 'candidate-pair', bytesReceived: 0, responsesReceived: 0 };
  let [nowMs, hasCheck] = [0, false];
  for (const [command, durationMs] of lines.filter(([command]) => !['', '#', '>'].includes(command))) {
    assert.match(command, /^(media|idle|silence)$/);
    for (const endMs = nowMs + Number(durationMs); nowMs < endMs && outputs.at(-1)?.name !== 'replace'; ) {
      nowMs++;
      if (command === 'media') pair.bytesReceived++;
      if (command !== 'silence' && hasCheck) [pair.responsesReceived, hasCheck] = [pair.responsesReceived + 1, false];
      if (nowMs % PATH_POLL_INTERVAL_MS !== phaseMs) continue;
      const action = monitor.observe([{ ...pair }]);
      hasCheck ||= action === 'restart';
      if (action === 'report' || monitor.takeRepeatedReport()) outputs.push({ name: 'report', timeMs: nowMs });
      if (action === 'replace') outputs.push({ name: action, timeMs: nowMs });
    }
  }
  return outputs;
}

// The Go client runs the same files in client/media_path_trace_test.go.
test('the monitor follows the traces of the media path at each phase of its polls', () => {
  const directory = new URL('../../api/signaling/testdata/traces/media_path/', import.meta.url);
  const traces = readdirSync(directory).flatMap((name) => readFileSync(new URL(name, directory), 'utf8').split('\nstart\n').slice(1));
  assert.ok(traces.length > 0);
  for (const trace of traces) {
    const lines = trace.split('\n').map((line) => line.split(' '));
    const expected = lines.filter(([command]) => command === '>');
    for (const phaseMs of [0, 1, 125, 249]) {
      const outputs = runTrace(lines, phaseMs);
      const isExpected = ([, earliestMs, latestMs, name], index) => outputs[index].name === name && outputs[index].timeMs >= earliestMs && outputs[index].timeMs <= latestMs;
      assert.ok(outputs.length === expected.length && expected.every(isExpected), `at phaseMs ${phaseMs}, the outputs are ${JSON.stringify(outputs)} for:\n${trace}`);
    }
  }
});

test('a silence of less than two round trips may be a stall of TCP', () => {
  const monitor = new PathMonitor();
  const buildStatistics = (currentRoundTripTime) => [{ id: 'pair', type: 'candidate-pair', selected: true, currentRoundTripTime }];
  const observeSilence = (durationMs) => {
    for (let elapsedMs = 0; elapsedMs < durationMs; elapsedMs += PATH_POLL_INTERVAL_MS) monitor.observe([]);
    return [undefined, 0.15, 0.6].map((roundTripTime) => monitor.mayBeTCPStall(buildStatistics(roundTripTime)));
  };
  assert.deepEqual(observeSilence(500), [false, false, true]);
  assert.deepEqual(observeSilence(500), [false, false, true]);
  assert.deepEqual(observeSilence(250), [false, false, false]);
});
