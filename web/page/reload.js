// Carries a participant's state across a reload of the page, in the tab's sessionStorage.

/** @import { RecordingScope } from '../client/messages.js' */
/** @import { SuspendedSession } from '../client/session.js' */
/** @import { SavedActivities } from './activities.js' */
/** @import { SavedChat } from './chat.js' */
/** @import { DevicePreferences } from './devices.js' */
/** @import { View } from './layout.js' */

import { hasTimedOut } from '../client/contact_timer.js';
import { RELOAD_TIMEOUT_MS } from './credential.js';
import { readItem, writeItem } from './storage.js';

/**
 * @typedef {object} SavedState
 * @property {DevicePreferences} devices
 * @property {{id: number, chat: SavedChat, view: View, activities: SavedActivities}} [lesson] What belongs to one lesson. The join of another one discards it.
 * @property {string} [panelName]
 * @property {boolean} [areCaptionsHidden]
 * @property {string[]} [gatewayURLs] Those of the last session, because the link's gateway may be down.
 * @property {{session: SuspendedSession | null, lessonID?: number, announcedScope?: RecordingScope, hasOtherLessonBeenOpen?: boolean}} [meeting] Absent unless the participant was past the device check.
 */

const STORAGE_KEY = 'galemeet';

/**
 * @param {string} owner Identifies the link.
 * @param {SavedState} state
 */
export function saveState(owner, state) {
  writeItem(STORAGE_KEY, { owner, unixMs: Date.now(), ...state });
}

/**
 * Removes the state, so that a duplicate of the tab does not share its session.
 * @param {string} owner
 * @returns {SavedState | null}
 */
export function takeState(owner) {
  const saved = readItem(STORAGE_KEY);
  writeItem(STORAGE_KEY, null);
  if (saved?.owner !== owner) return null;
  // A participant who returns later sees the device check again.
  return { ...saved, meeting: hasTimedOut(saved.unixMs, RELOAD_TIMEOUT_MS) ? undefined : saved.meeting };
}
