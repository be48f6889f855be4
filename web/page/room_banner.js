/** @import { MeetingSession } from '../client/session.js' */

import { handleClick, setText, setVisible, showNotice } from './dom.js';
import { hasMicrophoneOn } from './layout.js';
import { formatNumber, translate } from './localization.js';

const TIMER_INTERVAL_MS = 1000;
const WARNING_MS = 60_000;

/** Tells the participant which breakout room they are in, and for how long. */
export class RoomBanner {
  /** @type {number | undefined} */
  #announcedRoom;
  #wasSharing = false;
  /** True from the SDK's stop of the microphone until the next render. After a restore, the roster shows that stop later than the move. */
  #isMicrophoneUnpublished = false;
  #lastRemainingMs = 0;
  #timer = 0;
  #session;

  /**
   * @param {MeetingSession} session
   * @param {() => void} showRooms
   */
  constructor(session, showRooms) {
    this.#session = session;
    handleClick('#show-rooms', showRooms);
    session.addEventListener('unpublished', (event) => {
      if (/** @type {CustomEvent<string>} */ (event).detail === 'microphone') this.#isMicrophoneUnpublished = true;
    });
  }

  render() {
    const { self, room, rooms, members } = this.#session;
    if (!self) return;
    setVisible('#room-banner', rooms !== undefined);
    setText('#room-name', room === 0 ? translate('You are in the main room.') : translate('You are in room {room}.', { room }));
    setText('#show-rooms', rooms?.self_select && self.role !== 'teacher' ? translate('Choose a room') : translate('Show rooms'));
    const unassignedCount = self.role === 'teacher' && room !== 0 ? members.filter((member) => !member.room && member.role === 'student').length : 0;
    setVisible('#main-room-count', unassignedCount > 0);
    setText('#main-room-count', translate('Students in the main room: {count}', { count: unassignedCount }));
    if (room !== (this.#announcedRoom ?? room)) showNotice(describeMove(room, hasMicrophoneOn(self) && !this.#isMicrophoneUnpublished, this.#wasSharing));
    [this.#announcedRoom, this.#wasSharing] = [room, Boolean(self.screen)];
    this.#isMicrophoneUnpublished = false;
    this.#renderTimer();
  }

  #renderTimer() {
    const { remainingRoomMs: remainingMs, state } = this.#session;
    clearTimeout(this.#timer);
    setVisible('#room-timer', remainingMs !== null);
    if (remainingMs === null || state === 'ended') return;
    const seconds = Math.ceil(remainingMs / 1000);
    const time = `${formatNumber(Math.floor(seconds / 60))}:${formatNumber(seconds % 60, { minimumIntegerDigits: 2 })}`;
    setText('#room-timer', translate('Time left: {time}', { time }));
    if (remainingMs <= WARNING_MS && this.#lastRemainingMs > WARNING_MS) showNotice(translate('The rooms close in less than a minute.'));
    this.#lastRemainingMs = remainingMs;
    this.#timer = setTimeout(() => this.#renderTimer(), remainingMs % TIMER_INTERVAL_MS || TIMER_INTERVAL_MS);
  }
}

/**
 * @param {number} room
 * @param {boolean} hasMicrophone
 * @param {boolean} wasSharing
 */
function describeMove(room, hasMicrophone, wasSharing) {
  const text = room === 0 ? translate('You are back in the main room.') : translate('You are now in room {room}.', { room });
  return [text, !hasMicrophone && translate('Your microphone is off.'), wasSharing && translate('Your screen is no longer shared.')].filter(Boolean).join(' ');
}
