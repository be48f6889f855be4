/** @import { MeetingSession } from '../client/session.js' */

import { findElement, setText } from './dom.js';

/** Below these estimates, the main tile cannot have its top layer, or its middle layer. */
const GOOD_ESTIMATE_KBPS = 1400;
const FAIR_ESTIMATE_KBPS = 600;

/**
 * @param {MeetingSession} session
 * @param {boolean} isApplying A teacher's action is not enforced yet.
 */
export function renderStatus(session, isApplying) {
  setText('#status', isApplying && session.state === 'joined' ? 'Applying your change…' : describeState(session));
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
      return 'The service is busy or cannot be reached. Retrying automatically…';
    case 'waiting':
      return 'You are in the lobby. You will join when the teacher is ready for you.';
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
