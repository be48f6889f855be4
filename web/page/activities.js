/** @import { MeetingSession } from '../client/session.js' */
/** @import { ActionTracker } from './actions.js' */
/** @import { TeacherControls } from './moderation.js' */
/** @import { Panels } from './panels.js' */

import { CaptionForm } from './caption_form.js';
import { CaptionView } from './captions.js';
import { findElement, setVisible } from './dom.js';
import { PollView } from './poll.js';
import { PollForm } from './poll_form.js';
import { RoomBanner } from './room_banner.js';
import { RoomForm } from './room_form.js';
import { RoomList } from './room_list.js';

/**
 * @typedef {object} SavedActivities
 * @property {(string | boolean)[]} fieldValues In the order of FIELD_SELECTOR.
 * @property {import('./captions.js').TranscriptEntry[]} transcript
 * @property {import('./caption_form.js').SavedCaptionDraft} captionDraft
 */

/** The fields of the next poll and of the next rooms, and the sections. */
const FIELD_SELECTOR = '#poll-form :is(input, textarea), #room-count, #room-minutes, #room-mode, #activities-panel details';

/** @returns {{field: any, property: string}[]} */
function listFields() {
  return [...document.querySelectorAll(FIELD_SELECTOR)].map((field) => ({ field, property: field.matches('details') ? 'open' : field.matches('[type="checkbox"]') ? 'checked' : 'value' }));
}

const readFields = () => listFields().map(({ field, property }) => field[property]);

/** @param {(string | boolean)[]} values */
const writeFields = (values) => listFields().forEach(({ field, property }, index) => (field[property] = values[index]));

/** The panel with the breakout rooms, the poll and the captions, and their banners. */
export class Activities {
  #views;
  #captionView;
  #captionForm;
  #defaultFieldValues;
  #session;

  /**
   * @param {MeetingSession} session
   * @param {Panels} panels
   * @param {TeacherControls} teacherControls
   * @param {ActionTracker} actions
   * @param {string} meetingID
   * @param {SavedActivities} [saved] The result of getSavedState before a reload.
   */
  constructor(session, panels, teacherControls, actions, meetingID, saved) {
    this.#session = session;
    const showSection = (/** @type {string} */ selector) => {
      findElement(selector, HTMLDetailsElement).open = true;
      panels.showPanel('activities');
    };
    this.#captionView = new CaptionView(session, saved?.transcript);
    this.#captionForm = new CaptionForm(session, actions, saved?.captionDraft);
    this.#views = [
      new RoomBanner(session, () => showSection('#rooms-section')),
      new RoomList(session, teacherControls, actions),
      new RoomForm(session, teacherControls, meetingID),
      new PollView(session, teacherControls, actions, () => showSection('#poll-section')),
      new PollForm(session, teacherControls),
      this.#captionView,
      this.#captionForm,
    ];
    this.#defaultFieldValues = readFields();
    if (saved) writeFields(saved.fieldValues);
  }

  /** @returns {SavedActivities} */
  getSavedState() {
    return { fieldValues: readFields(), transcript: this.#captionView.entries, captionDraft: this.#captionForm.getSavedDraft() };
  }

  clearLesson() {
    writeFields(this.#defaultFieldValues);
    this.#captionView.clearLesson();
    this.#captionForm.clearLesson();
  }

  hasCaptions() {
    return this.#captionView.entries.length > 0;
  }

  render() {
    const { self, rooms, poll } = this.#session;
    setVisible('#no-activity', self?.role !== 'teacher' && !rooms && !poll);
    for (const view of this.#views) view.render();
  }
}
