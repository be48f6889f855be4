/** @import { Member } from '../client/messages.js' */

const AVATAR_COLOR_COUNT = 8;

/** @param {{id: string, name?: string}} member */
export function getDisplayName(member) {
  return member.name || member.id;
}

/**
 * @param {HTMLElement} element
 * @param {Member} member
 */
export function renderAvatar(element, member) {
  const initials = getDisplayName(member).trim().split(/\s+/).slice(0, 2).map((word) => [...word][0]);
  element.textContent = initials.join('').toUpperCase();
  element.style.setProperty('--hue', String(((member.index * 3) % AVATAR_COLOR_COUNT) * (360 / AVATAR_COLOR_COUNT)));
}
