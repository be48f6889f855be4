/** @import { Member } from '../client/messages.js' */
/** @import { MeetingSession } from '../client/session.js' */
/** @import { SourceKind } from '../client/sources.js' */
/** @import { ActionTracker } from './actions.js' */
/** @import { DevicePicker } from './device_picker.js' */
/** @import { LocalDevices } from './devices.js' */

import { canPublish } from '../client/galemeet.js';
import { SOURCE_KINDS } from '../client/sources.js';
import { recordStateChange } from './click_guard.js';
import { findElement, handleClick, renderToggle, setPressed, setText, setVisible } from './dom.js';

const PANEL_NAMES = ['people', 'chat'];

/** The buttons below the stage. */
export class Controls {
  #session;
  #devices;
  #requestRender;
  #role;
  #actions;
  #openPanelName = '';
  /** @type {Member | undefined} */
  #renderedSelf;
  /** The state of the hand that the participant asked for last. */
  #isHandRequested = true;

  /**
   * @param {MeetingSession} session
   * @param {LocalDevices} devices
   * @param {DevicePicker} picker
   * @param {() => void} requestRender
   * @param {string} role That of the token, so that the buttons have their final positions before the join.
   * @param {ActionTracker} actions
   */
  constructor(session, devices, picker, requestRender, role, actions) {
    this.#actions = actions;
    this.#role = role;
    this.#session = session;
    this.#devices = devices;
    this.#requestRender = requestRender;
    for (const kind of SOURCE_KINDS) handleClick(`#${kind}`, () => devices.toggle(kind));
    handleClick('#stop-sharing', () => devices.stop('screen'));
    const deviceDialog = findElement('#device-dialog', HTMLDialogElement);
    deviceDialog.addEventListener('close', () => picker.hide());
    handleClick('#devices', () => {
      picker.showBefore(findElement('#device-dialog-close', HTMLElement));
      deviceDialog.showModal();
    });
    for (const name of PANEL_NAMES) handleClick(`#${name}`, () => this.#showPanel(this.#openPanelName === name ? '' : name));
    handleClick('#hand', () => this.#toggleHand());
    session.addEventListener('unpublished', (event) => {
      const { detail: kind } = /** @type {CustomEvent<SourceKind>} */ (event);
      if (this.#renderedSelf?.[kind] && session.self && canPublish(session.self, kind, session.settings)) recordStateChange(findElement(`#${kind}`, Element));
    });
    handleClick('#leave', () => session.leave());
    document.addEventListener('keydown', (event) => {
      if (event.key === 'Escape' && !document.querySelector('dialog[open]')) this.#showPanel('');
    });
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
    setVisible('#devices', self !== undefined && (self.role !== 'viewer' || self.permission === 'speak'));
    setVisible('#hand', this.#role !== 'teacher');
    renderToggle('#hand', this.#isHandShown(), this.#actions.isPending('hand'));
    if (this.#renderedSelf?.hand_order && !self?.hand_order && this.#isHandRequested) recordStateChange(findElement('#hand', Element));
    this.#renderedSelf = self;
    const requestCount = self?.role === 'teacher' ? lobby.count + members.filter((member) => member.hand_order).length : 0;
    setText('#people .badge', requestCount > 0 ? String(requestCount) : '');
  }

  #isHandShown() {
    return this.#actions.isPending('hand') ? this.#isHandRequested : Boolean(this.#session.self?.hand_order);
  }

  #toggleHand() {
    const isRaised = (this.#isHandRequested = !this.#isHandShown());
    return this.#actions.runAction({ key: 'hand', label: isRaised ? 'Raise hand' : 'Lower hand' }, () => this.#session.setHand(isRaised));
  }

  /** @param {string} panelName Empty to close the open panel. */
  #showPanel(panelName) {
    for (const name of PANEL_NAMES) {
      setVisible(`#${name}-panel`, name === panelName);
      setPressed(`#${name}`, name === panelName);
    }
    if (panelName) findElement(`#${panelName}-title`, HTMLElement).focus();
    else if (this.#openPanelName) findElement(`#${this.#openPanelName}`, HTMLElement).focus();
    this.#openPanelName = panelName;
    this.#requestRender();
  }
}
