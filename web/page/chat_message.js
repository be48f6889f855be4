/** @import { ChatMessage, LobbyParticipant } from '../client/messages.js' */

import { splitLinks } from './chat_links.js';
import { cloneTemplate, findElement, handleClick, setText, setVisible } from './dom.js';
import { formatTime, translate } from './localization.js';
import { getDisplayName, getRoomName } from './names.js';

/**
 * @param {ChatMessage} message
 * @param {string | undefined} selfID
 * @param {(sender: LobbyParticipant) => void} onReply
 */
export function createMessageElement(message, selfID, onReply) {
  const element = cloneTemplate('#chat-template');
  const sender = { id: message.participant_id, name: message.name };
  element.classList.toggle('private', Boolean(message.to));
  setText('.name', getDisplayName(sender), element);
  setText('time', formatTime(message.unix_ms, { timeStyle: 'short' }), element);
  setText('.audience', describeAudience(message, selfID), element);
  const createLink = (/** @type {string} */ text, /** @type {string} */ href) =>
    Object.assign(document.createElement('a'), { href, textContent: text, target: '_blank', rel: 'noopener noreferrer', dir: 'ltr' });
  findElement('.text', HTMLElement, element).append(...splitLinks(message.text).map(({ text, url }) => (url ? createLink(text, url) : text)));
  setVisible('.reply', Boolean(message.to) && message.to === selfID && !sender.id.startsWith('api/'), element);
  handleClick('.reply', () => onReply(sender), element);
  return element;
}

/**
 * @param {Pick<ChatMessage, 'to' | 'to_name' | 'all_rooms' | 'room'>} message
 * @param {string | undefined} selfID
 */
export function describeAudience({ to, to_name: name, all_rooms: isForAllRooms, room }, selfID) {
  if (to) return to === selfID ? translate('Privately to you') : translate('Privately to {name}', { name: getDisplayName({ id: to, name }) });
  if (isForAllRooms) return translate('To all rooms');
  return room ? getRoomName(room) : '';
}
