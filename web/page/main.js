// The meeting page: device check, meeting, end.

import { MeetingSession } from '../client/galemeet.js';
import { SOURCE_KINDS } from '../client/sources.js';
import { ChatPanel } from './chat.js';
import { Controls } from './controls.js';
import { runDeviceCheck } from './device_check.js';
import { LocalDevices } from './devices.js';
import { attachTrack, findElement, handleClick, runAction, setText, setVisible } from './dom.js';
import { getSlotLayers } from './layout.js';
import { TeacherControls } from './moderation.js';
import { PeoplePanel } from './people.js';
import { getScreenLimits, Stage } from './stage.js';
import { describeEnd, renderStatus } from './status.js';

/** @typedef {{sub: string, meeting: string, role: string, name?: string}} TokenClaims */

/** @param {'device-check' | 'meeting' | 'ended'} visibleID */
function showScreen(visibleID) {
  for (const id of ['device-check', 'meeting', 'ended']) setVisible(`#${id}`, id === visibleID);
}

/**
 * @param {string} reason
 * @param {boolean} canRejoin
 */
function showEnd(reason, canRejoin) {
  setText('#ended-reason', reason);
  setVisible('#rejoin', canRejoin);
  showScreen('ended');
  findElement('#ended-reason', HTMLElement).focus();
}

/**
 * The claims are only displayed. The gateway verifies them.
 * @param {string} token
 * @returns {TokenClaims | null}
 */
function decodeClaims(token) {
  try {
    const payload = atob(token.split('.')[1].replaceAll('-', '+').replaceAll('_', '/'));
    return JSON.parse(new TextDecoder().decode(Uint8Array.from(payload, (character) => character.charCodeAt(0))));
  } catch {
    return null;
  }
}

/**
 * @param {string} token
 * @param {LocalDevices} devices
 */
async function runMeeting(token, devices) {
  const session = new MeetingSession({ gatewayURLs: [location.origin], token, slotLayers: getSlotLayers(getScreenLimits()) });
  // The browser's console and the tests read the session's statistics.
  Object.assign(globalThis, { session });
  let isRenderPending = false;
  const requestRender = () => {
    if (isRenderPending) return;
    isRenderPending = true;
    // Animation frames stop in a background tab, where audio must still follow the session.
    setTimeout(render);
  };
  const teacherControls = new TeacherControls(session);
  const views = [
    new Stage(session, devices),
    new PeoplePanel(session, (memberID) => teacherControls.openMemberActions(memberID)),
    new ChatPanel(session),
    new Controls(session, devices, requestRender),
    teacherControls,
  ];
  const render = () => {
    isRenderPending = false;
    if (session.state === 'ended') {
      for (const kind of SOURCE_KINDS) devices.stop(kind);
      for (const dialog of document.querySelectorAll('dialog')) dialog.close();
      showEnd(describeEnd(session.error), true);
      return;
    }
    const audioTracks = session.audioStream.getTracks();
    document.querySelectorAll('audio').forEach((element, index) => attachTrack(element, audioTracks[index] ?? null));
    renderStatus(session);
    for (const view of views) view.render();
  };
  session.addEventListener('change', requestRender);
  devices.addEventListener('change', requestRender);
  addEventListener('pagehide', () => session.leave());
  showScreen('meeting');
  findElement('#meeting-title', HTMLElement).focus();
  // Join may be pressed before the browser's permission prompt is answered.
  for (const [kind, pendingTrack] of devices.pendingStarts) runAction(async () => session.publish(kind, await pendingTrack));
  await Promise.all(SOURCE_KINDS.map((kind) => session.publish(kind, devices.tracks[kind])));
  await session.join();
}

async function runPage() {
  handleClick('#rejoin', () => location.reload());
  addEventListener('hashchange', () => location.reload());
  const token = new URLSearchParams(location.hash.slice(1)).get('token') ?? '';
  const claims = decodeClaims(token);
  if (!claims?.meeting) {
    showEnd('Open the complete meeting link that your school gave you.', false);
    return;
  }
  document.title = `${claims.meeting} · galemeet`;
  setText('#join-title', claims.meeting);
  setText('#meeting-title', claims.meeting);
  setText('#join-identity', `You will join as ${claims.name || claims.sub} (${claims.role}).`);
  showScreen('device-check');
  const devices = new LocalDevices();
  await runDeviceCheck(devices, claims.role !== 'viewer');
  await runMeeting(token, devices);
}

await runPage();
