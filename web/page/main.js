// The meeting page: device check, meeting, end.

/** @import { RecordingScope } from '../client/messages.js' */
/** @import { SavedState } from './reload.js' */

import { MeetingSession, SignalingError } from '../client/galemeet.js';
import { SOURCE_KINDS } from '../client/sources.js';
import { ActionTracker } from './actions.js';
import { Activities } from './activities.js';
import { AutomaticCaptions } from './automatic_captions.js';
import { ChatPanel } from './chat.js';
import { startClickGuard, trackDisplacements } from './click_guard.js';
import { Controls } from './controls.js';
import { takeToken } from './credential.js';
import { runDeviceCheck } from './device_check.js';
import { DevicePicker } from './device_picker.js';
import { LocalDevices } from './devices.js';
import { findElement, handleClick, setText, setVisible, showNotice } from './dom.js';
import { Downloads } from './downloads.js';
import { describeEnd, describeError } from './errors.js';
import { getSlotOptions } from './layout.js';
import { checkToken, decodeClaims, findLinkProblem } from './link.js';
import { defineMessages, localizePage, translate } from './localization.js';
import { TeacherControls } from './moderation.js';
import { indexNames } from './names.js';
import { Panels } from './panels.js';
import { PeoplePanel } from './people.js';
import { startPlayback } from './playback.js';
import { publishDevices } from './publishing.js';
import { RecordingView, startRecordingNotice } from './recording.js';
import { saveState, takeState } from './reload.js';
import { Sound } from './sound.js';
import { SpeakingRequest } from './speaking_request.js';
import { getScreenLimits, Stage } from './stage.js';
import { renderStatus } from './status.js';
import { TimetableView } from './timetable.js';

/** @type {Record<string, string>} By role. */
const IDENTITY_TEXTS = defineMessages({
  teacher: 'You will join as {name} (teacher).',
  student: 'You will join as {name} (student).',
  viewer: 'You will join as {name} (viewer).',
});

/** @type {() => SavedState | null} Describes the current screen for the page that follows a reload. */
let suspendPage = () => null;

/** @param {'device-check' | 'meeting' | 'ended'} visibleID */
function showScreen(visibleID) {
  for (const id of ['device-check', 'meeting', 'ended']) setVisible(`#${id}`, id === visibleID);
}

/**
 * @param {string} reason
 * @param {string} rejoinLabel Empty if another attempt cannot succeed.
 */
function showEnd(reason, rejoinLabel) {
  setText('#ended-reason', reason);
  setText('#rejoin', rejoinLabel);
  setVisible('#rejoin', rejoinLabel !== '');
  showScreen('ended');
  findElement('#ended-reason', HTMLElement).focus();
}

/**
 * @param {string} token
 * @param {LocalDevices} devices
 * @param {DevicePicker} picker
 * @param {SavedState | null} saved
 * @param {{meeting: string, role: string}} claims
 * @param {ActionTracker} actions
 * @param {RecordingScope | undefined} announcedScope That of the last notice of a recording.
 * @param {string[]} gatewayURLs
 */
async function runMeeting(token, devices, picker, saved, { meeting: meetingID, role }, actions, announcedScope, gatewayURLs) {
  const session = new MeetingSession({ gatewayURLs, token, ...getSlotOptions(getScreenLimits()), suspended: saved?.meeting?.session, lessonID: saved?.meeting?.lessonID });
  // The browser's console and the tests read the session's statistics.
  Object.assign(globalThis, { session });
  let isWaiting = false;
  session.addEventListener('change', () => (isWaiting = session.state === 'waiting' || (isWaiting && !session.self)));
  let isRenderPending = false;
  const requestRender = () => {
    if (isRenderPending) return;
    isRenderPending = true;
    // Animation frames stop in a background tab, where audio must still follow the session.
    setTimeout(render);
  };
  const teacherControls = new TeacherControls(session, actions, (member) => {
    panels.showPanel('chat');
    chatPanel.writeTo(member);
  });
  const stage = new Stage(session, devices, requestRender, saved?.lesson?.view);
  const panels = new Panels(session, requestRender, saved?.panelName);
  const chatPanel = new ChatPanel(session, saved?.lesson?.chat);
  const activities = new Activities(session, panels, teacherControls, actions, meetingID, saved?.lesson?.activities);
  const captionsCheckbox = findElement('#show-captions', HTMLInputElement);
  captionsCheckbox.checked = !saved?.areCaptionsHidden;
  let selectedLessonID = 0;
  /** @param {number} lessonID */
  const changeLesson = (lessonID) => {
    // The link would lead to the open lesson in place of a deleted one.
    if (![session.timetable.previous?.id, session.timetable.next?.id].includes(lessonID)) return showNotice(translate('That lesson is no longer scheduled.'));
    selectedLessonID = lessonID;
    session.leave();
  };
  const timetableView = new TimetableView(session, meetingID, saved?.meeting?.hasOtherLessonBeenOpen ?? false, async (lessonID, isAutomatic) => {
    // A session outlives its token, but could enter neither lesson again.
    const { error: refusal } = await checkToken(token);
    if (refusal) return showNotice(describeError(new SignalingError(refusal)));
    if (session.isLeaving || session.state === 'ended' || (isAutomatic && session.members.length !== 1)) return;
    // Only a person's action takes a source into another lesson.
    if (isAutomatic) for (const kind of SOURCE_KINDS) devices.stop(kind);
    if (!teacherControls.confirmFinalLeave(() => changeLesson(lessonID))) changeLesson(lessonID);
  });
  const recordingView = new RecordingView(session, teacherControls, devices, announcedScope);
  const peoplePanel = new PeoplePanel(session, stage, teacherControls);
  const views = [
    timetableView,
    new Sound(session),
    panels,
    new Controls(session, devices, picker, teacherControls, role, actions),
    new SpeakingRequest(session, devices),
    stage,
    peoplePanel,
    chatPanel,
    teacherControls,
    recordingView,
    activities,
    new AutomaticCaptions(session, devices),
    new Downloads(session, token, meetingID, () => activities.hasCaptions()),
  ];
  let shownLessonID = saved?.lesson?.id ?? 0;
  session.addEventListener('change', () => {
    if (session.state !== 'joined' || session.lessonID === shownLessonID) return;
    shownLessonID = session.lessonID;
    for (const view of [stage, peoplePanel, chatPanel, activities]) view.clearLesson();
  });
  session.addEventListener('change', () => session.state === 'joined' && actions.enterLesson(session.lessonID));
  const render = () => {
    // After the end, the flag stays set and nothing is rendered again.
    if (session.state === 'ended') return endMeeting();
    isRenderPending = false;
    indexNames([...session.members, ...(session.lobby.participants ?? []), ...session.bans]);
    trackDisplacements(() => {
      renderStatus(session, teacherControls.isApplying());
      for (const view of views) view.render();
    });
  };
  const getRetainedState = () => {
    // A scheduled lesson keeps its ID when it is restarted.
    const isLessonOver = session.error instanceof SignalingError && session.error.code === 'meeting_ended';
    const lesson = isLessonOver ? undefined : { id: shownLessonID, chat: chatPanel.getSavedChat(), view: stage.getSavedView(), activities: activities.getSavedState() };
    return { lesson, panelName: panels.openName, areCaptionsHidden: !captionsCheckbox.checked, gatewayURLs: session.gatewayURLs };
  };
  const suspendMeeting = () => {
    if (selectedLessonID) return { session: null, lessonID: selectedLessonID };
    if (session.isLeaving || session.state === 'ended') return undefined;
    // The session knows its lesson only from a gateway's answer.
    const lessonID = session.lessonID || session.timetable.lesson ? undefined : saved?.meeting?.lessonID;
    return { session: session.suspend(), lessonID, announcedScope: recordingView.announcedScope, hasOtherLessonBeenOpen: timetableView.hasOtherLessonBeenOpen };
  };
  const endMeeting = () => {
    const preferences = devices.getPreferences();
    suspendPage = () => ({ devices: preferences, ...getRetainedState(), meeting: suspendMeeting() });
    if (selectedLessonID) return location.reload();
    for (const kind of SOURCE_KINDS) devices.stop(kind);
    for (const dialog of document.querySelectorAll('dialog')) dialog.close();
    const { text, canRejoin } = describeEnd(session.error, isWaiting);
    showEnd(text, canRejoin ? translate('Join again') : '');
  };
  suspendPage = () => ({ devices: devices.getPreferences(), ...getRetainedState(), meeting: suspendMeeting() });
  for (const model of [session, devices, actions]) model.addEventListener('change', requestRender);
  render();
  showScreen('meeting');
  findElement('#meeting-title', HTMLElement).focus();
  publishDevices(session, devices);
  await session.join();
}

async function runPage() {
  const token = takeToken();
  // Without the signature, the claims identify the link and are no credential.
  const [, owner = ''] = token.split('.');
  await localizePage();
  if (!findElement('#unsupported', HTMLElement).hidden) return;
  startClickGuard();
  startPlayback();
  handleClick('#rejoin', () => location.reload());
  addEventListener('pagehide', () => {
    const state = suspendPage();
    if (state) saveState(owner, state);
  });
  const claims = decodeClaims(token);
  if (!claims?.meeting) return showEnd(translate('Open the complete meeting link that your school gave you. Everyone has their own.'), '');
  const saved = takeState(owner);
  const actions = new ActionTracker(owner);
  suspendPage = () => saved;
  // A running session outlives its token.
  const tokenCheck = saved?.meeting ? {} : await checkToken(token);
  const problem = findLinkProblem(tokenCheck, claims);
  if (problem) return showEnd(problem.text, problem.isFinal ? '' : translate('Try again'));
  // A browser refuses it in a private window, or without a trusted certificate.
  navigator.serviceWorker?.register('/service_worker.js').catch(() => {});
  document.title = `${claims.meeting} · galemeet`;
  setText('#join-title', claims.meeting);
  setText('#meeting-title', claims.meeting);
  setText('#join-identity', translate(IDENTITY_TEXTS[claims.role] ?? IDENTITY_TEXTS.student, { name: claims.name || claims.sub }));
  const devices = new LocalDevices();
  const picker = new DevicePicker(devices);
  const canPublish = claims.role !== 'viewer';
  if (canPublish || saved?.meeting) devices.restorePreferences(saved?.devices);
  let announcedScope = saved?.meeting?.announcedScope;
  // The link's gateway may fail during the device check, or refuse each handshake of the join.
  const gatewayURLs = [...new Set([...(saved?.gatewayURLs ?? [location.origin]), ...(tokenCheck.gateway_urls ?? [])])];
  if (!saved?.meeting) {
    suspendPage = () => ({ ...saved, devices: devices.getPreferences(), gatewayURLs });
    showScreen('device-check');
    const stopRecordingNotice = startRecordingNotice(token, tokenCheck);
    await runDeviceCheck(devices, picker, canPublish);
    announcedScope = stopRecordingNotice();
  }
  await runMeeting(token, devices, picker, saved, claims, actions, announcedScope, gatewayURLs);
}

await runPage();
