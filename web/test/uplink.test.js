import assert from 'node:assert/strict';
import { test } from 'node:test';
import { limitSendRate, UPLINK_POLL_INTERVAL_MS, UplinkProber } from '../client/uplink.js';

const QUEUE = { roundTripMs: 200 };
const LOSS = { hasLoss: true };
const UNTIL_TRIAL = [[200, 22]];
const UNTIL_RAMP = [...UNTIL_TRIAL, [300, 9], [200, 7], [300, 10]];
const LIMITS_UNTIL_RAMP = '200 300-300 300 200 300-300 300 10000';

// Returns the successive limits for a camera of 1,200 kbps, as `MAX` or `MIN-MAX`. Each step is [estimateKbps, pollCount, feedback].
function listLimits(...steps) {
  const prober = new UplinkProber();
  const limits = [prober.limits];
  let nackCount = 0;
  let timeMs = 0;
  for (const [estimateKbps, pollCount, { roundTripMs = 20, hasLoss = false, intervalMs = UPLINK_POLL_INTERVAL_MS } = {}] of steps) {
    for (let poll = 0; poll < pollCount; poll++) {
      if (hasLoss) nackCount++;
      timeMs += intervalMs;
      prober.updateLimits({ estimateKbps, requiredKbps: 1200, roundTripMs, nackCount, timeMs });
      if (prober.limits !== limits.at(-1)) limits.push(prober.limits);
    }
  }
  return limits.slice(1).map(({ minKbps, maxKbps }) => (minKbps ? `${minKbps}-${maxKbps}` : maxKbps)).join(' ');
}

test('the ramp of a new connection is not limited', () => {
  assert.equal(listLimits([300, 15], [3000, 1], [300, 15]), '');
});

test('the maximum is lifted only after a whole trial', () => {
  assert.equal(listLimits(...UNTIL_RAMP), LIMITS_UNTIL_RAMP);
});

test('a first trial that passes is confirmed at a higher rate', () => {
  assert.equal(listLimits(...UNTIL_TRIAL, [300, 10], [375, 10]), '200 300-300 300 375-375 375 10000');
});

test('a trial that leaves a queue does not lift the maximum', () => {
  assert.equal(listLimits(...UNTIL_TRIAL, [290, 10, QUEUE]), '200 300-300 300 290');
});

test('the maximum is lifted only after a trial near the rate that has failed', () => {
  assert.equal(listLimits(...UNTIL_TRIAL, [160, 10], [285, 10]), '200 300-300 300 160 285-285 285 10000');
  assert.equal(listLimits(...UNTIL_TRIAL, [140, 10], [252, 10]), '200 300-300 300 140 252-252 252 330-330');
});

test('a trial has no minimum until the congestion ends', () => {
  for (const [feedback, pollCount] of [[QUEUE, 1], [LOSS, 5]]) {
    const untilTrial = [[200, 16], [200, 14, feedback]];
    assert.equal(listLimits(...untilTrial), '200 300');
    assert.equal(listLimits(...untilTrial, [200, pollCount]), '200 300 300-300');
  }
});

test('after a trial, a probe is requested until it succeeds or the estimate falls', () => {
  assert.equal(listLimits(...UNTIL_RAMP, [310, 4], [900, 6]), `${LIMITS_UNTIL_RAMP} 10001 10002 10000`);
  assert.equal(listLimits(...UNTIL_RAMP, [190, 1]), `${LIMITS_UNTIL_RAMP} 190`);
});

test('the minimum doubles if no probe succeeds', () => {
  assert.equal(listLimits(...UNTIL_RAMP, [270, 5]), `${LIMITS_UNTIL_RAMP} 10001 10002 600-10000`);
});

test('after an earlier loss, the minimum doubles sooner, until a new loss occurs', () => {
  const untilFirstStep = [...UNTIL_TRIAL, [300, 9], [200, 1, LOSS], [200, 6], [300, 3], [240, 9]];
  const firstLimits = `${LIMITS_UNTIL_RAMP} 600-10000`;
  assert.equal(listLimits(...untilFirstStep, [600, 5]), `${firstLimits} 10000 10001 1200-10000`);
  assert.equal(listLimits(...untilFirstStep, [600, 5, LOSS]), `${firstLimits} 10000 10001`);
});

test('with throttled timers, phases keep their duration and have no minimum', () => {
  const throttled = { intervalMs: 1000 };
  assert.equal(listLimits([200, 4, throttled], [300, 2, throttled], [375, 3, throttled]), '200 300 375 10000 10001');
});

test('the limits end with the camera', () => {
  assert.equal(listLimits(...UNTIL_TRIAL, [Infinity, 4]), '200 300-300 300 10000');
});

test('limits replace the previous ones in the last video section', () => {
  const section = 'm=video 9\r\nc=IN IP4 0.0.0.0\r\na=fmtp:98 profile-id=0\r\n';
  assert.equal(
    limitSendRate(limitSendRate(section + section, { minKbps: 200, maxKbps: 200 }), { minKbps: 0, maxKbps: 300 }),
    `${section}m=video 9\r\nc=IN IP4 0.0.0.0\r\nb=AS:300\r\na=fmtp:98 profile-id=0;x-google-min-bitrate=0\r\n`,
  );
});
