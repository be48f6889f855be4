// The notice of a recording, and the teacher's controls for it.

/** @import { RecordingScope } from '../client/messages.js' */
/** @import { MeetingSession } from '../client/session.js' */
/** @import { LocalDevices } from './devices.js' */
/** @import { TokenCheck } from './link.js' */
/** @import { TeacherControls } from './moderation.js' */

import { SOURCE_KINDS } from '../client/sources.js';
import { openChoiceDialog } from './dialog.js';
import { findElement, handleClick, setText, setVisible, showNotice } from './dom.js';
import { checkToken } from './link.js';
import { defineMessages, translate } from './localization.js';

const NOTICE_REFRESH_INTERVAL_MS = 10_000;
const SCOPE_TEXTS = defineMessages({
  teachers: {
    notice: 'This lesson is recorded: only the teachers’ voices, cameras and screens.',
    running: 'Recording only the teachers’ voices, cameras and screens.',
    choice: 'Record only the teachers’ voices, cameras and screens',
  },
  everyone: {
    notice: 'This lesson is recorded: everyone’s voice, camera and screen.',
    running: 'Recording everyone’s voice, camera and screen.',
    choice: 'Record everyone’s voice, camera and screen',
  },
});

/**
 * @param {RecordingScope | undefined} scope
 * @param {string} role
 */
const includesRole = (scope, role) => scope === 'everyone' || (scope === 'teachers' && role === 'teacher');

/** @param {TokenCheck} announcement Also a lesson of the timetable. */
const getAnnouncedScope = ({ record: scope, record_paused: isPaused }) => (isPaused ? undefined : scope);

/** @param {TokenCheck} announcement */
function describeAnnouncement({ record: scope, record_paused: isPaused, record_unknown: isUnknown }) {
  if (isUnknown) return translate('This lesson may be recorded: everyone’s voice, camera and screen.');
  if (isPaused) return translate('The recording is paused.');
  return scope ? translate(SCOPE_TEXTS[scope].notice) : '';
}

/**
 * Keeps the notice of the device check current.
 * @param {string} token
 * @param {TokenCheck} firstCheck
 * @returns {() => RecordingScope | undefined} Stops the updates, and returns the scope that the notice shows.
 */
export function startRecordingNotice(token, firstCheck) {
  let shownCheck = firstCheck;
  /** @param {TokenCheck} check */
  const renderNotice = (check) => setText('#recording-notice', describeAnnouncement((shownCheck = check)));
  renderNotice(firstCheck);
  const timer = firstCheck.can_record || firstCheck.record_unknown ? setInterval(() => checkToken(token).then(renderNotice), NOTICE_REFRESH_INTERVAL_MS) : undefined;
  return () => {
    clearInterval(timer);
    return getAnnouncedScope(shownCheck);
  };
}

/**
 * Omits a recording that waits for a recorder which the owner gateway cannot request.
 * @param {MeetingSession} session
 */
const findRecording = ({ settings: { recording }, canRecord }) => (canRecord || recording?.status !== 'waiting' ? recording : undefined);

/** @param {MeetingSession} session */
function describeRecording(session) {
  if (session.state === 'waiting') return describeAnnouncement(session.timetable.lesson ?? {});
  const recording = findRecording(session);
  if (!recording) return '';
  return {
    running: session.room === 0 ? translate(SCOPE_TEXTS[recording.scope].running) : translate('Breakout rooms are not recorded. The recording continues in the main room.'),
    paused: translate('The recording is paused.'),
    waiting: translate('Not recording now. The recording starts as soon as a recorder is available.'),
  }[recording.status];
}

/** Shows everybody the state of the recording. */
export class RecordingView {
  /** @type {RecordingScope | undefined} What the participant was last told is recorded. */
  announcedScope;
  /** Identifies the last session in the roster. */
  #memberKey = '';
  #session;
  #devices;

  /**
   * @param {MeetingSession} session
   * @param {TeacherControls} teacherControls
   * @param {LocalDevices} devices
   * @param {RecordingScope | undefined} announcedScope
   */
  constructor(session, teacherControls, devices, announcedScope) {
    this.#session = session;
    this.#devices = devices;
    this.announcedScope = announcedScope;
    // Unlike render, this runs before a new session can send media.
    session.addEventListener('change', () => this.#checkAnnouncement());
    const choices = /** @type {RecordingScope[]} */ (Object.keys(SCOPE_TEXTS)).map((scope) => ({
      value: scope,
      label: translate(SCOPE_TEXTS[scope].choice),
      isDestructive: false,
      onSelect: () => teacherControls.moderate('start_recording', { scope }),
    }));
    handleClick('#start-recording', () => openChoiceDialog(translate('Record this lesson'), choices));
    handleClick('#resume-recording', () => teacherControls.moderate('start_recording', { label: translate('Resume recording') }));
    handleClick('#pause-recording', () => teacherControls.moderate('pause_recording'));
    handleClick('#stop-recording', () => teacherControls.moderate('stop_recording'));
  }

  /** Stops the devices of a participant who enters a recording without its notice, as after a change of the lesson. */
  #checkAnnouncement() {
    const { self, state, timetable, lessonID } = this.#session;
    if (state === 'waiting') this.announcedScope = getAnnouncedScope(timetable.lesson ?? {});
    if (state !== 'joined' || !self) return;
    const recording = findRecording(this.#session);
    const scope = getAnnouncedScope({ record: recording?.scope, record_paused: recording?.status === 'paused' });
    const memberKey = `${lessonID} ${self.index}`;
    const isUnannounced = memberKey !== this.#memberKey && includesRole(scope, self.role) && !includesRole(this.announcedScope, self.role);
    [this.announcedScope, this.#memberKey] = [scope, memberKey];
    if (!isUnannounced || !SOURCE_KINDS.some((kind) => this.#devices.isRequested(kind))) return;
    for (const kind of SOURCE_KINDS) this.#devices.stop(kind);
    showNotice(translate('This lesson is recorded, so your microphone and camera were turned off. You can turn them on again.'));
  }

  render() {
    const { self, canRecord } = this.#session;
    const text = describeRecording(this.#session);
    const status = findRecording(this.#session)?.status ?? '';
    const isTeacher = self?.role === 'teacher';
    setVisible('#recording', text !== '');
    setText('#recording span', text);
    findElement('#recording', HTMLElement).dataset.status = status;
    setVisible('#start-recording', isTeacher && canRecord && status === '');
    setVisible('#resume-recording', isTeacher && canRecord && status === 'paused');
    setVisible('#pause-recording', isTeacher && status !== 'paused');
    setVisible('#stop-recording', isTeacher);
  }
}
