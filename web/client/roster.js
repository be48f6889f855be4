/** @import { Member, Rooms, RosterDelta, RosterSnapshot, Settings, StudentColumns } from './messages.js' */

import { GENERATION_SHIFT } from './protocol.js';

/**
 * @param {number} version A roster version, or zero.
 * @returns {number} The cluster generation, which starts at 1 and grows with each restore of the store, or zero.
 */
export const getGeneration = (version) => Math.floor(version / 2 ** GENERATION_SHIFT);

/**
 * @param {Member[] | null | undefined} members
 * @param {StudentColumns | undefined} students
 * @returns {Member[]} The entries of both.
 */
function listMembers(members, students) {
  /** @type {Member[]} */
  const expanded = students?.ids.map((id, row) => ({ id, index: students.indexes[row], name: students.names[row] || undefined, role: 'student' })) ?? [];
  return [...(members ?? []), ...expanded];
}

/** The client's replica of the roster. Its version never decreases. */
export class Roster {
  version = 0;
  /** @type {Map<string, Member>} */
  members = new Map();
  /** @type {Settings} */
  settings = {};
  /** @type {Rooms | undefined} */
  rooms;

  /** @param {RosterSnapshot} snapshot */
  applySnapshot(snapshot) {
    if (snapshot.version < this.version) return;
    this.version = snapshot.version;
    this.settings = snapshot.settings ?? {};
    this.rooms = snapshot.rooms;
    this.members = new Map(listMembers(snapshot.members, snapshot.students).map((member) => [member.id, member]));
  }

  /**
   * @param {RosterDelta} delta
   * @returns {boolean} False if a delta is missing, so that a snapshot is needed.
   */
  applyDelta(delta) {
    if (delta.version <= this.version) return true;
    if (delta.from_version !== this.version) return false;
    for (const id of delta.removed ?? []) this.members.delete(id);
    for (const member of listMembers(delta.updated, delta.students)) this.members.set(member.id, member);
    const handOrders = new Map(delta.hands);
    for (const member of handOrders.size > 0 ? this.members.values() : []) {
      if (handOrders.has(member.index)) this.members.set(member.id, { ...member, hand_order: handOrders.get(member.index) || undefined });
    }
    if (delta.settings) [this.settings, this.rooms] = [delta.settings, delta.rooms];
    this.version = delta.version;
    return true;
  }
}
