/** @import { ChatAudience } from '../client/chat.js' */
/** @import { LobbyParticipant } from '../client/messages.js' */
/** @import { MeetingSession } from '../client/session.js' */

import { findElement, KeyedList } from './dom.js';
import { translate } from './localization.js';
import { getDisplayName } from './names.js';

/** No participant ID has these values. */
const OWN_ROOM = { id: '' };
const ALL_ROOMS = { id: '*' };
/** In an assembly, a teacher reaches the other members through the People panel. */
const MAX_LISTED_COUNT = 100;

/** The choice of who gets the next message. Only the user changes it, so that a private draft never becomes public. */
export class RecipientPicker {
  /** @type {LobbyParticipant} */
  selected;
  #select = findElement('#chat-recipient', HTMLSelectElement);
  #options = new KeyedList(this.#select, (/** @type {LobbyParticipant} */ { id }) => id, ({ id }) => new Option('', id));
  /** @type {LobbyParticipant[]} */
  #recipients = [];
  #session;

  /**
   * @param {MeetingSession} session
   * @param {() => void} onChange
   * @param {LobbyParticipant} [selected] That of the page before a reload.
   */
  constructor(session, onChange, selected = OWN_ROOM) {
    this.#session = session;
    this.selected = selected;
    this.#select.addEventListener('change', () => {
      this.selected = this.#recipients[this.#select.selectedIndex];
      onChange();
    });
  }

  clearSelection() {
    this.selected = OWN_ROOM;
  }

  describeSelection() {
    return describeRecipient(this.selected, this.#session.rooms !== undefined);
  }

  /** @returns {ChatAudience} */
  getAudience() {
    if (this.selected.id === OWN_ROOM.id) return { room: this.#session.room };
    return this.selected.id === ALL_ROOMS.id ? { all_rooms: true } : { to: this.selected.id };
  }

  render() {
    const { self, members, rooms } = this.#session;
    const isTeacher = self?.role === 'teacher';
    // Without rooms, both have the same audience.
    if (self && !rooms && this.selected.id === ALL_ROOMS.id) this.selected = OWN_ROOM;
    const people = members.filter((member) => member !== self && (isTeacher || member.role === 'teacher')).slice(0, MAX_LISTED_COUNT);
    this.#recipients = [OWN_ROOM, ...(isTeacher && rooms ? [ALL_ROOMS] : []), ...people.map(({ id, name }) => ({ id, name }))];
    if (!this.#recipients.some(({ id }) => id === this.selected.id)) this.#recipients.push(this.selected);
    this.#options.render(this.#recipients, (option, recipient) => {
      const label = describeRecipient(recipient, rooms !== undefined);
      if (option.textContent !== label) option.textContent = label;
    });
    if (this.#select.value !== this.selected.id) this.#select.value = this.selected.id;
  }
}

/**
 * @param {LobbyParticipant} recipient
 * @param {boolean} hasRooms
 */
function describeRecipient(recipient, hasRooms) {
  if (recipient.id === OWN_ROOM.id) return hasRooms ? translate('Everyone in this room') : translate('Everyone');
  return recipient.id === ALL_ROOMS.id ? translate('Everyone in all rooms') : translate('Privately: {name}', { name: getDisplayName(recipient) });
}
