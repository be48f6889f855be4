/** @import { MeetingSession } from '../client/session.js' */
/** @import { DevicePicker } from './device_picker.js' */
/** @import { LocalDevices } from './devices.js' */

import { canPublish } from '../client/galemeet.js';
import { SOURCE_KINDS } from '../client/sources.js';
import { findElement, handleClick, renderDeviceButton, setPressed, setText, setVisible } from './dom.js';

const PANEL_NAMES = ['people', 'chat'];

/** The buttons below the stage. */
export class Controls {
  #session;
  #devices;
  #requestRender;
  #hasPublishingRole;
  #openPanelName = '';

  /**
   * @param {MeetingSession} session
   * @param {LocalDevices} devices
   * @param {DevicePicker} picker
   * @param {() => void} requestRender
   * @param {boolean} hasPublishingRole Decides on the device buttons until the participant is a member.
   */
  constructor(session, devices, picker, requestRender, hasPublishingRole) {
    this.#hasPublishingRole = hasPublishingRole;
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
    handleClick('#hand', () => session.setHand(!session.self?.hand_order));
    handleClick('#leave', () => session.leave());
    document.addEventListener('keydown', (event) => {
      if (event.key === 'Escape' && !document.querySelector('dialog[open]')) this.#showPanel('');
    });
  }

  render() {
    const { self, settings, members, lobby } = this.#session;
    for (const kind of SOURCE_KINDS) {
      const isOn = this.#devices.tracks[kind] !== null;
      const isPermitted = self ? canPublish(self, kind, settings) : this.#hasPublishingRole && kind !== 'screen';
      const isSupported = kind !== 'screen' || 'getDisplayMedia' in navigator.mediaDevices;
      setVisible(`#${kind}`, isSupported && (isOn || isPermitted || self?.role === 'student'));
      renderDeviceButton(`#${kind}`, isOn, this.#devices.isStarting(kind));
      findElement(`#${kind}`, HTMLButtonElement).disabled = !isOn && !isPermitted;
    }
    setVisible('#sharing', this.#devices.tracks.screen !== null && Boolean(self?.screen));
    setVisible('#devices', self !== undefined && (self.role !== 'viewer' || self.permission === 'speak'));
    setVisible('#hand', self !== undefined && self.role !== 'teacher');
    setPressed('#hand', Boolean(self?.hand_order));
    for (const name of ['gallery', ...PANEL_NAMES]) setVisible(`#${name}`, self !== undefined);
    const requestCount = self?.role === 'teacher' ? lobby.count + members.filter((member) => member.hand_order).length : 0;
    setText('#people .badge', requestCount > 0 ? String(requestCount) : '');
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
