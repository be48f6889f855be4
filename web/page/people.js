/** @import { Member } from '../client/messages.js' */
/** @import { MeetingSession } from '../client/session.js' */

import { cloneTemplate, findElement, KeyedList, setText, setVisible } from './dom.js';
import { getDisplayName, renderAvatar } from './names.js';

/** Bounds the rendering cost in an assembly. The search reaches the other members. */
const MAX_ROW_COUNT = 100;
const ROLE_TEXTS = { teacher: 'Teacher', student: '', viewer: 'View only' };

/** The roster panel. */
export class PeoplePanel {
  #panel = findElement('#people-panel', HTMLElement);
  #search = findElement('#people-search', HTMLInputElement);
  #rows = new KeyedList(findElement('#people-list', HTMLElement), (/** @type {Member} */ member) => member.id, () => cloneTemplate('#person-template'));
  #session;

  /** @param {MeetingSession} session */
  constructor(session) {
    this.#session = session;
    this.#search.addEventListener('input', () => this.render());
  }

  render() {
    if (this.#panel.hidden) return;
    const { members } = this.#session;
    const query = this.#search.value.trim().toLowerCase();
    const matches = members.filter((member) => getDisplayName(member).toLowerCase().includes(query));
    setText('#people-title', `People (${members.length})`);
    setText('#people-overflow', matches.length > MAX_ROW_COUNT ? `${matches.length - MAX_ROW_COUNT} more. Search to find them.` : '');
    this.#rows.render(matches.slice(0, MAX_ROW_COUNT), (row, member) => this.#updateRow(row, member));
  }

  /**
   * @param {HTMLElement} row
   * @param {Member} member
   */
  #updateRow(row, member) {
    row.dataset.memberId = member.id;
    renderAvatar(findElement('.avatar', HTMLElement, row), member);
    setText('.name', `${getDisplayName(member)}${member === this.#session.self ? ' (you)' : ''}`, row);
    setText('.detail', ROLE_TEXTS[member.role], row);
    setVisible('.has-camera', Boolean(member.camera), row);
    setVisible('.has-microphone', Boolean(member.microphone), row);
  }
}
