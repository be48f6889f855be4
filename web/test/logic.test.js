import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Roster } from '../client/roster.js';
import { assignSlots, getSourceID } from '../client/sources.js';
import { computeLayout, getSlotLayers, LAPTOP_LIMITS, PHONE_LIMITS } from '../page/layout.js';

const createMembers = (count) => Array.from({ length: count }, (_, index) => ({ id: `member-${index + 1}`, index: index + 1, role: 'student', camera: true }));
const SPEAKER_VIEW = { mode: 'speaker', pageIndex: 0, pinnedSourceID: 0 };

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

test('the main tile is the pin, else a screen, else the speaker; the speaker sees the previous one', () => {
  const members = createMembers(4);
  const meeting = { members, self: members[0], speaker: { current: 3, previous: 4 } };
  const getMainSourceID = (view = SPEAKER_VIEW) => computeLayout(meeting, view, LAPTOP_LIMITS).main.sourceID;
  assert.equal(getMainSourceID(), getSourceID(members[2], 'camera'));
  meeting.self = members[2];
  assert.equal(getMainSourceID(), getSourceID(members[3], 'camera'));
  members[1].screen = true;
  assert.equal(getMainSourceID(), getSourceID(members[1], 'screen'));
  Object.assign(members[3], { role: 'teacher', screen: true });
  assert.equal(getMainSourceID(), getSourceID(members[3], 'screen'), "a teacher's screen outranks an earlier student's");
  const pinnedSourceID = getSourceID(members[0], 'camera');
  assert.equal(getMainSourceID({ ...SPEAKER_VIEW, pinnedSourceID }), pinnedSourceID);
});

test('the pages show every member once and fit the slots', () => {
  const meeting = { members: createMembers(40), speaker: { current: 7, previous: 0 } };
  for (const limits of [LAPTOP_LIMITS, PHONE_LIMITS]) {
    for (const mode of ['speaker', 'gallery']) {
      const getPage = (pageIndex) => computeLayout(meeting, { ...SPEAKER_VIEW, mode, pageIndex }, limits);
      const pages = Array.from({ length: getPage(0).pageCount }, (_, pageIndex) => getPage(pageIndex));
      const shownIDs = [pages[0].main, ...pages.flatMap((page) => page.others)].filter(Boolean).map((tile) => tile.member.id);
      assert.deepEqual(shownIDs.toSorted(), meeting.members.map((member) => member.id).toSorted());
      assert.ok(pages.every((page) => page.others.length + (page.main ? 1 : 0) <= getSlotLayers(limits).length));
    }
  }
});
