/** @import { Member } from '../client/messages.js' */

import { translate } from './localization.js';

const AVATAR_COLOR_COUNT = 8;
/** @type {Record<string, string>} The letters that Unicode does not decompose, as an English keyboard types them. */
const LETTER_FOLDINGS = {
  ł: 'l', ø: 'o', đ: 'd', ð: 'd', ħ: 'h', ı: 'i', ŧ: 't', ß: 'ss', æ: 'ae', œ: 'oe', þ: 'th', ς: 'σ',
  // Arabic is commonly typed without hamza and elongation, and with these final letters.
  '\u0653': '', '\u0654': '', '\u0655': '', '\u0640': '', 'ء': '', 'ٱ': 'ا', 'ة': 'ه', 'ى': 'ي',
};

/** @typedef {{id: string, name?: string}} Participant */

/** @type {Map<string | undefined, string | null>} The participant ID of each name, or null if several participants have it. */
const idsByName = new Map();

/** @param {Participant[]} participants All that the page can show. */
export function indexNames(participants) {
  idsByName.clear();
  for (const { id, name } of participants) idsByName.set(name, idsByName.has(name) && idsByName.get(name) !== id ? null : id);
}

/** @param {Participant} participant Gets its ID too if another one has the same name. */
export function getDisplayName({ id, name }) {
  if (!name) return id;
  return idsByName.has(name) && idsByName.get(name) !== id ? `${name} (${id})` : name;
}

/** @param {number} room */
export function getRoomName(room) {
  return room === 0 ? translate('Main room') : translate('Room {room}', { room });
}

/** @param {number} room */
export function describeRoomEntry(room) {
  return room === 0 ? translate('Join the main room') : translate('Join room {room}', { room });
}

/** @param {string} text Loses its case, diacritics, punctuation and white space. */
function foldText(text) {
  return text.toLowerCase().normalize('NFKD').replaceAll(/[\p{Diacritic}\p{Punctuation}\s]/gu, '').replaceAll(/\P{ASCII}/gu, (letter) => LETTER_FOLDINGS[letter] ?? letter);
}

/**
 * @template {Participant} T
 * @param {T[]} participants
 * @param {string} query
 * @returns {T[]} Those whose name has every word of query, in any order.
 */
export function searchNames(participants, query) {
  const words = query.split(/[\s,]+/).map(foldText).filter(Boolean);
  if (words.length === 0) return participants;
  return participants.filter((participant) => {
    const name = foldText(getDisplayName(participant));
    return words.every((word) => name.includes(word));
  });
}

/**
 * @param {HTMLElement} element
 * @param {Member} member
 */
export function renderAvatar(element, member) {
  const initials = (member.name || member.id).trim().split(/\s+/).slice(0, 2).map((word) => [...word][0]);
  // Without the non-joiner, Arabic initials would form a word.
  const text = initials.join('\u200c').toUpperCase();
  if (element.textContent !== text) element.textContent = text;
  element.style.setProperty('--hue', String(((member.index * 3) % AVATAR_COLOR_COUNT) * (360 / AVATAR_COLOR_COUNT)));
}
