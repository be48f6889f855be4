/** @import { MeetingSession } from '../client/session.js' */
/** @import { LocalDevices } from './devices.js' */
/** @import { Rectangle } from './geometry.js' */
/** @import { Layout, StageTile, View } from './layout.js' */

import { attachTrack, cloneTemplate, findElement, handleClick, KeyedList, setBounds, setPressed, setText, setVisible } from './dom.js';
import { FreezeMonitor } from './freeze_monitor.js';
import { hasMicrophoneOn } from './layout.js';
import { translate } from './localization.js';
import { getDisplayName, renderAvatar } from './names.js';
import { Zoom } from './zoom.js';

/** The elements of the stage's tiles. */
export class TileList {
  #list;
  /** @type {WeakMap<HTMLElement, Zoom>} */
  #zooms = new WeakMap();
  /** @type {{key: string, zoom: Zoom} | undefined} */
  #mainScreen;
  /** Waits for its tile. */
  #restoredZoom;
  #freezeMonitor;
  #session;
  #devices;

  /**
   * @param {MeetingSession} session
   * @param {LocalDevices} devices
   * @param {{togglePin: (key: string) => void, toggleSideSize: () => void, render: () => void}} stage
   * @param {View['zoom']} restoredZoom
   */
  constructor(session, devices, stage, restoredZoom) {
    this.#restoredZoom = restoredZoom;
    this.#freezeMonitor = new FreezeMonitor(session, () => stage.render());
    this.#session = session;
    this.#devices = devices;
    this.#list = new KeyedList(findElement('#tiles', HTMLElement), (/** @type {StageTile} */ tile) => tile.key, ({ key }) => {
      const element = cloneTemplate('#tile-template');
      handleClick('.pin', () => stage.togglePin(key), element);
      handleClick('.enlarge', () => stage.toggleSideSize(), element);
      this.#zooms.set(element, new Zoom(element));
      return element;
    });
  }

  /** @returns {View['zoom']} */
  getSavedZoom() {
    return this.#mainScreen ? { key: this.#mainScreen.key, ...this.#mainScreen.zoom.getState() } : this.#restoredZoom;
  }

  clearZoom() {
    this.#restoredZoom = undefined;
  }

  /**
   * @param {Layout} layout
   * @param {Rectangle[]} rectangles
   * @param {View} view
   */
  render({ main, side, others }, rectangles, view) {
    const tiles = [...main, ...side, ...others];
    this.#mainScreen = undefined;
    this.#list.render(tiles, (element, tile) => {
      const label = getTileLabel(tile);
      setBounds(element, rectangles[tiles.indexOf(tile)]);
      element.classList.toggle('main', main.includes(tile));
      element.classList.toggle('side', side.includes(tile));
      const [zoom, isMainScreen] = [/** @type {Zoom} */ (this.#zooms.get(element)), tile.kind === 'screen' && main.includes(tile)];
      zoom.setEnabled(isMainScreen);
      if (isMainScreen) this.#mainScreen = { key: tile.key, zoom };
      if (isMainScreen && tile.key === this.#restoredZoom?.key) zoom.restoreState(this.#restoredZoom);
      setText('.name', label, element);
      setPressed('.pin', view.pinnedKeys.includes(tile.key), element);
      findElement('.pin', HTMLElement, element).ariaLabel = translate('Pin {name}', { name: label });
      setVisible('.enlarge', side.includes(tile), element);
      setPressed('.enlarge', view.isSideEnlarged, element);
      findElement('.enlarge', HTMLElement, element).ariaLabel = translate('Enlarge {name}', { name: label });
      this.#renderSource(element, tile);
    });
    if (this.#session.self) this.clearZoom();
  }

  /**
   * @param {HTMLElement} element
   * @param {StageTile} tile
   */
  #renderSource(element, { member, kind, sourceID, isSelf }) {
    const session = this.#session;
    const isCamera = kind === 'camera';
    const isSuspended = Boolean(member[kind]) && session.isSuspended(sourceID);
    const track = isSelf ? this.#devices.tracks[kind] : session.getVideoTrack(sourceID);
    element.dataset.memberId = member.id;
    element.dataset.kind = kind;
    element.classList.toggle('self', isSelf && isCamera);
    element.classList.toggle('speaking', isCamera && hasMicrophoneOn(member) && member.index === session.audibleSpeakerIndex);
    const hadPlaceholder = !findElement('.placeholder', HTMLElement, element).hidden;
    if (attachTrack(findElement('video', HTMLVideoElement, element), track) || hadPlaceholder) this.#freezeMonitor.resetTrack(track);
    renderAvatar(findElement('.avatar', HTMLElement, element), member);
    setVisible('.placeholder', !track || isSuspended, element);
    setVisible('.frozen', isCamera && !isSelf && !isSuspended && this.#freezeMonitor.isFrozen(track), element);
    setVisible('.disconnected', isCamera && !isSelf && !track && session.disconnectedIndexes.includes(member.index), element);
    setVisible('.suspended', isSuspended, element);
    setText('.suspended', session.isServerOverloaded ? translate('Video paused while the service is busy') : translate('Video paused to save bandwidth'), element);
    setVisible('.muted', isCamera && !hasMicrophoneOn(member), element);
    setVisible('.raised-hand', isCamera && Boolean(member.hand_order), element);
    setVisible('.spotlighted', isCamera && Boolean(member.spotlighted), element);
  }
}

/** @param {StageTile} tile */
function getTileLabel({ member, kind, isSelf }) {
  const name = getDisplayName(member);
  if (kind === 'screen') return isSelf ? translate('Your screen') : translate('{name} (screen)', { name });
  return isSelf ? translate('{name} (you)', { name }) : name;
}
