import assert from 'node:assert/strict';
import { test } from 'node:test';
import { PATH_POLL_INTERVAL_MS } from '../client/path_monitor.js';
import { QualityMonitor } from '../client/quality.js';

// Returns the uplink's quality at each second of a minute. No receiver report arrives from 20 s until outageEndMs.
function listUplinkQualities(kind, reportIntervalMs, outageEndMs) {
  const [monitor, qualities] = [new QualityMonitor(), []];
  for (let timeMs = 0, reportCount = 0; timeMs < 60_000; timeMs += PATH_POLL_INTERVAL_MS) {
    if (timeMs % reportIntervalMs === 0 && (timeMs <= 20_000 || timeMs >= outageEndMs)) reportCount++;
    const statistics = [
      { id: 'local', type: 'outbound-rtp', kind, packetsSent: timeMs / 25, remoteId: 'remote' },
      { id: 'remote', type: 'remote-inbound-rtp', kind, roundTripTimeMeasurements: reportCount },
    ];
    monitor.observeStatistics(statistics, { timeMs, requiredUplinkKbps: 0, requiredDownlinkKbps: 0, downlinkKbps: 0 });
    if (timeMs % 1000 === 0) qualities.push(monitor.quality.uplink);
  }
  return qualities;
}

for (const [kind, reportIntervalMs, detectionSecond] of [['video', 1500, 25], ['audio', 7500, 29]]) {
  test(`an uplink that delivers no ${kind} is poor, although nobody reports a loss`, () => {
    assert.deepEqual(new Set(listUplinkQualities(kind, reportIntervalMs, 0)), new Set(['good']));
    const qualities = listUplinkQualities(kind, reportIntervalMs, 45_000);
    assert.deepEqual([qualities[20], qualities[detectionSecond], qualities[44], qualities[50]], ['good', 'poor', 'poor', 'good']);
  });
}

test('a simulcast uplink without an estimate or a loss is poor while it sends only the base of its active encodings', () => {
  const getUplinkQuality = (activeEncodingCount, sendingCount) => {
    const monitor = new QualityMonitor();
    for (let timeMs = 0; timeMs < 5000; timeMs += PATH_POLL_INTERVAL_MS) {
      const statistics = [0, 1, 2].map((index) => ({ id: `${index}`, rid: `${index}`, type: 'outbound-rtp', kind: 'video', framesSent: index < sendingCount ? timeMs / 50 : 0 }));
      monitor.observeStatistics(statistics, { timeMs, activeEncodingCount, requiredUplinkKbps: [0, 150, 650, 1850][activeEncodingCount], requiredDownlinkKbps: 0, downlinkKbps: 0 });
    }
    return monitor.quality.uplink;
  };
  assert.deepEqual([[3, 3], [1, 1], [3, 0], [3, 1], [2, 1]].map((counts) => getUplinkQuality(...counts)), ['good', 'good', 'good', 'poor', 'poor']);
});
