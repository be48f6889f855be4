/** @import { MeetingSession } from '../client/session.js' */
/** @import { LocalDevices } from './devices.js' */
/** @import { StageTile, View } from './layout.js' */

import { attachTrack, cloneTemplate, findElement, handleClick, KeyedList, setPressed, setText, setVisible } from './dom.js';
import { computeLayout, LAPTOP_LIMITS, PHONE_LIMITS } from './layout.js';
import { getDisplayName, renderAvatar } from './names.js';

const phoneQuery = matchMedia('(max-width: 700px), (max-height: 450px)');

export function getScreenLimits() {
  return phoneQuery.matches ? PHONE_LIMITS : LAPTOP_LIMITS;
}

/** The video tiles, with the view, paging and pinning. It subscribes to exactly what it shows. */
export class Stage {
  /** @type {View} */
  #view = { mode: 'speaker', pageIndex: 0, pinnedSourceID: 0 };
  /** Fixed at the join, as the slots are. */
  #limits = getScreenLimits();
  #container = findElement('#tiles', HTMLElement);
  #tiles = new KeyedList(this.#container, (/** @type {StageTile} */ tile) => String(tile.sourceID), (tile) => this.#createTile(tile));
  /** @type {number[]} The other members who shared a screen at the last render. */
  #sharingIndexes = [];
  #session;
  #devices;
  #requestRender;

  /**
   * @param {MeetingSession} session
   * @param {LocalDevices} devices
   * @param {() => void} requestRender
   */
  constructor(session, devices, requestRender) {
    this.#requestRender = requestRender;
    this.#session = session;
    this.#devices = devices;
    handleClick('#gallery', () => this.#updateView({ mode: this.#view.mode === 'gallery' ? 'speaker' : 'gallery', pageIndex: 0, pinnedSourceID: 0 }));
    handleClick('#previous-page', () => this.#updateView({ pageIndex: Math.max(this.#view.pageIndex - 1, 0) }));
    handleClick('#next-page', () => this.#updateView({ pageIndex: this.#view.pageIndex + 1 }));
    new ResizeObserver(() => this.render()).observe(this.#container);
  }

  /** @param {number} sourceID */
  isPinned(sourceID) {
    return this.#view.pinnedSourceID === sourceID;
  }

  /** @param {number} sourceID */
  togglePin(sourceID) {
    this.#updateView({ pinnedSourceID: this.isPinned(sourceID) ? 0 : sourceID });
  }

  render() {
    this.#showNewScreens();
    const layout = computeLayout(this.#session, this.#view, this.#limits);
    this.#view.pageIndex = layout.pageIndex;
    const tiles = layout.main ? [layout.main, ...layout.others] : layout.others;
    this.#session.setTiles(tiles.filter((tile) => !tile.isSelf && tile.member[tile.kind]));
    this.#container.dataset.mode = layout.main ? 'speaker' : 'gallery';
    this.#container.style.setProperty('--column-count', String(layout.main ? Math.max(layout.others.length, 1) : this.#getColumnCount(tiles.length)));
    this.#tiles.render(tiles, (element, tile) => this.#updateTile(element, tile, tile === layout.main));
    setPressed('#gallery', this.#view.mode === 'gallery');
    setVisible('#empty-stage', tiles.length === 0 && this.#session.self !== undefined);
    setVisible('#paging', layout.pageCount > 1);
    setText('#page-number', `${layout.pageIndex + 1} / ${layout.pageCount}`);
    this.#renderHiddenSpeaker(tiles);
  }

  /** The gallery has the screens on its first page. */
  #showNewScreens() {
    const { members, self } = this.#session;
    const sharingIndexes = members.filter((member) => member.screen && member !== self).map(({ index }) => index);
    const hasAutomaticMainTile = this.#view.mode === 'speaker' && !this.#view.pinnedSourceID;
    if (!hasAutomaticMainTile && sharingIndexes.some((index) => !this.#sharingIndexes.includes(index))) this.#view.pageIndex = 0;
    this.#sharingIndexes = sharingIndexes;
  }

  /** @param {StageTile[]} tiles */
  #renderHiddenSpeaker(tiles) {
    const { members, self, audibleSpeakerIndex } = this.#session;
    const isShown = audibleSpeakerIndex === self?.index || tiles.some((tile) => tile.kind === 'camera' && tile.member.index === audibleSpeakerIndex);
    const member = isShown ? undefined : members.find(({ index, microphone }) => index === audibleSpeakerIndex && microphone);
    setVisible('#hidden-speaker', member !== undefined);
    setText('#hidden-speaker .name', member ? getDisplayName(member) : '');
  }

  /**
   * @param {number} tileCount
   * @returns {number} The column count that gives the largest 16:9 tiles.
   */
  #getColumnCount(tileCount) {
    const { clientWidth, clientHeight } = this.#container;
    const tileWidths = Array.from({ length: tileCount }, (_, index) =>
      Math.min(clientWidth / (index + 1), ((clientHeight / Math.ceil(tileCount / (index + 1))) * 16) / 9),
    );
    return Math.max(tileWidths.indexOf(Math.max(...tileWidths)) + 1, 1);
  }

  /** @param {Partial<View>} change */
  #updateView(change) {
    Object.assign(this.#view, change);
    this.render();
    this.#requestRender();
  }

  /** @param {StageTile} tile */
  #createTile({ sourceID }) {
    const element = cloneTemplate('#tile-template');
    handleClick('.pin', () => this.togglePin(sourceID), element);
    return element;
  }

  /**
   * @param {HTMLElement} element
   * @param {StageTile} tile
   * @param {boolean} isMain
   */
  #updateTile(element, { member, kind, sourceID, isSelf }, isMain) {
    const session = this.#session;
    const isSuspended = Boolean(member[kind]) && session.isSuspended(sourceID);
    const track = isSelf ? this.#devices.tracks.camera : session.getVideoTrack(sourceID);
    const label = `${getDisplayName(member)}${isSelf ? ' (you)' : ''}${kind === 'screen' ? ' (screen)' : ''}`;
    element.dataset.memberId = member.id;
    element.dataset.kind = kind;
    element.classList.toggle('main', isMain);
    element.classList.toggle('self', isSelf);
    element.classList.toggle('speaking', kind === 'camera' && Boolean(member.microphone) && member.index === session.audibleSpeakerIndex);
    attachTrack(findElement('video', HTMLVideoElement, element), track);
    renderAvatar(findElement('.avatar', HTMLElement, element), member);
    setVisible('.placeholder', !track || isSuspended, element);
    setVisible('.suspended', isSuspended, element);
    setVisible('.muted', kind === 'camera' && !member.microphone, element);
    setVisible('.raised-hand', kind === 'camera' && Boolean(member.hand_order), element);
    setText('.name', label, element);
    setPressed('.pin', this.isPinned(sourceID), element);
    findElement('.pin', HTMLElement, element).ariaLabel = `Pin ${label}`;
  }
}
