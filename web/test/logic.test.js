import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Roster } from '../client/roster.js';
import { assignSlots, getSourceID } from '../client/sources.js';
import { arrangeTiles } from '../page/geometry.js';
import { computeLayout, DEFAULT_VIEW, getSlotOptions, getTileKey, LAPTOP_LIMITS, PHONE_LIMITS } from '../page/layout.js';
import { getDisplayName, indexNames, searchNames } from '../page/names.js';

const createMembers = (count) => Array.from({ length: count }, (_, index) => ({ id: `member-${index + 1}`, index: index + 1, role: 'student', camera: true }));
const listKeys = (tiles) => tiles.map(({ key }) => key);

test('a source keeps its slot when priorities change', () => {
  const createRequests = (...sourceIDs) => sourceIDs.map((sourceID) => ({ sourceID, maxLayer: 0 }));
  const first = assignSlots(createRequests(5, 9, 13), [], 3);
  const second = assignSlots(createRequests(17, 13, 13, 5, 9), first, 3);
  assert.deepEqual(second.map((tile) => [tile.source_id, tile.slot]), [[17, 1], [13, 2], [5, 0]]);
});

test('the roster detects a gap and never goes back', () => {
  const [first, second] = createMembers(2);
  const roster = new Roster();
  roster.applySnapshot({ version: 10, members: [first] });
  assert.equal(roster.applyDelta({ from_version: 11, version: 12, updated: [second] }), false);
  assert.equal(roster.applyDelta({ from_version: 10, version: 12, removed: [first.id], updated: [second] }), true);
  roster.applySnapshot({ version: 10, members: [first] });
  assert.deepEqual([roster.version, [...roster.members.values()]], [12, [second]]);
});

test('the main tile is a screen, else the speaker; the speaker sees the previous one', () => {
  const members = createMembers(4);
  const meeting = { members, self: members[0], speaker: { current: 3, previous: 4 } };
  const getMainSourceID = (view = DEFAULT_VIEW) => computeLayout(meeting, view, LAPTOP_LIMITS).main[0].sourceID;
  assert.equal(getMainSourceID(), getSourceID(members[2], 'camera'));
  meeting.self = members[2];
  assert.equal(getMainSourceID(), getSourceID(members[3], 'camera'));
  members[1].screen = true;
  assert.equal(getMainSourceID(), getSourceID(members[1], 'screen'));
  Object.assign(members[3], { role: 'teacher', screen: true });
  assert.equal(getMainSourceID(), getSourceID(members[3], 'screen'), "a teacher's screen outranks an earlier student's");
  assert.equal(getMainSourceID({ ...DEFAULT_VIEW, pinnedKeys: [getTileKey(members[1], 'screen')] }), getSourceID(members[1], 'screen'));
});

test('pinned and spotlighted members are large, and move beside a screen', () => {
  const members = createMembers(9);
  members[2].spotlighted = true;
  const getLargeKeys = () => {
    const { main, side } = computeLayout({ members, self: members[0], speaker: { current: 5 } }, { ...DEFAULT_VIEW, pinnedKeys: ['camera member-9'] }, LAPTOP_LIMITS);
    return [main, side].map(listKeys);
  };
  assert.deepEqual(getLargeKeys(), [['camera member-9', 'camera member-3'], []]);
  members[1].screen = true;
  assert.deepEqual(getLargeKeys(), [['screen member-2'], ['camera member-9', 'camera member-3']]);
});

test('a spotlighted viewer without a source is large too', () => {
  const members = createMembers(3);
  Object.assign(members[2], { role: 'viewer', camera: false, spotlighted: true });
  assert.deepEqual(listKeys(computeLayout({ members, self: members[0], speaker: {} }, DEFAULT_VIEW, LAPTOP_LIMITS).main), ['camera member-3']);
});

test('every view shows each source once, fits the slots, and has tiles inside the stage that do not overlap', () => {
  const stages = [[LAPTOP_LIMITS, 1362, 594], [PHONE_LIMITS, 352, 536], [PHONE_LIMITS, 732, 288]];
  for (const [[limits, width, height], mode] of stages.flatMap((stage) => [[stage, 'speaker'], [stage, 'gallery']])) {
    for (const [screenCount, featuredCount] of [[0, 0], [0, 1], [0, 4], [1, 0], [1, 1], [2, 4]]) {
      const members = createMembers(40).map((member, index) => ({ ...member, screen: index < screenCount }));
      const view = { ...DEFAULT_VIEW, mode, dismissedKeys: members.map((member) => getTileKey(member, 'screen')), pinnedKeys: members.slice(0, featuredCount).map((member) => getTileKey(member, 'camera')) };
      const getPage = (pageIndex) => computeLayout({ members, speaker: { current: 7, previous: 0 } }, { ...view, pageIndex }, limits);
      const pages = Array.from({ length: getPage(0).pageCount }, (_, pageIndex) => getPage(pageIndex));
      const keys = listKeys([...pages[0].main, ...pages[0].side, ...pages.flatMap((page) => page.others)]);
      assert.deepEqual([keys.length, new Set(keys).size], [40 + screenCount, 40 + screenCount]);
      const { tiles, paging } = arrangeTiles(pages[0], { width, height }, false);
      assert.ok(tiles.length <= getSlotOptions(limits).maxSlotCount);
      [...tiles, paging].forEach((tile, index) => {
        const overlaps = (other) => tile.x + 1 < other.x + other.width && other.x + 1 < tile.x + tile.width && tile.y + 1 < other.y + other.height && other.y + 1 < tile.y + tile.height;
        const isInside = tile.height > 30 && tile.x > -1 && tile.y > -1 && tile.x + tile.width < width + 1 && tile.y + tile.height < height + 1;
        assert.ok(isInside && !tiles.slice(0, index).some(overlaps), JSON.stringify({ width, mode, screenCount, featuredCount, tile }));
      });
    }
  }
});

test('a gallery of 32 reserves only 16 tiles', () => {
  assert.deepEqual(getSlotOptions(LAPTOP_LIMITS), { slotLayers: [2, ...Array(15).fill(0)], maxSlotCount: 32 });
});

test('the search finds names as an English keyboard types them, in any word order', () => {
  const participants = ['Łukasz Nowak', 'Søren Weiß', 'Emma Smith', 'Işıl Đorđević'].map((name) => ({ id: name, name }));
  for (const [query, expectedIndex] of [['lukasz', 0], ['łukasz', 0], ['soren weiss', 1], ['smith emma', 2], ['Smith, E.', 2], ['isil dordevic', 3]]) {
    assert.deepEqual(searchNames(participants, query), [participants[expectedIndex]]);
  }
});

test('equal names get their participant IDs', () => {
  const participants = [{ id: 's1', name: 'Sam' }, { id: 's2', name: 'Sam' }, { id: 's3', name: 'Kim' }];
  indexNames([...participants, participants[2]]);
  assert.deepEqual(participants.map(getDisplayName), ['Sam (s1)', 'Sam (s2)', 'Kim']);
});

test('the roster expands the student columns of a snapshot and a delta', () => {
  const roster = new Roster();
  const teacher = { id: 'teacher', index: 1, role: 'teacher' };
  roster.applySnapshot({ version: 1, members: [teacher], students: { ids: ['a', 'b'], indexes: [2, 3], names: ['Ada', ''] } });
  roster.applyDelta({ from_version: 1, version: 2, removed: ['a'], students: { ids: ['a', 'c'], indexes: [4, 5], names: ['Ada', 'Cem'] } });
  assert.deepEqual([...roster.members.values()], [
    teacher,
    { id: 'b', index: 3, name: undefined, role: 'student' },
    { id: 'a', index: 4, name: 'Ada', role: 'student' },
    { id: 'c', index: 5, name: 'Cem', role: 'student' },
  ]);
});
