/** @import { ChatMessage } from '../client/messages.js' */
/** @import { MeetingSession } from '../client/session.js' */

import { cloneTemplate, findElement, runAction, setText } from './dom.js';

const MAX_SHOWN_MESSAGE_COUNT = 300;
/** A reader who is further than this from the end is not scrolled to a new message. */
const FOLLOW_DISTANCE_PIXELS = 40;

/** The chat panel. */
export class ChatPanel {
  #panel = findElement('#chat-panel', HTMLElement);
  #log = findElement('#chat-log', HTMLElement);
  #input = findElement('#chat-text', HTMLInputElement);
  #unreadCount = 0;
  #session;

  /** @param {MeetingSession} session */
  constructor(session) {
    this.#session = session;
    session.addEventListener('chat', (event) => this.#appendMessage(/** @type {CustomEvent<ChatMessage>} */ (event).detail));
    findElement('#chat-form', HTMLFormElement).addEventListener('submit', (event) => {
      event.preventDefault();
      runAction(() => this.#sendInput());
    });
  }

  render() {
    const { self, settings } = this.#session;
    const isDisabled = Boolean(settings.chat_disabled) && self?.role !== 'teacher';
    this.#input.disabled = findElement('#chat-form button', HTMLButtonElement).disabled = isDisabled;
    this.#input.placeholder = isDisabled ? 'The chat is turned off' : 'Message everyone';
    if (!this.#panel.hidden && this.#unreadCount > 0) {
      this.#unreadCount = 0;
      this.#log.scrollTop = this.#log.scrollHeight;
    }
    setText('#chat .badge', this.#unreadCount > 0 ? String(this.#unreadCount) : '');
  }

  async #sendInput() {
    const text = this.#input.value;
    this.#input.value = '';
    try {
      await this.#session.sendChat(text);
    } catch (error) {
      this.#input.value ||= text;
      throw error;
    }
  }

  /** @param {ChatMessage} message */
  #appendMessage(message) {
    const log = this.#log;
    const isFollowing = log.scrollHeight - log.scrollTop - log.clientHeight < FOLLOW_DISTANCE_PIXELS;
    const element = cloneTemplate('#chat-template');
    setText('.name', message.name || message.participant_id, element);
    setText('time', new Date(message.unix_ms).toLocaleTimeString([], { timeStyle: 'short' }), element);
    setText('.text', message.text, element);
    log.append(element);
    if (log.childElementCount > MAX_SHOWN_MESSAGE_COUNT) log.firstElementChild?.remove();
    if (isFollowing) log.scrollTop = log.scrollHeight;
    if (this.#panel.hidden) this.#unreadCount++;
  }
}
