/** @import { MeetingSession } from '../client/session.js' */

import { handleClick, setText, setVisible, showNotice } from './dom.js';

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
    setText('#room-name', room === 0 ? 'You are in the main room.' : `You are in room ${room}.`);
    setText('#show-rooms', rooms?.self_select && self.role !== 'teacher' ? 'Choose a room' : 'Show rooms');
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
    setText('#room-timer', `Time left: ${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, '0')}`);
    if (remainingMs <= WARNING_MS && this.#lastRemainingMs > WARNING_MS) showNotice('The rooms close in less than a minute.');
    this.#lastRemainingMs = remainingMs;
    this.#timer = setTimeout(() => this.#renderTimer(), remainingMs % TIMER_INTERVAL_MS || TIMER_INTERVAL_MS);
  }
}

/**
 * @param {number} room
 * @param {boolean} hasMicrophone
 */
function describeMove(room, hasMicrophone) {
  if (room === 0) return hasMicrophone ? 'You are back in the main room.' : 'You are back in the main room. Your microphone is off.';
  return hasMicrophone ? `You are now in room ${room}.` : `You are now in room ${room}. Your microphone is off.`;
}
