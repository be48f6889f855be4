/** @import { MeetingSession } from '../client/session.js' */

import { attachTrack, handleClick, setVisible } from './dom.js';

/** Plays the other members. After a reload, the browser may require a click before it plays sound. */
export class Sound {
  #elements = document.querySelectorAll('audio');
  #session;

  /** @param {MeetingSession} session */
  constructor(session) {
    this.#session = session;
    handleClick('#enable-sound', () => {
      setVisible('#enable-sound', false);
      this.#elements.forEach(playElement);
    });
  }

  render() {
    const tracks = this.#session.audioStream.getTracks();
    this.#elements.forEach((element, index) => {
      if (attachTrack(element, tracks[index] ?? null)) playElement(element);
    });
  }
}

/** @param {HTMLAudioElement} element */
function playElement(element) {
  if (element.srcObject) element.play().catch((error) => error.name === 'NotAllowedError' && setVisible('#enable-sound', true));
}
