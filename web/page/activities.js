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

/** The panel with the breakout rooms, the poll and the captions, and their banners. */
export class Activities {
  #views;
  #session;

  /**
   * @param {MeetingSession} session
   * @param {Panels} panels
   * @param {TeacherControls} teacherControls
   * @param {ActionTracker} actions
   * @param {string} meetingID
   */
  constructor(session, panels, teacherControls, actions, meetingID) {
    this.#session = session;
    const showSection = (/** @type {string} */ selector) => {
      findElement(selector, HTMLDetailsElement).open = true;
      panels.showPanel('activities');
    };
    this.#views = [
      new RoomBanner(session, () => showSection('#rooms-section')),
      new RoomList(session, teacherControls, actions),
      new RoomForm(session, teacherControls, meetingID),
      new PollView(session, teacherControls, actions, () => showSection('#poll-section')),
      new PollForm(session, teacherControls),
      new CaptionView(session),
      new CaptionForm(session, actions),
    ];
  }

  render() {
    const { self, rooms, poll } = this.#session;
    setVisible('#no-activity', self?.role !== 'teacher' && !rooms && !poll);
    for (const view of this.#views) view.render();
  }
}
