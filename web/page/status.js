/** @import { MeetingSession } from '../client/session.js' */

import { SignalingError } from '../client/galemeet.js';
import { findElement, setText } from './dom.js';

/** @type {Record<string, string>} */
const END_TEXTS = {
  invalid_token: 'This meeting link is not valid. Ask for a new one.',
  token_expired: 'This meeting link has expired. Ask for a new one.',
  session_replaced: 'You joined this meeting from another window or device.',
  removed: 'A teacher removed you from the meeting.',
  banned: 'A teacher has excluded you from this meeting.',
  locked: 'This meeting is locked.',
  meeting_ended: 'The teacher ended the meeting.',
  session_ended: 'You were disconnected from the meeting.',
};

/** Below these estimates, the main tile cannot have its top layer, or its middle layer. */
const GOOD_ESTIMATE_KBPS = 1400;
const FAIR_ESTIMATE_KBPS = 600;

/** @param {Error | null} error */
export function describeEnd(error) {
  if (!error) return 'You left the meeting.';
  return (error instanceof SignalingError && END_TEXTS[error.code]) || error.message;
}

/** @param {MeetingSession} session */
export function renderStatus(session) {
  setText('#status', describeState(session));
  // Until the join, there are no tiles, and the state takes their space.
  findElement('#meeting', HTMLElement).classList.toggle('outside', !session.self);
  const quality = getQuality(session);
  findElement('#quality', HTMLElement).dataset.quality = quality;
  setText('#quality span', `Connection: ${quality}`);
}

/** @param {MeetingSession} session */
function describeState(session) {
  switch (session.state) {
    case 'joining':
      return 'Joining…';
    case 'refused':
      return `Cannot join yet: ${session.error?.message}. Retrying automatically…`;
    case 'waiting':
      return 'You are in the lobby. You will join when the teacher lets you in.';
    case 'reconnecting':
      return 'Reconnecting…';
    default:
      return session.isMediaConnected ? '' : 'Connecting audio and video…';
  }
}

/** @param {MeetingSession} session */
function getQuality({ isMediaConnected, estimateKbps }) {
  if (!isMediaConnected) return 'none';
  if (estimateKbps === 0 || estimateKbps >= GOOD_ESTIMATE_KBPS) return 'good';
  return estimateKbps >= FAIR_ESTIMATE_KBPS ? 'fair' : 'poor';
}
