/** @import { MeetingSession } from '../client/session.js' */
/** @import { SourceKind } from '../client/sources.js' */
/** @import { LocalDevices } from './devices.js' */

import { canPublish } from '../client/galemeet.js';
import { SOURCE_KINDS } from '../client/sources.js';
import { findElement, handleClick, runAction, setPressed, setText, setVisible, showNotice } from './dom.js';

const PANEL_NAMES = ['people', 'chat'];

/** The buttons below the stage. */
export class Controls {
  #session;
  #devices;
  #requestRender;
  /** @type {Set<SourceKind>} Sources whose start or stop is in progress. */
  #changingKinds = new Set();
  #openPanelName = '';

  /**
   * @param {MeetingSession} session
   * @param {LocalDevices} devices
   * @param {() => void} requestRender
   */
  constructor(session, devices, requestRender) {
    this.#session = session;
    this.#devices = devices;
    this.#requestRender = requestRender;
    for (const kind of SOURCE_KINDS) handleClick(`#${kind}`, () => this.#setPublishing(kind, !devices.tracks[kind]));
    devices.onTrackEnded = (kind) => runAction(() => this.#setPublishing(kind, false));
    for (const name of PANEL_NAMES) handleClick(`#${name}`, () => this.#showPanel(this.#openPanelName === name ? '' : name));
    session.addEventListener('unpublished', (event) => {
      const kind = /** @type {CustomEvent<SourceKind>} */ (event).detail;
      devices.stop(kind);
      showNotice(`The teacher turned off your ${kind}.`);
    });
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
      const isPermitted = self !== undefined && canPublish(self, kind, settings);
      const isSupported = kind !== 'screen' || 'getDisplayMedia' in navigator.mediaDevices;
      setVisible(`#${kind}`, isSupported && (isOn || isPermitted || self?.role === 'student'));
      setPressed(`#${kind}`, isOn);
      findElement(`#${kind}`, HTMLButtonElement).disabled = !isOn && !isPermitted;
    }
    setVisible('#hand', self !== undefined && self.role !== 'teacher');
    setPressed('#hand', Boolean(self?.hand_order));
    for (const name of ['gallery', ...PANEL_NAMES]) setVisible(`#${name}`, self !== undefined);
    const requestCount = self?.role === 'teacher' ? lobby.count + members.filter((member) => member.hand_order).length : 0;
    setText('#people .badge', requestCount > 0 ? String(requestCount) : '');
  }

  /**
   * @param {SourceKind} kind
   * @param {boolean} isEnabled
   */
  async #setPublishing(kind, isEnabled) {
    // Stopping never waits: a participant must be able to mute while the service is unreachable.
    if (!isEnabled) {
      this.#devices.stop(kind);
      await this.#session.publish(kind, null);
      return;
    }
    if (this.#changingKinds.has(kind)) return;
    this.#changingKinds.add(kind);
    try {
      await this.#session.publish(kind, await this.#devices.start(kind));
    } catch (error) {
      this.#devices.stop(kind);
      throw error;
    } finally {
      this.#changingKinds.delete(kind);
    }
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
