import assert from 'node:assert/strict';
import { test } from 'node:test';
import { SlotStatusReader } from '../client/slot_status.js';
import { getSourceID, validateTileRequests } from '../client/sources.js';
import { computeLayout, DEFAULT_VIEW, PHONE_LIMITS } from '../page/layout.js';

test('only new sender reports give a status, and only without a gateway', () => {
  const reader = new SlotStatusReader();
  // The second video slot of an adopted transport: source 9 is suspended, and two camera layers are demanded.
  const createReport = (reportsSent, bytesSent = 0xc8000009) => [{ type: 'remote-outbound-rtp', ssrc: 0x21002, reportsSent, bytesSent }];
  assert.equal(reader.observeStatistics(createReport(1), true), false);
  assert.equal(reader.observeStatistics(createReport(1), false), false, 'an idle slot keeps its last report');
  assert.equal(reader.observeStatistics(createReport(2, 0x48000009), false), false);
  assert.equal(reader.observeStatistics(createReport(3), false), true);
  assert.deepEqual([...reader.slots.values()], [{ slot: 1, source_id: 9, isSuspended: true, isReduced: false }]);
  assert.equal(reader.cameraLayerCount, 2);
});

test('the spare tile gives the thumbnails of every other speaker', () => {
  for (const memberCount of [3, 4, 5, 8]) {
    const members = Array.from({ length: memberCount }, (_, index) => ({ id: `member-${index}`, index: index + 1, role: 'student', camera: true }));
    const [self, ...speakers] = members;
    const getLayout = ({ index }) => computeLayout({ members, self, speaker: { current: index, previous: 0 } }, DEFAULT_VIEW, PHONE_LIMITS);
    const listThumbnails = (layout) => layout.others.filter((tile) => !tile.isSelf).map((tile) => tile.sourceID);
    for (const layout of speakers.map(getLayout)) {
      validateTileRequests(layout.main);
      const { spare } = layout.main[0];
      const candidateIDs = listThumbnails(layout).toSpliced(spare.index, 0, spare.source_id);
      for (const speaker of speakers) {
        const omittedID = candidateIDs.includes(getSourceID(speaker, 'camera')) ? getSourceID(speaker, 'camera') : spare.surplus_id;
        assert.deepEqual(candidateIDs.filter((id) => id !== omittedID), listThumbnails(getLayout(speaker)));
      }
    }
  }
  assert.throws(() => validateTileRequests([{ sourceID: 5, maxLayer: 0, spare: { source_id: 4 } }]), /spare is/);
});
