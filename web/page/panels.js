import { findElement, handleClick, setPressed, setVisible } from './dom.js';

const PANEL_NAMES = ['people', 'chat', 'activities'];

/** Shows one panel beside the stage, or none. */
export class Panels {
  /** Empty if no panel is open. */
  openName;
  #session;
  #requestRender;

  /**
   * @param {import('../client/session.js').MeetingSession} session
   * @param {() => void} requestRender
   * @param {string} [openName] That of the page before a reload.
   */
  constructor(session, requestRender, openName = '') {
    this.#session = session;
    this.#requestRender = requestRender;
    this.openName = openName;
    for (const name of PANEL_NAMES) handleClick(`#${name}`, () => this.showPanel(this.openName === name ? '' : name));
    document.addEventListener('keydown', (event) => {
      if (event.key === 'Escape' && !document.querySelector('dialog[open]')) this.showPanel('');
    });
  }

  render() {
    for (const name of PANEL_NAMES) {
      setVisible(`#${name}-panel`, name === this.openName && this.#session.self !== undefined);
      setPressed(`#${name}`, name === this.openName);
    }
  }

  /** @param {string} name Empty to close the open panel. */
  showPanel(name) {
    const previousName = this.openName;
    this.openName = name;
    this.render();
    if (name || previousName) findElement(name ? `#${name}-title` : `#${previousName}`, HTMLElement).focus();
    this.#requestRender();
  }
}
