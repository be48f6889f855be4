/** @import { MeetingSession } from '../client/session.js' */
/** @import { LocalDevices } from './devices.js' */
/** @import { Layout, StageTile, View } from './layout.js' */

import { findElement, handleClick, setBounds, setPressed, setText, setVisible, showNotice } from './dom.js';
import { arrangeTiles } from './geometry.js';
import { addPin, applyCPULimit, computeLayout, DEFAULT_VIEW, hasMicrophoneOn, LAPTOP_LIMITS, PHONE_LIMITS } from './layout.js';
import { formatNumber, translate } from './localization.js';
import { getDisplayName } from './names.js';
import { TileList } from './tiles.js';

export const phoneQuery = matchMedia('(max-width: 700px), (max-height: 450px)');

export function getScreenLimits() {
  return phoneQuery.matches ? PHONE_LIMITS : LAPTOP_LIMITS;
}

/** The participant's view, with paging and pinning. It subscribes to exactly what it shows. */
export class Stage {
  /** @type {View} */
  view;
  /** Those of a large window, with the reservation of the window's size at the join. */
  #limits = { ...LAPTOP_LIMITS, reservedTileCount: getScreenLimits().reservedTileCount };
  /** The forwarder has refused a gallery beyond the reservation. The next choice of the gallery tries again. */
  #isGalleryLimited = false;
  #container = findElement('#tiles', HTMLElement);
  /** @type {Layout | undefined} */
  #layout;
  #tiles;
  #session;
  #requestRender;

  /**
   * @param {MeetingSession} session
   * @param {LocalDevices} devices
   * @param {() => void} requestRender
   * @param {View} [view] That of the page before a reload.
   */
  constructor(session, devices, requestRender, view = DEFAULT_VIEW) {
    this.view = view;
    this.#requestRender = requestRender;
    this.#session = session;
    this.#tiles = new TileList(session, devices, this, view.zoom);
    handleClick('#gallery', () => {
      this.#isGalleryLimited = false;
      this.#updateView({ mode: this.#layout?.mode === 'gallery' ? 'speaker' : 'gallery', pageIndex: 0, dismissedKeys: this.#layout?.presentedKeys ?? [] });
    });
    handleClick('#previous-page', () => this.#updateView({ pageIndex: Math.max((this.#layout?.pageIndex ?? 0) - 1, 0) }));
    handleClick('#next-page', () => this.#layout && this.#updateView({ pageIndex: Math.min(this.#layout.pageIndex + 1, this.#layout.pageCount - 1) }));
    // The whole page takes the screen, so that its buttons and messages stay visible.
    handleClick('#full-screen', () => (document.fullscreenElement ? document.exitFullscreen() : document.documentElement.requestFullscreen()));
    setVisible('#full-screen', Boolean(document.fullscreenEnabled));
    document.addEventListener('fullscreenchange', () => this.render());
    new ResizeObserver(() => this.render()).observe(this.#container);
  }

  /** @returns {View} */
  getSavedView() {
    return { ...this.view, zoom: this.#tiles.getSavedZoom() };
  }

  clearLesson() {
    this.view = DEFAULT_VIEW;
    this.#tiles.clearZoom();
  }

  /** @param {string} key */
  isPinned(key) {
    return this.view.pinnedKeys.includes(key);
  }

  /** @param {string} key */
  togglePin(key) {
    const { pinnedKeys } = this.view;
    this.#updateView(this.isPinned(key) ? { pinnedKeys: pinnedKeys.filter((other) => other !== key) } : { mode: 'speaker', pinnedKeys: addPin(pinnedKeys, key, this.#session.roomMembers) });
  }

  toggleSideSize() {
    this.#updateView({ isSideEnlarged: !this.view.isSideEnlarged });
  }

  render() {
    const session = this.#session;
    const isFullScreen = Boolean(document.fullscreenElement);
    const room = { members: session.roomMembers, self: session.self, speaker: session.speaker };
    const layout = (this.#layout = computeLayout(room, this.view, applyCPULimit(this.#updateLimits(), session.cpuLimitLevel), isFullScreen));
    if (session.self) this.view = { ...this.view, dismissedKeys: this.view.dismissedKeys.filter((key) => layout.presentedKeys.includes(key)) };
    const tiles = [...layout.main, ...layout.side, ...layout.others];
    session.setTiles(tiles.filter((tile) => !tile.isSelf && tile.member[tile.kind]));
    const geometry = arrangeTiles(layout, this.#container.getBoundingClientRect(), this.view.isSideEnlarged);
    this.#container.dataset.mode = layout.mode;
    this.#tiles.render(layout, geometry.tiles, this.view);
    setPressed('#gallery', layout.mode === 'gallery');
    setPressed('#full-screen', isFullScreen);
    setVisible('#empty-stage', tiles.length === 0 && session.self !== undefined);
    setVisible('#paging', layout.pageCount > 1);
    setBounds(findElement('#paging', HTMLElement), geometry.paging);
    setText('#page-number', `${formatNumber(layout.pageIndex + 1)} / ${formatNumber(layout.pageCount)}`);
    this.#renderHiddenSpeaker(tiles);
  }

  /** @param {Partial<View>} change */
  #updateView(change) {
    this.view = { ...this.view, ...change };
    this.render();
    this.#requestRender();
  }

  #updateLimits() {
    const { reservedTileCount } = this.#limits;
    if (this.#session.isLayoutRefused && Number(this.#layout?.others.length) > reservedTileCount) {
      this.#isGalleryLimited = true;
      showNotice(translate('The service is busy, so the gallery shows {count} people per page.', { count: reservedTileCount }));
    }
    if (phoneQuery.matches) return PHONE_LIMITS;
    return this.#isGalleryLimited ? { ...this.#limits, gallerySize: reservedTileCount } : this.#limits;
  }

  /** @param {StageTile[]} tiles */
  #renderHiddenSpeaker(tiles) {
    const { roomMembers: members, self, audibleSpeakerIndex } = this.#session;
    const isShown = audibleSpeakerIndex === self?.index || tiles.some((tile) => tile.kind === 'camera' && tile.member.index === audibleSpeakerIndex);
    const member = isShown ? undefined : members.find((other) => other.index === audibleSpeakerIndex && hasMicrophoneOn(other));
    setVisible('#hidden-speaker', member !== undefined);
    setText('#hidden-speaker .name', member ? getDisplayName(member) : '');
  }
}
