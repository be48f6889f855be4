/** @import { ChatAudience } from '../client/chat.js' */
/** @import { ChatMessage, LobbyParticipant } from '../client/messages.js' */
/** @import { MeetingSession } from '../client/session.js' */

import { MAX_CHAT_BYTES, SignalingError } from '../client/galemeet.js';
import { createMessageElement, describeAudience } from './chat_message.js';
import { RecipientPicker } from './chat_recipient.js';
import { cloneTemplate, findElement, handleClick, setText, setVisible, showNotice } from './dom.js';
import { describeError } from './errors.js';
import { formatNumber, translate } from './localization.js';

/** About what the gateway replays. */
const MAX_SHOWN_MESSAGE_COUNT = 2000;
/** A reader who is further than this from the end is not scrolled to a new message. */
const FOLLOW_DISTANCE_PIXELS = 40;

/** @typedef {{text: string, audience: ChatAudience, recipientName?: string}} UnsentMessage */

/**
 * @typedef {object} SavedChat
 * @property {string} draft
 * @property {number} [draftRoom]
 * @property {LobbyParticipant} [recipient]
 * @property {string} [privateSenderID]
 * @property {(UnsentMessage & {chatID: string})[]} outbox chatID is empty unless the message may have been stored.
 * @property {number} readUnixMs The time of the newest message that was shown.
 */

/** The chat panel. A message stays in its outbox until the gateway has stored it. */
export class ChatPanel {
  #panel = findElement('#chat-panel', HTMLElement);
  #log = findElement('#chat-log', HTMLElement);
  #outbox = findElement('#chat-outbox', HTMLElement);
  #input = findElement('#chat-text', HTMLInputElement);
  /** @type {(ChatMessage | null)[]} What the next render appends, so that a replay causes one layout. Null is a gap. */
  #newEntries = [];
  /** @type {Map<HTMLElement, UnsentMessage & {chatID: string, isSending: boolean}>} The message of each row of the outbox. */
  #unsentMessages = new Map();
  /** @type {number | undefined} The room in which the draft was begun. */
  #draftRoom;
  /** @type {string | undefined} The sender of a private message that has arrived since the user last chose or confirmed the recipient. */
  #privateSenderID;
  #recipientPicker;
  #unreadCount = 0;
  #newestUnixMs = 0;
  #readUnixMs;
  /** Only the reader's scrolling changes it. The log's height also changes with the outbox and the window. */
  #isFollowing = true;
  #lastScrollTop = 0;
  #lastSize = '';
  #session;

  /**
   * @param {MeetingSession} session
   * @param {SavedChat} [saved] The result of getSavedChat before a reload.
   */
  constructor(session, { draft, draftRoom, recipient, privateSenderID, outbox, readUnixMs } = { draft: '', outbox: [], readUnixMs: 0 }) {
    this.#session = session;
    this.#privateSenderID = privateSenderID;
    this.#input.value = draft;
    this.#readUnixMs = readUnixMs;
    this.#draftRoom = draftRoom;
    this.#recipientPicker = new RecipientPicker(session, () => this.#acceptRecipient(), recipient);
    for (const { chatID, ...message } of outbox) this.#markUnsent(this.#addOutboxRow(message), message, chatID, translate('Not sent.'));
    this.#log.addEventListener('scroll', () => this.#observeScrolling());
    handleClick('#chat-unread', () => {
      this.#log.focus();
      this.#scrollToEnd();
    });
    new ResizeObserver(() => this.#followLog()).observe(this.#log);
    session.addEventListener('chat', (event) => this.#addMessage(/** @type {CustomEvent<ChatMessage>} */ (event).detail));
    session.addEventListener('chatgap', () => this.#newEntries.push(null));
    this.#input.addEventListener('input', () => {
      this.#draftRoom = this.#input.value ? (this.#draftRoom ?? session.room) : undefined;
      this.#checkLength();
    });
    findElement('#chat-form', HTMLFormElement).addEventListener('submit', (event) => {
      event.preventDefault();
      this.#submitDraft();
    });
  }

  /** @param {LobbyParticipant} recipient Gets the next messages privately. */
  writeTo({ id, name }) {
    this.#recipientPicker.selected = { id, name };
    this.#acceptRecipient();
    this.#input.focus();
  }

  #acceptRecipient() {
    this.#privateSenderID = undefined;
    this.#checkLength();
    this.render();
  }

  /** Keeps the entries that have arrived with the new lesson's join. */
  clearLesson() {
    [this.#input.value, this.#draftRoom] = ['', undefined];
    this.#recipientPicker.clearSelection();
    for (const row of [...this.#unsentMessages.keys()]) this.#removeRow(row);
    this.#log.replaceChildren();
    this.#unreadCount = Math.min(this.#unreadCount, this.#newEntries.length);
    if (!this.#newEntries.some((message) => message?.to && message.participant_id === this.#privateSenderID)) this.#privateSenderID = undefined;
    this.#checkLength();
  }

  /** @returns {SavedChat} */
  getSavedChat() {
    const outbox = this.#listOutbox().map(({ text, audience, recipientName, chatID }) => ({ text, audience, recipientName, chatID }));
    return { draft: this.#input.value, draftRoom: this.#draftRoom, recipient: this.#recipientPicker.selected, privateSenderID: this.#privateSenderID, outbox, readUnixMs: this.#readUnixMs };
  }

  #listOutbox() {
    const entries = [...this.#unsentMessages].map(([row, message]) => ({ row, ...message }));
    const transmitted = entries.find(({ isSending }) => isSending);
    if (transmitted) transmitted.chatID = this.#session.unconfirmedChatID;
    return entries;
  }

  render() {
    const { self, settings } = this.#session;
    const isDisabled = Boolean(settings.chat_disabled) && self?.role !== 'teacher';
    this.#input.disabled = findElement('#chat-form button', HTMLButtonElement).disabled = isDisabled;
    this.#input.placeholder = isDisabled ? translate('The chat is turned off') : translate('Write a message');
    this.#recipientPicker.render();
    if (this.#newEntries.length > 0) this.#appendEntries();
    this.#renderUnreadCount();
  }

  /** A message is read once the open log has been at its end. */
  #renderUnreadCount() {
    if (!this.#panel.hidden && this.#isFollowing) {
      this.#readUnixMs = Math.max(this.#readUnixMs, this.#newestUnixMs);
      this.#unreadCount = 0;
    }
    setVisible('#chat-unread', this.#unreadCount > 0);
    setText('#chat .badge', this.#unreadCount > 0 ? formatNumber(this.#unreadCount) : '');
  }

  /** @returns {boolean} False if the draft is too long, which is shown. */
  #checkLength() {
    const text = this.#input.value;
    const { read: fittingLength } = new TextEncoder().encodeInto(text, new Uint8Array(MAX_CHAT_BYTES));
    const excessCount = fittingLength < text.length ? countGraphemesAfter(text, fittingLength) : 0;
    setText('#chat-problem', excessCount > 0 ? translate('This message is too long. Remove {count} of its characters, or send it in parts.', { count: excessCount }) : '');
    return excessCount === 0;
  }

  #submitDraft() {
    const message = { text: this.#input.value, audience: this.#recipientPicker.getAudience(), recipientName: this.#recipientPicker.selected.name };
    if (!message.text.trim() || !this.#checkLength()) return;
    const { room } = message.audience;
    const hasMoved = room !== undefined && room !== (this.#draftRoom ?? room);
    this.#draftRoom = hasMoved ? room : undefined;
    if (hasMoved) return setText('#chat-problem', translate('You began this message in another room. Send it again if it is for this room.'));
    const isMisdirected = this.#privateSenderID !== undefined && this.#privateSenderID !== message.audience.to;
    this.#privateSenderID = undefined;
    if (isMisdirected) {
      this.#draftRoom = this.#session.room;
      return setText('#chat-problem', translate('You got a private message, but this one is addressed to “{recipient}”. Press Reply privately, or send it again.', { recipient: this.#recipientPicker.describeSelection() }));
    }
    this.#input.value = '';
    this.#sendRow(this.#addOutboxRow(message), message);
  }

  /** @param {UnsentMessage} message */
  #addOutboxRow(message) {
    const row = cloneTemplate('#chat-outbox-template');
    setText('.audience', describeAudience({ ...message.audience, to_name: message.recipientName }, undefined) || translate('To everyone'), row);
    setText('.text', message.text, row);
    row.classList.toggle('private', message.audience.to !== undefined);
    // Both buttons disappear with their click.
    findElement('.choices', HTMLElement, row).addEventListener('click', () => (this.#input.disabled ? this.#log : this.#input).focus());
    handleClick('.resend', () => this.#sendRow(row, message), row);
    handleClick('.discard', () => this.#removeRow(row), row);
    this.#outbox.append(row);
    return row;
  }

  /**
   * @param {HTMLElement} row
   * @param {UnsentMessage} message
   */
  async #sendRow(row, message) {
    // The map keeps the order of sending.
    this.#unsentMessages.delete(row);
    this.#unsentMessages.set(row, { ...message, chatID: '', isSending: true });
    renderOutboxRow(row, '');
    this.#scrollToEnd();
    try {
      await this.#session.sendChat(message.text, message.audience);
      this.#removeRow(row);
    } catch (error) {
      this.#markUnsent(row, message, error instanceof SignalingError ? error.chatID : '', this.#describeRefusal(message.audience, error));
    }
  }

  /**
   * @param {ChatAudience} audience
   * @param {unknown} error
   */
  #describeRefusal(audience, error) {
    const { self, room, members } = this.#session;
    if ((audience.room ?? room) !== room) return translate('Not sent, because you are now in another room.');
    if (self && audience.to && !members.some(({ id }) => id === audience.to)) return translate('Not sent, because the recipient has left the meeting.');
    return `${translate('Not sent.')} ${describeError(error)}`;
  }

  /**
   * @param {HTMLElement} row
   * @param {UnsentMessage} message
   * @param {string} chatID Empty if the message was not stored, in which case the row shows refusalText.
   * @param {string} refusalText
   */
  #markUnsent(row, message, chatID, refusalText) {
    if (!row.isConnected) return;
    this.#unsentMessages.set(row, { ...message, chatID, isSending: false });
    renderOutboxRow(row, chatID ? translate('This may not have been sent.') : refusalText);
  }

  /** @param {HTMLElement} row */
  #removeRow(row) {
    this.#unsentMessages.delete(row);
    row.remove();
  }

  /** @param {ChatMessage} message */
  #addMessage(message) {
    this.#newEntries.push(message);
    this.#newestUnixMs = Math.max(this.#newestUnixMs, message.unix_ms);
    if (message.unix_ms > this.#readUnixMs && message.participant_id !== this.#session.self?.id) {
      this.#unreadCount++;
      if (message.to && !message.participant_id.startsWith('api/')) this.#privateSenderID = message.participant_id;
      // The notice omits a private message's sender and text, because the screen may be shared.
      if (this.#panel.hidden && message.to) showNotice(translate('You have a new private message in the chat.'));
      if (this.#panel.hidden && message.all_rooms && this.#session.rooms) showNotice(translate('Message to all rooms: {text}', { text: message.text }));
    }
    for (const { row, text, chatID } of this.#listOutbox()) if (chatID === message.id && text === message.text) this.#removeRow(row);
  }

  #appendEntries() {
    const log = this.#log;
    this.#observeScrolling();
    const createElement = (/** @type {ChatMessage} */ message) => createMessageElement(message, this.#session.self?.id, (sender) => this.writeTo(sender));
    log.append(...this.#newEntries.splice(0).map((message) => (message ? createElement(message) : cloneTemplate('#chat-gap-template'))));
    if (log.childElementCount > MAX_SHOWN_MESSAGE_COUNT) {
      while (log.childElementCount >= MAX_SHOWN_MESSAGE_COUNT) log.firstElementChild?.remove();
      log.prepend(cloneTemplate('#chat-gap-template'));
    }
    this.#followLog();
  }

  #observeScrolling() {
    const { scrollHeight, scrollTop, clientHeight, clientWidth } = this.#log;
    const size = `${clientWidth}x${clientHeight}`;
    if (scrollHeight - scrollTop - clientHeight < FOLLOW_DISTANCE_PIXELS) this.#isFollowing = true;
    else if (scrollTop < this.#lastScrollTop && size === this.#lastSize) this.#isFollowing = false;
    [this.#lastScrollTop, this.#lastSize] = [scrollTop, size];
    this.#renderUnreadCount();
  }

  #followLog() {
    if (this.#isFollowing) this.#scrollToEnd();
  }

  #scrollToEnd() {
    this.#log.scrollTop = this.#log.scrollHeight;
    this.#observeScrolling();
  }
}

/**
 * @param {string} text
 * @param {number} offset In UTF-16 code units. A grapheme that it divides is counted.
 */
function countGraphemesAfter(text, offset) {
  let graphemeCount = 0;
  for (const { index, segment } of new Intl.Segmenter().segment(text)) if (index + segment.length > offset) graphemeCount++;
  return graphemeCount;
}

/**
 * @param {HTMLElement} row
 * @param {string} problem Empty while the message is being sent.
 */
function renderOutboxRow(row, problem) {
  setText('.state', problem || translate('Sending…'), row);
  findElement('.state', HTMLElement, row).classList.toggle('problem', problem !== '');
  setVisible('.choices', problem !== '', row);
}
