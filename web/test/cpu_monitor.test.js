import assert from 'node:assert/strict';
import { test } from 'node:test';
import { CPUMonitor } from '../client/cpu_monitor.js';

// Returns the seconds at which the level changes. describeSecond gives the load at a second and a level.
function listChanges(durationSeconds, describeSecond) {
  const [monitor, changes] = [new CPUMonitor(2), []];
  const totals = { id: 'video', framesEncoded: 0, totalEncodeTime: 0, totalDecodeTime: 0 };
  for (let second = 0; second < durationSeconds; second++) {
    const { encodeSeconds = 0.1, decodeSeconds = 0.1, reason = 'none' } = describeSecond(second, monitor.level);
    totals.framesEncoded += 20;
    totals.totalEncodeTime += encodeSeconds;
    totals.totalDecodeTime += decodeSeconds;
    if (monitor.observeStatistics([{ ...totals, qualityLimitationReason: reason }], 1000 * second)) changes.push([second, monitor.level]);
  }
  return changes;
}

test('a slow encoder loses one layer although the reason lasts, and tries it again at growing intervals', () => {
  const changes = listChanges(160, (_, level) => ({ reason: 'cpu', encodeSeconds: level === 0 ? 0.9 : 0.2 }));
  assert.deepEqual(changes, [[5, 1], [25, 0], [30, 1], [70, 0], [75, 1], [155, 0]]);
});

test('slow decoders leave the base layer, and the layers return after the overload', () => {
  assert.deepEqual(listChanges(100, (second) => ({ decodeSeconds: second <= 30 ? 1.8 : 0.1 })), [[5, 1], [10, 2], [50, 1], [70, 0]]);
});

test('a limit of the bandwidth is no overload', () => {
  assert.deepEqual(listChanges(60, () => ({ reason: 'bandwidth', encodeSeconds: 0.5 })), []);
});
