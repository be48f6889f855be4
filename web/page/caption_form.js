/** @import { Member } from '../client/messages.js' */
/** @import { MeetingSession } from '../client/session.js' */
/** @import { ActionTracker } from './actions.js' */

import { MAX_CAPTION_BYTES } from '../client/galemeet.js';
import { MAX_CAPTION_DURATION_MS } from '../client/protocol.js';
import { findElement, KeyedList, showNotice } from './dom.js';
import { translate } from './localization.js';
import { getDisplayName } from './names.js';

/** @typedef {{text: string, origin?: DraftOrigin, speakerID?: string}} SavedCaptionDraft */
/** @typedef {{room: number, startUnixMs: number, rosterVersion?: number}} DraftOrigin */

/** In an assembly, the list has the teachers and those whose microphones are on first. */
const MAX_LISTED_COUNT = 100;

/** Lets a teacher or a captioner type what a member of the room says. */
export class CaptionForm {
  #form = findElement('#caption-form', HTMLFormElement);
  #input = findElement('#caption-text', HTMLInputElement);
  #select = findElement('#caption-speaker', HTMLSelectElement);
  #options = new KeyedList(this.#select, (/** @type {Member} */ { id }) => id, ({ id }) => new Option('', id));
  /** @type {DraftOrigin | undefined} Where and when the draft was begun. */
  #draft;
  /** @type {string | undefined} The selection until the list has been rendered. */
  #restoredSpeakerID;
  #wasCaptioner = false;
  #session;

  /**
   * @param {MeetingSession} session
   * @param {ActionTracker} actions
   * @param {SavedCaptionDraft} [saved]
   */
  constructor(session, actions, saved = { text: '' }) {
    [this.#input.value, this.#draft, this.#restoredSpeakerID] = [saved.text, saved.origin, saved.speakerID];
    this.#session = session;
    this.#input.addEventListener('input', () => {
      this.#draft = this.#input.value ? (this.#draft ?? { room: session.room, startUnixMs: Date.now(), rosterVersion: session.rosterVersion }) : undefined;
      const isTooLong = new TextEncoder().encode(this.#input.value).length > MAX_CAPTION_BYTES;
      this.#input.setCustomValidity(isTooLong ? translate('This caption is too long. Send it in parts.') : '');
    });
    this.#form.addEventListener('submit', (event) => {
      event.preventDefault();
      const durationMs = Math.min(Math.max(Date.now() - (this.#draft?.startUnixMs ?? Infinity), 0), MAX_CAPTION_DURATION_MS);
      // The limit of durationMs can precede the draft's end.
      const [text, options] = [this.#input.value.trim(), { ...this.#draft, durationMs, endRosterVersion: session.rosterVersion, speakerID: this.#select.value }];
      [this.#input.value, this.#draft] = ['', undefined];
      if (text) actions.runAction({ key: `caption ${text}`, label: translate('Caption'), name: text }, () => session.sendCaption(text, options));
    });
  }

  /** @returns {SavedCaptionDraft} */
  getSavedDraft() {
    return { text: this.#input.value, origin: this.#draft, speakerID: this.#getSelectedID() };
  }

  clearLesson() {
    [this.#input.value, this.#draft, this.#restoredSpeakerID] = ['', undefined, undefined];
    this.#options.render([], () => {});
  }

  #getSelectedID() {
    return this.#select.length > 0 ? this.#select.value : this.#restoredSpeakerID;
  }

  render() {
    const { self } = this.#session;
    if (self?.captioner && !this.#wasCaptioner) showNotice(translate('You can type captions under Activities.'));
    this.#wasCaptioner = Boolean(self?.captioner);
    this.#form.hidden = self?.role !== 'teacher' && !self?.captioner;
    if (this.#form.closest('[hidden]')) return;
    const selectedID = this.#getSelectedID();
    const members = this.#session.roomMembers;
    const getRank = (/** @type {Member} */ member) => [member.id === selectedID, member.role === 'teacher', Boolean(member.microphone), true].indexOf(true);
    const listed = new Set([...members].sort((first, second) => getRank(first) - getRank(second)).slice(0, MAX_LISTED_COUNT));
    this.#options.render(members.filter((member) => listed.has(member)), (option, member) => {
      if (option.textContent !== getDisplayName(member)) option.textContent = getDisplayName(member);
    });
    // After the speaker has left, the typist chooses the next one, so that nobody is given another's words.
    this.#select.value = selectedID ?? (self?.role === 'teacher' ? self : [...listed][0]).id;
  }
}
