/** @import { Member, Settings } from './messages.js' */
/** @import { SourceKind } from './sources.js' */

/**
 * Predicts the gateway's decision, so that a page can disable a button.
 * @param {Member} member
 * @param {SourceKind} kind
 * @param {Settings} settings
 * @returns {boolean}
 */
export function canPublish(member, kind, settings) {
  if (member.role === 'teacher') return kind === 'camera' || member.permission !== 'muted';
  if ((kind === 'camera' && settings.cameras_disabled) || (kind === 'screen' && settings.screens_disabled)) return false;
  if (member.permission === 'speak') return true;
  return member.role === 'student' && (kind === 'camera' || (member.permission !== 'muted' && !settings.mute_all));
}
