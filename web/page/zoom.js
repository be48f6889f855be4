import { findElement, handleClick, setText, setVisible } from './dom.js';
import { formatNumber } from './localization.js';

/** @typedef {{factorIndex: number, scrollLeft: number, scrollTop: number}} SavedZoom */

const ZOOM_FACTORS = [1, 1.5, 2, 3, 4];

/** Magnifies the screen in a main tile. Its viewport scrolls by wheel, touch, arrow keys and dragging. */
export class Zoom {
  #factorIndex = 0;
  #tile;
  #viewport;

  /** @param {HTMLElement} tile */
  constructor(tile) {
    this.#tile = tile;
    this.#viewport = findElement('.viewport', HTMLElement, tile);
    handleClick('.zoom-in', () => this.#setFactorIndex(Math.min(this.#factorIndex + 1, ZOOM_FACTORS.length - 1)), tile);
    handleClick('.zoom-out', () => this.#setFactorIndex(Math.max(this.#factorIndex - 1, 0)), tile);
    this.#viewport.addEventListener('mousemove', ({ buttons, movementX, movementY, target }) => {
      if (buttons === 1 && target !== this.#viewport) this.#viewport.scrollBy(-movementX, -movementY);
    });
  }

  /** @returns {SavedZoom} */
  getState() {
    return { factorIndex: this.#factorIndex, scrollLeft: this.#viewport.scrollLeft, scrollTop: this.#viewport.scrollTop };
  }

  /** @param {SavedZoom} saved */
  restoreState({ factorIndex, scrollLeft, scrollTop }) {
    this.#setFactorIndex(factorIndex);
    this.#viewport.scrollTo(scrollLeft, scrollTop);
  }

  /** @param {boolean} isEnabled */
  setEnabled(isEnabled) {
    setVisible('.zoom', isEnabled, this.#tile);
    if (!isEnabled && this.#factorIndex > 0) this.#setFactorIndex(0);
  }

  /** @param {number} factorIndex The center of the view stays fixed. */
  #setFactorIndex(factorIndex) {
    const viewport = this.#viewport;
    const { scrollLeft, scrollTop, clientWidth, clientHeight } = viewport;
    const factor = ZOOM_FACTORS[factorIndex];
    const ratio = factor / ZOOM_FACTORS[this.#factorIndex];
    this.#factorIndex = factorIndex;
    viewport.style.setProperty('--zoom', String(factor));
    viewport.classList.toggle('zoomed', factor > 1);
    viewport.inert = factor === 1;
    viewport.scrollTo((scrollLeft + clientWidth / 2) * ratio - clientWidth / 2, (scrollTop + clientHeight / 2) * ratio - clientHeight / 2);
    setText('.zoom output', formatNumber(factor, { style: 'percent' }), this.#tile);
  }
}
