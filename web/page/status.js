/** @import { MeetingSession } from '../client/session.js' */

import { QUALITIES } from '../client/quality.js';
import { findElement, setText } from './dom.js';
import { defineMessages, translate } from './localization.js';

/** By quality, and by the direction that has it. */
const QUALITY_TEXTS = defineMessages({
  good: { both: 'Connection: good' },
  fair: { both: 'Connection: fair', uplink: 'Connection: fair when sending', downlink: 'Connection: fair when receiving' },
  poor: { both: 'Connection: poor', uplink: 'Connection: poor when sending', downlink: 'Connection: poor when receiving' },
  none: { both: 'Connection: interrupted' },
});

/**
 * @param {MeetingSession} session
 * @param {boolean} isApplying A teacher's action is not enforced yet.
 */
export function renderStatus(session, isApplying) {
  setText('#status', isApplying && session.state === 'joined' ? translate('Applying your change…') : describeState(session));
  // Until the join, there are no tiles, and the state takes their space.
  findElement('#meeting', HTMLElement).classList.toggle('outside', !session.self);
  const { quality, text } = describeQuality(session);
  findElement('#quality', HTMLElement).dataset.quality = quality;
  setText('#quality span', text);
}

/** @param {MeetingSession} session */
function describeState(session) {
  switch (session.state) {
    case 'joining':
      return translate('Joining…');
    case 'refused':
      return translate('The service is busy or cannot be reached. Retrying automatically…');
    case 'waiting':
      return translate('You are in the lobby. You will join when the teacher is ready for you.');
    case 'reconnecting':
      return translate('Reconnecting…');
    default:
      return session.quality.downlink === 'none' ? translate('Connecting audio and video…') : '';
  }
}

/** @param {MeetingSession} session The worst of its signaling, uplink and downlink counts. */
function describeQuality({ state, quality: { uplink, downlink } }) {
  const quality = state === 'joined' ? QUALITIES[Math.max(QUALITIES.indexOf(uplink), QUALITIES.indexOf(downlink))] : 'none';
  /** @type {{both: string, uplink?: string, downlink?: string}} */
  const texts = QUALITY_TEXTS[quality];
  return { quality, text: translate((uplink !== downlink && texts[uplink === quality ? 'uplink' : 'downlink']) || texts.both) };
}
