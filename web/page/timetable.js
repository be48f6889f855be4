/** @import { Lesson, Timetable } from '../client/messages.js' */
/** @import { MeetingSession } from '../client/session.js' */

import { handleClick, setText, setVisible } from './dom.js';
import { formatTime, translate } from './localization.js';

/** Another lesson is offered for this long before its start, or after its end. */
const OFFER_DURATION_MS = 15 * 60_000;
/** A lesson without an end is assumed to last this long. */
const ASSUMED_DURATION_MS = 2 * 60 * 60_000;
const REFRESH_INTERVAL_MS = 10_000;

/**
 * Selects the lesson to which the page offers to change.
 * @param {Timetable} timetable
 * @param {{isTeacher: boolean, isWaiting: boolean}} participant
 * @param {number} unixMs
 * @returns {{previous?: Lesson, next?: Lesson}}
 */
export function selectOffers({ lesson, previous, next, next_is_open: isNextOpen, previous_is_open: isPreviousOpen }, { isTeacher, isWaiting }, unixMs) {
  const isNextImminent = unixMs >= (next?.start_unix_ms ?? Infinity) - OFFER_DURATION_MS;
  const previousEndUnixMs = previous?.end_unix_ms ?? (previous?.start_unix_ms ?? 0) + ASSUMED_DURATION_MS;
  const mayPreviousRun = !isNextOpen && unixMs < Math.min(lesson?.start_unix_ms ?? 0, previousEndUnixMs) + OFFER_DURATION_MS;
  return {
    previous: isPreviousOpen || (mayPreviousRun && (isTeacher || isWaiting)) ? previous : undefined,
    next: isNextOpen || (isTeacher && isNextImminent) ? next : undefined,
  };
}

/**
 * Reports whether the own lesson was open in before, and another has been scheduled ahead of it and is open in after.
 * Postponing the own lesson or extending the previous one does not count.
 * @param {Timetable} before
 * @param {Timetable} after
 */
export function isNearerLessonAdded(before, after) {
  const isSameLesson = before.lesson?.id === after.lesson?.id && before.lesson?.start_unix_ms === after.lesson?.start_unix_ms;
  return isSameLesson && !before.previous_is_open && !before.next_is_open && after.previous_is_open === true && after.previous?.id !== before.previous?.id;
}

/** Shows the lesson's title, offers the adjacent lessons, and moves a teacher who is alone to a nearer one that is added. */
export class TimetableView {
  #session;
  #meetingID;
  #changeLesson;
  #renderedTimetable;
  /** A repeated import removes and adds the other lessons, which briefly opens the own one. */
  hasOtherLessonBeenOpen;

  /**
   * @param {MeetingSession} session
   * @param {string} meetingID The title of a lesson that has none.
   * @param {boolean} hasOtherLessonBeenOpen The value from before a reload.
   * @param {(lessonID: number, isAutomatic?: boolean) => void} changeLesson
   */
  constructor(session, meetingID, hasOtherLessonBeenOpen, changeLesson) {
    this.hasOtherLessonBeenOpen = hasOtherLessonBeenOpen;
    this.#session = session;
    this.#meetingID = meetingID;
    this.#changeLesson = changeLesson;
    this.#renderedTimetable = session.timetable;
    handleClick('#previous-lesson button', () => changeLesson(this.#renderedTimetable.previous?.id ?? 0));
    handleClick('#next-lesson button', () => changeLesson(this.#renderedTimetable.next?.id ?? 0));
    setInterval(() => this.render(), REFRESH_INTERVAL_MS);
  }

  render() {
    const { timetable, self, state, members } = this.#session;
    const isSuperseded = !this.hasOtherLessonBeenOpen && isNearerLessonAdded(this.#renderedTimetable, timetable);
    this.hasOtherLessonBeenOpen ||= Boolean(timetable.previous_is_open || timetable.next_is_open);
    this.#renderedTimetable = timetable;
    if (isSuperseded && self?.role === 'teacher' && members.length === 1) this.#changeLesson(timetable.previous?.id ?? 0, true);
    const title = timetable.lesson?.title || this.#meetingID;
    document.title = `${title} · galemeet`;
    setText('#meeting-title', title);
    const offers = selectOffers(timetable, { isTeacher: self?.role === 'teacher', isWaiting: state === 'waiting' }, Date.now());
    setText('#previous-lesson-label', timetable.previous_is_open ? translate('New participants now join the previous lesson:') : translate('Previous lesson:'));
    for (const [name, lesson] of Object.entries(offers)) {
      setVisible(`#${name}-lesson`, lesson !== undefined);
      if (!lesson) continue;
      setText(`#${name}-lesson bdi`, lesson.title ?? '');
      setText(`#${name}-lesson time`, formatTime(lesson.start_unix_ms ?? 0, { weekday: 'short', hour: 'numeric', minute: '2-digit' }));
    }
  }
}
