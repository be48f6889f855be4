/** @import { Member } from '../client/messages.js' */
/** @import { MeetingSession } from '../client/session.js' */
/** @import { Stage } from './stage.js' */

import { getSourceID } from '../client/galemeet.js';
import { cloneTemplate, findElement, handleClick, KeyedList, setPressed, setText, setVisible } from './dom.js';
import { hasTile } from './layout.js';
import { getDisplayName, renderAvatar } from './names.js';

/** Bounds the rendering cost in an assembly. The search reaches the other members. */
const MAX_ROW_COUNT = 100;
const ROLE_TEXTS = { teacher: 'Teacher', student: '', viewer: 'View only' };
const PERMISSION_TEXTS = { speak: 'May speak', muted: 'Muted by the teacher' };

/** @param {string} name Loses its case, diacritics, apostrophes, dashes and white space. */
function normalizeName(name) {
  return name.toLowerCase().normalize('NFKD').replaceAll(/[\p{Diacritic}\p{Dash}\s'‘’]/gu, '');
}

/** The roster panel. Raised hands come first, in the order of their raising. */
export class PeoplePanel {
  #panel = findElement('#people-panel', HTMLElement);
  #search = findElement('#people-search', HTMLInputElement);
  #rows = new KeyedList(findElement('#people-list', HTMLElement), (/** @type {Member} */ member) => member.id, (member) => this.#createRow(member));
  /** @type {WeakMap<HTMLElement, {member: Member, handRank: number, isPinned: boolean}>} The roster replaces a member that changes. */
  #renderedByRow = new WeakMap();
  #session;
  #stage;
  #openActions;

  /**
   * @param {MeetingSession} session
   * @param {Stage} stage
   * @param {(memberID: string) => void} openActions Shows a teacher's actions on a member.
   */
  constructor(session, stage, openActions) {
    this.#stage = stage;
    this.#session = session;
    this.#openActions = openActions;
    this.#search.addEventListener('input', () => this.render());
  }

  render() {
    if (this.#panel.hidden) return;
    const { members } = this.#session;
    const handQueue = members.filter((member) => member.hand_order).sort((first, second) => Number(first.hand_order) - Number(second.hand_order));
    const query = normalizeName(this.#search.value);
    const ordered = handQueue.concat(members.filter((member) => !member.hand_order));
    const matches = query ? ordered.filter((member) => normalizeName(getDisplayName(member)).includes(query)) : ordered;
    setText('#people-title', `People (${members.length})`);
    setText('#people-overflow', matches.length > MAX_ROW_COUNT ? `${matches.length - MAX_ROW_COUNT} more. Search to find them.` : '');
    this.#rows.render(matches.slice(0, MAX_ROW_COUNT), (row, member) => this.#updateRow(row, member, handQueue.indexOf(member) + 1));
  }

  /** @param {Member} member */
  #createRow({ id }) {
    const row = cloneTemplate('#person-template');
    handleClick('.actions', () => this.#openActions(id), row);
    handleClick('.pin-member', () => {
      // A new session of the member keeps the row and has other sources.
      const member = this.#renderedByRow.get(row)?.member;
      if (member) this.#stage.togglePin(getSourceID(member, 'camera'));
    }, row);
    return row;
  }

  /**
   * @param {HTMLElement} row
   * @param {Member} member
   * @param {number} handRank From 1, or zero if the hand is down.
   */
  #updateRow(row, member, handRank) {
    const rendered = this.#renderedByRow.get(row);
    const isPinned = this.#stage.isPinned(getSourceID(member, 'camera'));
    if (rendered?.member === member && rendered.handRank === handRank && rendered.isPinned === isPinned) return;
    this.#renderedByRow.set(row, { member, handRank, isPinned });
    row.dataset.memberId = member.id;
    renderAvatar(findElement('.avatar', HTMLElement, row), member);
    setText('.name', `${getDisplayName(member)}${member === this.#session.self ? ' (you)' : ''}`, row);
    const details = [ROLE_TEXTS[member.role], handRank > 0 && `Hand ${handRank}`, member.permission && PERMISSION_TEXTS[member.permission]];
    setText('.detail', details.filter(Boolean).join(' · '), row);
    setVisible('.raised-hand', handRank > 0, row);
    setVisible('.actions', this.#session.self?.role === 'teacher' && member.role !== 'teacher', row);
    findElement('.actions', HTMLElement, row).ariaLabel = `Actions for ${getDisplayName(member)}`;
    setVisible('.pin-member', hasTile(member), row);
    setPressed('.pin-member', isPinned, row);
    findElement('.pin-member', HTMLElement, row).ariaLabel = `Pin to the stage: ${getDisplayName(member)}`;
    setVisible('.has-camera', Boolean(member.camera), row);
    setVisible('.has-microphone', Boolean(member.microphone), row);
  }
}
