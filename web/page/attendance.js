// A teacher's download of the lesson's attendance.

/** @import { MeetingSession } from '../client/galemeet.js' */

import { handleClick, setVisible } from './dom.js';
import { PageError } from './errors.js';

const BUTTON_SELECTORS = ['#download-attendance', '#download-final-attendance'];
const DOWNLOAD_TIMEOUT_MS = 60_000;
const REFUSED_TEXT = 'Only a teacher of this lesson can download its attendance, until one hour after leaving it.';
/** @type {Record<number, string>} */
const TEXTS_BY_STATUS = {
  400: 'The attendance is too long to download here. Ask your school for it.',
  401: REFUSED_TEXT,
  403: REFUSED_TEXT,
  404: 'A part of this lesson’s attendance may have been lost, so it was not downloaded. Ask your school for it.',
};

/**
 * @param {string} token
 * @param {number} lessonID
 * @returns {Promise<Blob>} Rejected if the response is truncated.
 */
async function fetchAttendance(token, lessonID) {
  const options = { headers: { Authorization: `Bearer ${token}` }, signal: AbortSignal.timeout(DOWNLOAD_TIMEOUT_MS) };
  const response = await fetch(`/lesson-attendance.csv?lesson_id=${lessonID}`, options).catch(() => null);
  const content = response?.ok && (await response.blob().catch(() => null));
  if (!content) throw new PageError(TEXTS_BY_STATUS[response?.status ?? 0] ?? 'The attendance is not available right now. Please try again.');
  return content;
}

/** Offers the download in the class controls, and on the screen that follows the meeting. */
export class AttendanceDownload {
  #session;

  /**
   * @param {MeetingSession} session
   * @param {string} token
   * @param {string} meetingID
   */
  constructor(session, token, meetingID) {
    this.#session = session;
    const downloadFile = async () => {
      const href = URL.createObjectURL(await fetchAttendance(token, session.lessonID));
      // This locale has the ISO order.
      const localTime = new Date().toLocaleString('sv', { dateStyle: 'short', timeStyle: 'short' }).replace(/\D/g, '-');
      Object.assign(document.createElement('a'), { href, download: `attendance-${meetingID}-${localTime}.csv` }).click();
      setTimeout(() => URL.revokeObjectURL(href), DOWNLOAD_TIMEOUT_MS);
    };
    for (const selector of BUTTON_SELECTORS) handleClick(selector, downloadFile);
  }

  render() {
    // The buttons stay when the roster entry has gone.
    if (this.#session.self?.role === 'teacher') for (const selector of BUTTON_SELECTORS) setVisible(selector, true);
  }
}
