// The notice of a recording, and the teacher's controls for it.

/** @import { RecordingScope } from '../client/messages.js' */
/** @import { MeetingSession } from '../client/session.js' */
/** @import { TokenCheck } from './link.js' */
/** @import { TeacherControls } from './moderation.js' */

import { openChoiceDialog } from './dialog.js';
import { findElement, handleClick, setText, setVisible } from './dom.js';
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
 * Keeps the notice of the device check current.
 * @param {string} token
 * @param {TokenCheck} firstCheck
 * @returns {() => void} Stops the updates.
 */
export function startRecordingNotice(token, firstCheck) {
  /** @param {TokenCheck} check */
  const renderNotice = ({ can_record: canRecord, record: scope }) => {
    if (canRecord) setText('#recording-notice', scope ? translate(SCOPE_TEXTS[scope].notice) : '');
  };
  renderNotice(firstCheck);
  const timer = firstCheck.can_record ? setInterval(() => checkToken(token).then(renderNotice), NOTICE_REFRESH_INTERVAL_MS) : undefined;
  return () => clearInterval(timer);
}

/** @param {MeetingSession} session */
function describeRecording({ state, timetable, settings: { recording }, canRecord }) {
  if (state === 'waiting') return timetable.lesson?.record ? translate(SCOPE_TEXTS[timetable.lesson.record].notice) : '';
  if (!recording || !canRecord) return '';
  return {
    running: translate(SCOPE_TEXTS[recording.scope].running),
    paused: translate('The recording is paused.'),
    waiting: translate('Not recording now. The recording starts as soon as a recorder is available.'),
  }[recording.status];
}

/** Shows everybody the state of the recording. */
export class RecordingView {
  #session;

  /**
   * @param {MeetingSession} session
   * @param {TeacherControls} teacherControls
   */
  constructor(session, teacherControls) {
    this.#session = session;
    const choices = /** @type {RecordingScope[]} */ (Object.keys(SCOPE_TEXTS)).map((scope) => ({
      value: scope,
      label: translate(SCOPE_TEXTS[scope].choice),
      isDestructive: false,
      onSelect: () => teacherControls.moderate('start_recording', { scope }),
    }));
    handleClick('#start-recording', () => openChoiceDialog(translate('Record this lesson'), choices));
    handleClick('#resume-recording', () => teacherControls.moderate('start_recording'));
    handleClick('#pause-recording', () => teacherControls.moderate('pause_recording'));
    handleClick('#stop-recording', () => teacherControls.moderate('stop_recording'));
  }

  render() {
    const { self, settings, canRecord } = this.#session;
    const text = describeRecording(this.#session);
    const status = settings.recording?.status ?? '';
    const canControl = canRecord && self?.role === 'teacher';
    setVisible('#recording', text !== '');
    setText('#recording span', text);
    findElement('#recording', HTMLElement).dataset.status = status;
    setVisible('#start-recording', canControl && status === '');
    setVisible('#resume-recording', canControl && status === 'paused');
    setVisible('#pause-recording', canControl && status !== 'paused');
    setVisible('#stop-recording', canControl);
  }
}
