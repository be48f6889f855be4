/** @import { MeetingSession } from '../client/session.js' */
/** @import { LocalDevices } from './devices.js' */

import { findElement, handleClick, setVisible, showNotice } from './dom.js';
import { translate } from './localization.js';

/** Tells a member that a teacher has called on them or put them in the spotlight. */
export class SpeakingRequest {
  #wasSpotlighted = false;
  #session;
  #devices;

  /**
   * @param {MeetingSession} session
   * @param {LocalDevices} devices
   */
  constructor(session, devices) {
    this.#session = session;
    this.#devices = devices;
    // The banner disappears with either click.
    findElement('#speaking-request', HTMLElement).addEventListener('click', () => findElement('#microphone', HTMLElement).focus());
    handleClick('#accept-speaking', () => devices.toggle('microphone'));
    // Any change of the hand ends the request, so that the teacher can repeat it.
    handleClick('#dismiss-speaking', () => session.setHand(false));
  }

  render() {
    const { asked_to_speak: isAsked = false, spotlighted: isSpotlighted = false } = this.#session.self ?? {};
    setVisible('#speaking-request', isAsked);
    setVisible('#accept-speaking', !this.#devices.isRequested('microphone'));
    if (isSpotlighted && !this.#wasSpotlighted) {
      showNotice(this.#session.rooms ? translate('You are in the spotlight. Everyone in your room sees you large.') : translate('You are in the spotlight. Everyone sees you large.'));
    }
    this.#wasSpotlighted = isSpotlighted;
  }
}
