/** @import { Member } from '../client/messages.js' */
/** @import { MeetingSession } from '../client/session.js' */
/** @import { ActionTracker } from './actions.js' */
/** @import { TeacherControls } from './moderation.js' */

import { cloneTemplate, findElement, handleClick, KeyedList, setText, setVisible } from './dom.js';
import { formatNumber, translate } from './localization.js';
import { describeRoomEntry, getDisplayName, getRoomName } from './names.js';

const ADDED_SECONDS = 300;
/** Bounds the rendering cost in an assembly. */
const MAX_ROW_COUNT = 300;

/** The open breakout rooms with their members. */
export class RoomList {
  #panel = findElement('#activities-panel', HTMLElement);
  #rooms = new KeyedList(findElement('#room-list', HTMLElement), (/** @type {number} */ room) => String(room), (room) => this.#createRoom(room));
  /** @type {WeakMap<HTMLElement, KeyedList<Member>>} */
  #memberLists = new WeakMap();
  #session;
  #teacherControls;
  #actions;

  /**
   * @param {MeetingSession} session
   * @param {TeacherControls} teacherControls
   * @param {ActionTracker} actions
   */
  constructor(session, teacherControls, actions) {
    this.#session = session;
    this.#teacherControls = teacherControls;
    this.#actions = actions;
    handleClick('#close-rooms', () => {
      findElement('#rooms-section summary', HTMLElement).focus();
      return teacherControls.moderate('close_rooms');
    });
    handleClick('#extend-rooms', () => teacherControls.moderate('set_room_timer', { durationSeconds: Math.round((session.remainingRoomMs ?? 0) / 1000) + ADDED_SECONDS }));
  }

  render() {
    if (this.#panel.hidden) return;
    const { self, rooms, members, room: ownRoom } = this.#session;
    const isTeacher = self?.role === 'teacher';
    setVisible('#rooms-section', isTeacher || rooms !== undefined);
    setVisible('#room-controls', isTeacher && rooms !== undefined);
    setText('#extend-rooms', rooms?.end_unix_ms ? translate('Add 5 minutes') : translate('Close in 5 minutes'));
    const roomNumbers = rooms ? [...Array(rooms.count + 1).keys()] : [];
    // One line of names for each room keeps a student's buttons in view and in place while others choose.
    findElement('#room-list', HTMLElement).classList.toggle('compact', !isTeacher && Boolean(rooms?.self_select));
    const maxListedCount = members.length <= MAX_ROW_COUNT ? MAX_ROW_COUNT : Math.ceil(MAX_ROW_COUNT / roomNumbers.length);
    this.#rooms.render(roomNumbers, (element, room) => {
      const present = members.filter((member) => (member.room ?? 0) === room);
      setText('.count', `(${formatNumber(present.length)})`, element);
      setVisible('.help', isTeacher && room !== 0 && present.some((member) => member.hand_order), element);
      setVisible('.enter-room', room !== ownRoom && (isTeacher || Boolean(rooms?.self_select)), element);
      element.ariaCurrent = String(room === ownRoom);
      setText('.overflow', present.length > maxListedCount ? translate('Not listed: {count}', { count: present.length - maxListedCount }) : '', element);
      this.#memberLists.get(element)?.render(present.slice(0, maxListedCount), (row, member) => {
        const name = getDisplayName(member);
        setText('.name', name, row);
        setVisible('.raised-hand', Boolean(member.hand_order), row);
        Object.assign(findElement('.move', HTMLElement, row), { hidden: !isTeacher || member.role === 'teacher', ariaLabel: translate('Move {name}', { name }) });
      });
    });
  }

  /** @param {number} room */
  #createRoom(room) {
    const element = cloneTemplate('#room-template');
    const label = describeRoomEntry(room);
    element.dataset.room = String(room);
    setText('.room-name', getRoomName(room), element);
    findElement('.enter-room', HTMLElement, element).ariaLabel = label;
    handleClick('.enter-room', () => {
      findElement('h3', HTMLElement, element).focus();
      return this.#actions.runAction({ key: 'room', label }, () => this.#session.enterRoom(room));
    }, element);
    this.#memberLists.set(element, new KeyedList(findElement('ul', HTMLElement, element), (member) => member.id, (member) => {
      const row = cloneTemplate('#room-member-template');
      row.dataset.memberId = member.id;
      handleClick('.move', () => this.#teacherControls.openRoomChoices(member), row);
      return row;
    }));
    return element;
  }
}
