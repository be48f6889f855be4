/** @import { ChatMessage } from '../client/messages.js' */
/** @import { MeetingSession } from '../client/session.js' */

import { MAX_CHAT_BYTES } from '../client/galemeet.js';
import { cloneTemplate, findElement, handleClick, setText, setVisible } from './dom.js';
import { describeError } from './errors.js';

/** About what the gateway replays. */
const MAX_SHOWN_MESSAGE_COUNT = 2000;
/** A reader who is further than this from the end is not scrolled to a new message. */
const FOLLOW_DISTANCE_PIXELS = 40;

/** The chat panel. A message stays in its outbox until the gateway has stored it. */
export class ChatPanel {
  #panel = findElement('#chat-panel', HTMLElement);
  #log = findElement('#chat-log', HTMLElement);
  #outbox = findElement('#chat-outbox', HTMLElement);
  #input = findElement('#chat-text', HTMLInputElement);
  /** @type {HTMLElement[]} Entries that the next render appends, so that a replay causes one layout. */
  #newEntries = [];
  #unreadCount = 0;
  #session;

  /**
   * @param {MeetingSession} session
   * @param {string[]} savedTexts The result of listUnsentTexts before a reload.
   */
  constructor(session, [draft = '', ...unconfirmedTexts]) {
    this.#session = session;
    this.#input.value = draft;
    for (const text of unconfirmedTexts) renderOutboxRow(this.#addOutboxRow(text), 'This may not have been sent.');
    session.addEventListener('chat', (event) => this.#addMessage(/** @type {CustomEvent<ChatMessage>} */ (event).detail));
    session.addEventListener('chatgap', () => this.#newEntries.push(cloneTemplate('#chat-gap-template')));
    this.#input.addEventListener('input', () => this.#checkLength());
    findElement('#chat-form', HTMLFormElement).addEventListener('submit', (event) => {
      event.preventDefault();
      const text = this.#input.value;
      if (!text.trim() || !this.#checkLength()) return;
      this.#input.value = '';
      this.#sendRow(this.#addOutboxRow(text), text);
    });
  }

  /** @returns {string[]} The draft, then the outbox. */
  listUnsentTexts() {
    return [this.#input.value, ...[...this.#outbox.querySelectorAll('.text')].map((element) => element.textContent ?? '')];
  }

  render() {
    const { self, settings } = this.#session;
    const isDisabled = Boolean(settings.chat_disabled) && self?.role !== 'teacher';
    this.#input.disabled = findElement('#chat-form button', HTMLButtonElement).disabled = isDisabled;
    this.#input.placeholder = isDisabled ? 'The chat is turned off' : 'Message everyone';
    if (this.#newEntries.length > 0) this.#appendEntries();
    if (!this.#panel.hidden && this.#unreadCount > 0) {
      this.#unreadCount = 0;
      this.#log.scrollTop = this.#log.scrollHeight;
    }
    setText('#chat .badge', this.#unreadCount > 0 ? String(this.#unreadCount) : '');
  }

  /** @returns {boolean} False if the draft is too long, which is shown. */
  #checkLength() {
    const text = this.#input.value;
    const excessCount = text.length - new TextEncoder().encodeInto(text, new Uint8Array(MAX_CHAT_BYTES)).read;
    setText('#chat-problem', excessCount > 0 ? `This message is too long. Remove ${excessCount} of its characters, or send it in parts.` : '');
    return excessCount === 0;
  }

  /** @param {string} text */
  #addOutboxRow(text) {
    const row = cloneTemplate('#chat-outbox-template');
    setText('.text', text, row);
    handleClick('.resend', () => this.#sendRow(row, text), row);
    handleClick('.discard', () => row.remove(), row);
    this.#outbox.append(row);
    return row;
  }

  /**
   * @param {HTMLElement} row
   * @param {string} text
   */
  async #sendRow(row, text) {
    renderOutboxRow(row, '');
    try {
      await this.#session.sendChat(text);
      row.remove();
    } catch (error) {
      renderOutboxRow(row, `Not sent. ${describeError(error)}`);
    }
  }

  /** @param {ChatMessage} message */
  #addMessage(message) {
    const element = cloneTemplate('#chat-template');
    setText('.name', message.name || message.participant_id, element);
    setText('time', new Date(message.unix_ms).toLocaleTimeString([], { timeStyle: 'short' }), element);
    setText('.text', message.text, element);
    this.#newEntries.push(element);
    if (this.#panel.hidden) this.#unreadCount++;
  }

  #appendEntries() {
    const log = this.#log;
    const isFollowing = log.scrollHeight - log.scrollTop - log.clientHeight < FOLLOW_DISTANCE_PIXELS;
    log.append(...this.#newEntries.splice(0));
    if (log.childElementCount > MAX_SHOWN_MESSAGE_COUNT) {
      while (log.childElementCount >= MAX_SHOWN_MESSAGE_COUNT) log.firstElementChild?.remove();
      log.prepend(cloneTemplate('#chat-gap-template'));
    }
    if (isFollowing) log.scrollTop = log.scrollHeight;
  }
}

/**
 * @param {HTMLElement} row
 * @param {string} problem Empty while the message is being sent.
 */
function renderOutboxRow(row, problem) {
  setText('.state', problem || 'Sending…', row);
  findElement('.state', HTMLElement, row).classList.toggle('problem', problem !== '');
  setVisible('.choices', problem !== '', row);
}
