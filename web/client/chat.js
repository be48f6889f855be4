/** @import { Chat, ChatPosition, ServerMessage } from './messages.js' */

/** @typedef {Omit<Chat, 'text'>} ChatAudience Has one of its properties. */

/** Exceeds the messages that one replay can repeat. */
const MAX_REMEMBERED_KEY_COUNT = 5000;

/** @param {ChatAudience} audience A gateway ignores an empty or unknown property, which would make a private message public. */
export function validateAudience(audience) {
  if (typeof audience !== 'object' || audience === null) throw new TypeError(`audience is ${JSON.stringify(audience)}; expected an object with to, all_rooms or room`);
  const unknownKey = Object.keys(audience).find((key) => !['to', 'all_rooms', 'room'].includes(key));
  if (unknownKey !== undefined) throw new TypeError(`audience has the property ${unknownKey}; expected to, all_rooms or room`);
  if ('to' in audience && (typeof audience.to !== 'string' || audience.to === '')) throw new TypeError(`audience.to is ${JSON.stringify(audience.to)}; expected a participant ID`);
}

/** Turns the gateway's chat messages and replays into events, one per message and gap. */
export class ChatReceiver {
  /** @type {ChatPosition} Tells the gateway which messages to replay. */
  position = {};
  /** @type {Set<string>} The ID and time of each message, because a later lesson can repeat an ID. */
  #receivedKeys = new Set();
  #target;

  /** @param {EventTarget} target */
  constructor(target) {
    this.#target = target;
  }

  /** @param {ServerMessage} message */
  handleMessage({ chat, chat_gap: hasGap, chat_position: position }) {
    this.position = position ?? this.position;
    if (hasGap) this.#target.dispatchEvent(new Event('chatgap'));
    for (const detail of chat ?? []) {
      const key = `${detail.id} ${detail.unix_ms}`;
      if (this.#receivedKeys.has(key)) continue;
      this.#receivedKeys.add(key);
      const [oldestKey] = this.#receivedKeys;
      if (this.#receivedKeys.size > MAX_REMEMBERED_KEY_COUNT) this.#receivedKeys.delete(oldestKey);
      this.#target.dispatchEvent(new CustomEvent('chat', { detail }));
    }
  }
}
