/** @import { MeetingSession } from '../client/session.js' */
/** @import { LocalDevices } from './devices.js' */

import { findElement, handleClick, setVisible, showNotice } from './dom.js';

/** Tells a member that a teacher has called on them or put them in the spotlight. */
export class SpeakingRequest {
  #isDismissed = false;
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
    const dismissRequest = () => {
      this.#isDismissed = true;
      findElement('#microphone', HTMLElement).focus();
      this.render();
    };
    handleClick('#accept-speaking', () => {
      devices.toggle('microphone');
      dismissRequest();
    });
    handleClick('#dismiss-speaking', dismissRequest);
  }

  render() {
    const { asked_to_speak: isAsked = false, spotlighted: isSpotlighted = false } = this.#session.self ?? {};
    this.#isDismissed &&= isAsked;
    setVisible('#speaking-request', isAsked && !this.#isDismissed);
    setVisible('#accept-speaking', !this.#devices.isRequested('microphone'));
    if (isSpotlighted && !this.#wasSpotlighted) showNotice('You are in the spotlight. Everyone sees you large.');
    this.#wasSpotlighted = isSpotlighted;
  }
}
