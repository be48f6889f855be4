/** @import { Member } from '../client/messages.js' */
/** @import { MeetingSession } from '../client/session.js' */
/** @import { SourceKind } from '../client/sources.js' */
/** @import { ActionTracker } from './actions.js' */
/** @import { DevicePicker } from './device_picker.js' */
/** @import { LocalDevices } from './devices.js' */
/** @import { TeacherControls } from './moderation.js' */

import { canPublish } from '../client/galemeet.js';
import { SOURCE_KINDS } from '../client/sources.js';
import { recordStateChange } from './click_guard.js';
import { openChoiceDialog } from './dialog.js';
import { findElement, handleClick, renderToggle, setText, setVisible } from './dom.js';
import { listPresenters } from './layout.js';
import { formatNumber, translate } from './localization.js';
import { getDisplayName } from './names.js';
import { phoneQuery } from './stage.js';

/** The buttons below the stage. */
export class Controls {
  #session;
  #devices;
  #role;
  #actions;
  /** @type {Member | undefined} */
  #renderedSelf;
  /** The state of the hand that the participant asked for last. */
  #isHandRequested = true;

  /**
   * @param {MeetingSession} session
   * @param {LocalDevices} devices
   * @param {DevicePicker} picker
   * @param {TeacherControls} teacherControls
   * @param {string} role That of the token, so that the buttons have their final positions before the join.
   * @param {ActionTracker} actions
   */
  constructor(session, devices, picker, teacherControls, role, actions) {
    this.#actions = actions;
    this.#role = role;
    this.#session = session;
    this.#devices = devices;
    for (const kind of SOURCE_KINDS) handleClick(`#${kind}`, () => devices.toggle(kind));
    handleClick('#stop-sharing', () => devices.stop('screen'));
    const deviceDialog = findElement('#device-dialog', HTMLDialogElement);
    deviceDialog.addEventListener('close', () => picker.hide());
    handleClick('#devices', () => {
      picker.showBefore(findElement('#device-dialog-close', HTMLElement));
      deviceDialog.showModal();
    });
    handleClick('#hand', () => this.#toggleHand());
    session.addEventListener('unpublished', (event) => {
      const { detail: kind } = /** @type {CustomEvent<SourceKind>} */ (event);
      if (this.#renderedSelf?.[kind] && session.self && canPublish(session.self, kind, session.settings)) recordStateChange(findElement(`#${kind}`, Element));
    });
    handleClick('#leave', () => {
      if (teacherControls.confirmFinalLeave(() => session.leave())) return;
      // A finger easily hits the button next to the intended one.
      if (!phoneQuery.matches && !matchMedia('(pointer: coarse)').matches) return session.leave();
      const choice = { value: 'leave', label: translate('Leave'), isDestructive: role !== 'teacher', onSelect: () => session.leave() };
      openChoiceDialog(translate('Leave the meeting?'), role === 'teacher' ? [choice, teacherControls.createChoice('end')] : [choice]);
    });
    for (const selector of ['#mute-all', '#end-meeting']) setVisible(selector, role === 'teacher');
    setVisible('#hand', role !== 'teacher');
    // A narrow window shows only the icons.
    for (const label of document.querySelectorAll('.control span')) label.parentElement?.setAttribute('title', label.textContent ?? '');
  }

  render() {
    const { self, settings, members, lobby } = this.#session;
    for (const kind of SOURCE_KINDS) {
      const isOn = this.#devices.isRequested(kind);
      const isPermitted = self ? canPublish(self, kind, settings) : this.#role !== 'viewer' && kind !== 'screen';
      const isSupported = kind !== 'screen' || 'getDisplayMedia' in navigator.mediaDevices;
      setVisible(`#${kind}`, isSupported && (isOn || isPermitted || this.#role !== 'viewer'));
      renderToggle(`#${kind}`, isOn, this.#devices.isStarting(kind));
      findElement(`#${kind}`, HTMLButtonElement).disabled = !isOn && !isPermitted;
    }
    setVisible('#sharing', this.#devices.tracks.screen !== null && Boolean(self?.screen));
    const [presenter = self] = self?.screen ? listPresenters(this.#session.roomMembers) : [];
    setText('#sharing span', presenter && presenter !== self ? translate('Your screen is a thumbnail while {name} shares one.', { name: getDisplayName(presenter) }) : translate('You are sharing your screen.'));
    setVisible('#devices', self !== undefined && (self.role !== 'viewer' || self.permission === 'speak'));
    setText('#hand span', self?.room ? translate('Ask for help') : translate('Raise hand'));
    renderToggle('#hand', this.#isHandShown(), this.#actions.isPending('hand'));
    if (this.#renderedSelf?.hand_order && !self?.hand_order && this.#isHandRequested) recordStateChange(findElement('#hand', Element));
    this.#renderedSelf = self;
    const requestCount = self?.role === 'teacher' ? lobby.count + members.filter((member) => member.hand_order).length : 0;
    setText('#people .badge', requestCount > 0 ? formatNumber(requestCount) : '');
  }

  #isHandShown() {
    return this.#actions.isPending('hand') ? this.#isHandRequested : Boolean(this.#session.self?.hand_order);
  }

  #toggleHand() {
    const isRaised = (this.#isHandRequested = !this.#isHandShown());
    return this.#actions.runAction({ key: 'hand', label: isRaised ? translate('Raise hand') : translate('Lower hand') }, () => this.#session.setHand(isRaised));
  }
}
