/** @import { Member, RoomPlan } from '../client/messages.js' */
/** @import { MeetingSession } from '../client/session.js' */
/** @import { TeacherControls } from './moderation.js' */

import { MAX_ROOM_PARTICIPANT_COUNT } from '../client/protocol.js';
import { cloneTemplate, findElement, KeyedList, setText, setVisible } from './dom.js';
import { translate } from './localization.js';
import { getDisplayName, getRoomName } from './names.js';
import { readItem, writeItem } from './storage.js';

/** A teacher's plan for breakout rooms. The browser keeps the assigned groups for the meeting's next lessons. */
export class RoomForm {
  #form = findElement('#room-form', HTMLFormElement);
  #count = findElement('#room-count', HTMLInputElement);
  #mode = findElement('#room-mode', HTMLSelectElement);
  #rows = new KeyedList(findElement('#room-assignments', HTMLElement), (/** @type {Member} */ member) => member.id, (member) => this.#createRow(member));
  /** @type {Map<string, number>} The room of each participant ID, also of absent ones. */
  #assignedRooms;
  #storageKey;
  #session;

  /**
   * @param {MeetingSession} session
   * @param {TeacherControls} teacherControls
   * @param {string} meetingID
   */
  constructor(session, teacherControls, meetingID) {
    this.#session = session;
    this.#storageKey = `galemeet.groups.${meetingID}`;
    this.#assignedRooms = new Map(readItem(this.#storageKey, 'localStorage'));
    this.#count.valueAsNumber = Math.max(this.#count.valueAsNumber, ...this.#assignedRooms.values());
    for (const field of [this.#count, this.#mode]) field.addEventListener('input', () => this.render());
    this.#form.addEventListener('submit', (event) => {
      event.preventDefault();
      findElement('#rooms-section summary', HTMLElement).focus();
      teacherControls.moderate('open_rooms', { rooms: this.#buildPlan(), durationSeconds: 60 * Number(findElement('#room-minutes', HTMLInputElement).value) });
    });
  }

  render() {
    const { self, rooms, settings } = this.#session;
    this.#form.hidden = self?.role !== 'teacher' || rooms !== undefined;
    if (this.#form.closest('[hidden]')) return;
    const candidates = this.#session.members.filter(({ role }) => role !== 'teacher');
    const isTooLarge = this.#mode.value === 'random' && candidates.filter(({ role }) => role === 'student').length > MAX_ROOM_PARTICIPANT_COUNT;
    this.#mode.setCustomValidity(isTooLarge ? translate('The rooms hold {count} people in all.', { count: MAX_ROOM_PARTICIPANT_COUNT }) : '');
    setVisible('#rooms-muted', Boolean(settings.mute_all));
    const count = this.#count.validity.valid ? this.#count.valueAsNumber : 0;
    this.#rows.render(this.#mode.value === 'assigned' ? candidates.slice(0, MAX_ROOM_PARTICIPANT_COUNT) : [], (row, member) => {
      const select = findElement('select', HTMLSelectElement, row);
      setText('.name', getDisplayName(member), row);
      if (select.length === count + 1) return;
      select.replaceChildren(...Array.from({ length: count + 1 }, (_, room) => new Option(getRoomName(room), String(room), false, room === this.#assignedRooms.get(member.id))));
    });
  }

  /** @param {Member} member */
  #createRow({ id }) {
    const row = cloneTemplate('#room-assignment-template');
    const select = findElement('select', HTMLSelectElement, row);
    row.dataset.memberId = id;
    select.addEventListener('change', () => writeItem(this.#storageKey, [...this.#assignedRooms.set(id, Number(select.value))], 'localStorage'));
    return row;
  }

  /** @returns {RoomPlan} */
  #buildPlan() {
    const [count, mode] = [this.#count.valueAsNumber, this.#mode.value];
    if (mode !== 'assigned') return { count, random: mode === 'random', self_select: mode === 'self_select' };
    return { count, groups: Array.from({ length: count }, (_, index) => [...this.#assignedRooms].filter(([, room]) => room === index + 1).map(([id]) => id)) };
  }
}
