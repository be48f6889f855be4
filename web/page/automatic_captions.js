/** @import { MeetingSession } from '../client/session.js' */
/** @import { LocalDevices } from './devices.js' */
/** @import { Utterance } from './utterance_recorder.js' */

import { SignalingError } from '../client/galemeet.js';
import { findElement, handleClick, setVisible, showNotice } from './dom.js';
import { translate } from './localization.js';
import { UtteranceRecorder, WORKLET_URL } from './utterance_recorder.js';

/** Covers a reconnection. Later utterances are dropped, so that the captions catch up with the speech. */
const MAX_PENDING_COUNT = 4;

/** Announces automatic captions, and sends the participant's speech exactly while the roster asks for it and others can hear it. */
export class AutomaticCaptions {
  /** @type {{track: MediaStreamTrack, room: number, recorder: UtteranceRecorder} | null} */
  #capture = null;
  #pendingCount = 0;
  #isFailing = false;
  #isDismissed = false;
  #isWorkletCached = false;
  #session;
  #devices;

  /**
   * @param {MeetingSession} session
   * @param {LocalDevices} devices
   */
  constructor(session, devices) {
    this.#session = session;
    this.#devices = devices;
    session.addEventListener('change', () => session.state === 'ended' && this.render());
    handleClick('#captions-banner button', () => {
      this.#isDismissed = true;
      findElement('#activities', HTMLElement).focus();
      this.render();
    });
  }

  render() {
    const { self, settings, canTranscribe, room, state } = this.#session;
    const isEnabled = canTranscribe && Boolean(settings.automatic_captions) && state !== 'ended';
    this.#isDismissed &&= isEnabled;
    setVisible('#captions-banner', isEnabled && !this.#isDismissed);
    setVisible('#captions-state', isEnabled);
    // The gateway that served the page may be down by the time of the first utterance.
    if (canTranscribe && !this.#isWorkletCached) fetch(WORKLET_URL).then((response) => response.blob()).catch(() => {});
    this.#isWorkletCached ||= canTranscribe;
    const track = isEnabled && self?.microphone ? this.#devices.tracks.microphone : null;
    if (this.#capture?.track === track && this.#capture?.room === room) return;
    this.#capture?.recorder.stop();
    this.#capture = track && { track, room, recorder: new UtteranceRecorder(track, () => this.#session.rosterVersion, (utterance) => this.#sendUtterance(utterance, room)) };
    this.#capture?.recorder.start().catch((error) => this.#reportFailure(error));
  }

  /**
   * @param {Utterance} utterance
   * @param {number} room
   */
  async #sendUtterance({ file, format, startUnixMs, durationMs, rosterVersion }, room) {
    const session = this.#session;
    if (!session.settings.automatic_captions || session.room !== room || session.state === 'ended') return;
    if (this.#pendingCount >= MAX_PENDING_COUNT) return this.#reportFailure(`${MAX_PENDING_COUNT} utterances have no answer`);
    this.#pendingCount++;
    try {
      await session.sendCaption({ audio: new Uint8Array(await file.arrayBuffer()), format }, { room, startUnixMs, durationMs, rosterVersion });
      this.#isFailing = false;
    } catch (error) {
      // A mute, a move or the session's end can overtake the last utterance.
      if (!(error instanceof SignalingError) || ['transcription_failed', 'invalid_request'].includes(error.code)) this.#reportFailure(error);
    } finally {
      this.#pendingCount--;
    }
  }

  /** @param {unknown} cause Is shown once per outage. */
  #reportFailure(cause) {
    console.error(cause);
    if (!this.#isFailing) showNotice(translate('Your speech gets no automatic captions at the moment.'));
    this.#isFailing = true;
  }
}
