import assert from 'node:assert/strict';
import { test } from 'node:test';
import { QualityReporter } from '../client/quality_reporter.js';

// Polls a viewer of one camera four times per second, and returns the reports that a gateway has taken.
function collectReports(durationSeconds, { isFrozen = () => false, isAsleep = () => false, isJoined = () => true, getMemberIndex = () => 1 }) {
  const reports = [];
  const link = { packetCount: 50, lostCount: 0, roundTripMs: 40, rateShare: 1 };
  let [seconds, framesDecoded] = [0, 0];
  const reporter = new QualityReporter(({ periods }) => isJoined(seconds) && reports.push({ seconds, periods }));
  for (; seconds <= durationSeconds; seconds += 0.25) {
    if (isAsleep(seconds)) continue;
    if (!isFrozen(seconds)) framesDecoded++;
    const statistics = [{ type: 'inbound-rtp', trackIdentifier: 'slot', framesDecoded, frameHeight: 720 }];
    reporter.observePoll({ timeMs: 1000 * seconds, statistics, uplink: link, downlink: link, hasTiles: true, cameraIndexes: new Map([['slot', getMemberIndex(seconds)]]) });
  }
  return reports;
}

test('an unimpaired session sends one period every 2 minutes', () => {
  const reports = collectReports(300, {});
  assert.deepEqual(reports.map(({ seconds }) => seconds), [20, 140, 260]);
  assert.deepEqual(reports[1].periods, [{ age_ms: 120_000, duration_ms: 120_000, watched_index: 1, received_height: 720, round_trip_ms: 40 }]);
});

test('a freeze is reported with its sample, and kept while no gateway is connected', () => {
  const isFrozen = (seconds) => seconds > 61 && seconds <= 63;
  const describeFreezes = (options) => collectReports(100, { isFrozen, ...options })
    .flatMap(({ seconds, periods }) => periods.filter((period) => period.freeze_ms).map((period) => [seconds, period.age_ms, period.freeze_ms, period.freeze_count]));
  assert.deepEqual(describeFreezes({}), [[65, 5000, 2000, 1]]);
  assert.deepEqual(describeFreezes({ isJoined: (seconds) => seconds < 60 || seconds >= 90 }), [[90, 30_000, 2000, 1]]);
  assert.deepEqual(describeFreezes({ getMemberIndex: (seconds) => (isFrozen(seconds) ? undefined : 1) }), [], 'a slot without a camera');
});

test('a sleep is part of no period', () => {
  const [, { periods }] = collectReports(150, { isAsleep: (seconds) => seconds > 40 && seconds < 100 });
  assert.deepEqual(periods.map((period) => [period.age_ms, period.duration_ms]), [[120_000, 20_000], [40_000, 40_000]]);
});
