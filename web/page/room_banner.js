/** @import { MeetingSession } from '../client/session.js' */

import { handleClick, setText, setVisible, showNotice } from './dom.js';
import { formatNumber, translate } from './localization.js';

const TIMER_INTERVAL_MS = 1000;
const WARNING_MS = 60_000;

/** Tells the participant which breakout room they are in, and for how long. */
export class RoomBanner {
  /** @type {number | undefined} */
  #announcedRoom;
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
  }

  render() {
    const { self, room, rooms } = this.#session;
    if (!self) return;
    setVisible('#room-banner', rooms !== undefined);
    setText('#room-name', room === 0 ? translate('You are in the main room.') : translate('You are in room {room}.', { room }));
    setText('#show-rooms', rooms?.self_select && self.role !== 'teacher' ? translate('Choose a room') : translate('Show rooms'));
    if (room !== (this.#announcedRoom ?? room)) showNotice(describeMove(room, Boolean(self.microphone)));
    this.#announcedRoom = room;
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
 */
function describeMove(room, hasMicrophone) {
  const text = room === 0 ? translate('You are back in the main room.') : translate('You are now in room {room}.', { room });
  return hasMicrophone ? text : `${text} ${translate('Your microphone is off.')}`;
}
