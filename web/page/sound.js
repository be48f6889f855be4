/** @import { MeetingSession } from '../client/session.js' */

import { attachTrack } from './dom.js';

/** Plays the other members. */
export class Sound {
  #elements = document.querySelectorAll('audio');
  #session;

  /** @param {MeetingSession} session */
  constructor(session) {
    this.#session = session;
  }

  render() {
    const tracks = this.#session.audioStream.getTracks();
    this.#elements.forEach((element, index) => attachTrack(element, tracks[index] ?? null));
  }
}
