/** @import { ChatPosition, ServerMessage } from './messages.js' */

/** The limit of one message's text in UTF-8. */
export const MAX_CHAT_BYTES = 1000;

/** Turns the gateway's chat messages and replays into events, one per message and gap. */
export class ChatReceiver {
  /** @type {ChatPosition} Tells the gateway which messages to replay. */
  position = {};
  /** @type {Set<string>} */
  #receivedIDs = new Set();
  #lessonID = 0;
  #target;

  /** @param {EventTarget} target */
  constructor(target) {
    this.#target = target;
  }

  /** @param {ServerMessage} message */
  handleMessage({ joined, chat, chat_gap: hasGap, chat_position: position }) {
    if (joined && joined.lesson_id !== this.#lessonID) {
      this.#lessonID = joined.lesson_id;
      this.#receivedIDs.clear();
    }
    this.position = position ?? this.position;
    if (hasGap) this.#target.dispatchEvent(new Event('chatgap'));
    for (const detail of chat ?? []) {
      if (this.#receivedIDs.has(detail.id)) continue;
      this.#receivedIDs.add(detail.id);
      this.#target.dispatchEvent(new CustomEvent('chat', { detail }));
    }
  }
}
