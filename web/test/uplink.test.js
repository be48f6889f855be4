import assert from 'node:assert/strict';
import { test } from 'node:test';
import { limitSendRate, UplinkProber } from '../client/uplink.js';

// Returns the successive limits for a camera of 1,200 kbps. Each step is [estimateKbps, pollCount].
function listLimits(...steps) {
  const prober = new UplinkProber();
  const limitsKbps = [prober.limitKbps];
  for (const estimateKbps of steps.flatMap(([estimateKbps, pollCount]) => Array(pollCount).fill(estimateKbps))) {
    prober.updateLimit(estimateKbps, 1200);
    if (prober.limitKbps !== limitsKbps.at(-1)) limitsKbps.push(prober.limitKbps);
  }
  return limitsKbps.slice(1);
}

test('the ramp of a new connection is not limited', () => {
  assert.deepEqual(listLimits([300, 7], [3000, 1], [300, 7]), []);
});

test('the limit is lifted only after a whole trial', () => {
  assert.deepEqual(listLimits([200, 11], [300, 4], [190, 4], [285, 5]), [200, 300, 190, 285, 10_000]);
});

test('a trial below the rate that has failed leads to another', () => {
  assert.deepEqual(listLimits([200, 11], [100, 5], [150, 5]), [200, 300, 100, 150, 225]);
});

test('after a trial, a probe is requested until it succeeds or the estimate falls', () => {
  const untilTrialEnds = [[200, 11], [300, 5]];
  assert.deepEqual(listLimits(...untilTrialEnds, [310, 3], [900, 2]), [200, 300, 10_000, 10_001, 10_002]);
  assert.deepEqual(listLimits(...untilTrialEnds, [190, 4]), [200, 300, 10_000, 190]);
  assert.deepEqual(listLimits(...untilTrialEnds, [900, 1], [310, 6]), [200, 300, 10_000]);
});

test('the limit ends with the camera', () => {
  assert.deepEqual(listLimits([200, 8], [Infinity, 1]), [200, 10_000]);
});

test('a limit replaces the previous one in the last video section', () => {
  const section = 'm=video 9\r\nc=IN IP4 0.0.0.0\r\n';
  assert.equal(limitSendRate(limitSendRate(section + section, 200), 300), `${section}${section}b=AS:300\r\n`);
});
