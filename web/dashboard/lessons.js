import { findElement, setText, setVisible } from '../page/dom.js';
import { formatClockTime, formatCount, formatQuantity, formatSeconds } from './format.js';
import { renderMetrics, renderSessionRows } from './timeline.js';
import { renderRows } from './widgets.js';

/** @import { API, APIError, AttendedLesson, LessonQuality } from './api.js' */

const MAX_LESSON_COUNT = 200;

/** Finds a past or running lesson, and shows its diagnosis and timeline. */
export class LessonView {
  #api;
  #form = findElement('#lesson-search', HTMLFormElement);
  #selection = findElement('#lesson-selection', HTMLSelectElement);
  /** @type {AttendedLesson[]} */
  #lessons = [];
  #participantID = '';
  /** Identifies the latest request, so that a slow response cannot replace a newer one. */
  #requestNumber = 0;

  /** @param {API} api */
  constructor(api) {
    this.#api = api;
    // This locale has the ISO order.
    findElement('#lesson-date', HTMLInputElement).value = new Date().toLocaleDateString('sv');
    this.#form.addEventListener('submit', (event) => {
      event.preventDefault();
      this.#findLessons();
    });
    this.#selection.addEventListener('change', () => this.#showSelectedLesson());
  }

  /**
   * @template T
   * @param {Promise<T | APIError>} request
   * @returns {Promise<T | null>} Null after a failure or a newer request.
   */
  async #awaitResponse(request) {
    const requestNumber = ++this.#requestNumber;
    setText('#lesson-message', 'Loading…');
    setVisible('#lesson-report', false);
    const result = await request;
    if (requestNumber !== this.#requestNumber) return null;
    if (!(result instanceof Error)) return result;
    setText('#lesson-message', `Not shown: ${result.message}.`);
    return null;
  }

  async #findLessons() {
    const [prefix, date, participantID] = ['#lesson-meeting', '#lesson-date', '#lesson-participant'].map((selector) => findElement(selector, HTMLInputElement).value.trim());
    setVisible('#lesson-choice', false);
    const page = await this.#awaitResponse(this.#api.listLessons({
      meeting_prefix: prefix, participant_id: participantID, from: date, to: date, time_zone: Intl.DateTimeFormat().resolvedOptions().timeZone, limit: String(MAX_LESSON_COUNT),
    }));
    if (!page) return;
    if (page.lessons.length === 0) return setText('#lesson-message', prefix ? 'No lesson matches. A part of a meeting ID must end before a separator, as north does in north.math.' : 'No lesson matches.');
    [this.#lessons, this.#participantID] = [page.lessons, participantID];
    this.#selection.replaceChildren(...page.lessons.map((lesson) => new Option(describeLesson(lesson))));
    setText('#lesson-choice span', page.next_page_token ? `The first ${MAX_LESSON_COUNT} lessons; a longer meeting ID finds the others` : formatQuantity(page.lessons.length, 'lesson'));
    setVisible('#lesson-choice', true);
    await this.#showSelectedLesson();
  }

  async #showSelectedLesson() {
    const report = await this.#awaitResponse(this.#api.getQuality(this.#lessons[this.#selection.selectedIndex], this.#participantID));
    if (report) renderReport(report);
  }
}

/** @param {AttendedLesson} lesson */
function describeLesson({ meeting_id: meetingID, started_at: startedAt, ended_at: endedAt, participant_count: participantCount }) {
  return `${formatClockTime(Date.parse(startedAt))} to ${endedAt ? formatClockTime(Date.parse(endedAt)) : 'now'}, ${meetingID}, ${formatQuantity(participantCount, 'participant')}`;
}

/** @param {LessonQuality} report */
function renderReport(report) {
  const { causes, sessions } = report;
  const noCauseText = sessions.length > 0 ? 'No impairment was reported.' : 'No quality summary is stored. The first arrives about 30 s after a join.';
  setText('#lesson-message', causes.length > 0 ? `Most likely cause: ${causes[0].description}` : noCauseText);
  setVisible('#lesson-report', causes.length + sessions.length > 0);
  setVisible('#causes-section', causes.length > 0);
  /** @type {(title: string, shownCount: number, totalCount: number) => string} */
  const formatTitle = (title, shownCount, totalCount) => (shownCount < totalCount ? `${title} (the worst ${shownCount} of ${formatCount(totalCount)})` : title);
  setText('#causes-title', formatTitle('Likely causes', causes.length, report.cause_count));
  setText('#sessions-title', formatTitle('Sessions', sessions.length, report.session_count));
  renderRows('#causes', causes.map((cause) => [
    cause.description, [...new Set([cause.start_unix_ms, cause.end_unix_ms].map(formatClockTime))].join(' to '), formatCount(cause.affected_count), formatSeconds(cause.freeze_ms),
  ]));
  const range = { startMs: Date.parse(report.started_at), endMs: report.ended_at ? Date.parse(report.ended_at) : Date.now() };
  renderSessionRows(sessions, range, (session) => renderMetrics(session, range));
}
