// Carries a participant's state across a reload of the page, in the tab's sessionStorage.

/** @import { SuspendedSession } from '../client/session.js' */
/** @import { SavedChat } from './chat.js' */
/** @import { DevicePreferences } from './devices.js' */

/**
 * @typedef {object} SavedState
 * @property {DevicePreferences} devices
 * @property {SavedChat} [chat]
 * @property {{session: SuspendedSession | null}} [meeting] Absent unless the participant was past the device check.
 */

const STORAGE_KEY = 'galemeet';
/** A participant who returns later sees the device check again. */
const AUTOMATIC_JOIN_TIMEOUT_MS = 60_000;

/**
 * @param {string} token
 * @param {SavedState} state
 */
export function saveState(token, state) {
  try {
    sessionStorage.setItem(STORAGE_KEY, JSON.stringify({ token, unixMs: Date.now(), ...state }));
  } catch {
    // Without sessionStorage, the next page starts with the device check.
  }
}

/**
 * Removes the state, so that a duplicate of the tab does not share its session.
 * @param {string} token
 * @returns {SavedState | null}
 */
export function takeState(token) {
  try {
    const saved = JSON.parse(sessionStorage.getItem(STORAGE_KEY) ?? 'null');
    sessionStorage.removeItem(STORAGE_KEY);
    if (saved?.token !== token) return null;
    // The page of the previous release saved only the texts of its outbox.
    const outbox = saved.meeting?.chatTexts?.map((/** @type {string} */ text) => ({ text, chatID: '' }));
    const chat = outbox ? { draft: '', outbox, readUnixMs: 0 } : saved.chat;
    return { devices: saved.devices, chat, meeting: Date.now() - saved.unixMs < AUTOMATIC_JOIN_TIMEOUT_MS ? saved.meeting : undefined };
  } catch {
    // A browser that blocks cookies also denies sessionStorage.
    return null;
  }
}
