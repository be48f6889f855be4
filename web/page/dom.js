// Users' text reaches the page only through textContent and attribute values.

import { describeError } from './errors.js';

/**
 * @template {Element} T
 * @param {string} selector
 * @param {new () => T} type
 * @param {ParentNode} [root]
 * @returns {T}
 */
export function findElement(selector, type, root = document) {
  const element = root.querySelector(selector);
  if (!(element instanceof type)) throw new Error(`${selector} is not a ${type.name}`);
  return element;
}

/**
 * @param {string} selector Selects a template with one root element.
 * @returns {HTMLElement}
 */
export function cloneTemplate(selector) {
  const fragment = document.importNode(findElement(selector, HTMLTemplateElement).content, true);
  return findElement('*', HTMLElement, fragment);
}

/**
 * Assigns only a changed text, because a screen reader announces every assignment in a live region.
 * @param {string} selector
 * @param {string} text
 * @param {ParentNode} [root]
 */
export function setText(selector, text, root) {
  const element = findElement(selector, Element, root);
  if (element.textContent !== text) element.textContent = text;
}

/**
 * @param {string} selector
 * @param {boolean} isVisible
 * @param {ParentNode} [root]
 */
export function setVisible(selector, isVisible, root) {
  findElement(selector, Element, root).toggleAttribute('hidden', !isVisible);
}

/**
 * @param {string} selector
 * @param {boolean} isPressed
 * @param {ParentNode} [root]
 */
export function setPressed(selector, isPressed, root) {
  findElement(selector, HTMLButtonElement, root).ariaPressed = String(isPressed);
}

/**
 * @param {HTMLElement} element Is positioned absolutely.
 * @param {{x: number, y: number, width: number, height: number}} bounds
 */
export function setBounds(element, { x, y, width, height }) {
  Object.assign(element.style, { insetInlineStart: `${x}px`, top: `${y}px`, width: `${width}px`, height: `${height}px` });
}

/**
 * @param {string} selector
 * @param {(event: MouseEvent) => unknown} handler A rejection is shown as a notice.
 * @param {ParentNode} [root]
 */
export function handleClick(selector, handler, root) {
  findElement(selector, HTMLButtonElement, root).addEventListener('click', (event) => runAction(() => handler(event)));
}

/**
 * @param {string} selector
 * @param {boolean} isOn
 * @param {boolean} isBusy A change of the state is in progress.
 */
export function renderToggle(selector, isOn, isBusy) {
  setPressed(selector, isOn);
  findElement(selector, HTMLButtonElement).ariaBusy = String(isBusy);
}

/** @param {() => unknown} action A failure is shown as a notice. */
export async function runAction(action) {
  try {
    await action();
  } catch (error) {
    showNotice(describeError(error));
  }
}

const NOTICE_DURATION_MS = 6000;
const READING_TIME_PER_CHARACTER_MS = 80;
let noticeTimer = 0;

/** @param {string} text */
export function showNotice(text) {
  setText('#notice', text);
  clearTimeout(noticeTimer);
  noticeTimer = setTimeout(() => setText('#notice', ''), Math.max(NOTICE_DURATION_MS, text.length * READING_TIME_PER_CHARACTER_MS));
}

/** @param {string} text Is removed if it is still the notice. */
export function withdrawNotice(text) {
  if (findElement('#notice', Element).textContent === text) setText('#notice', '');
}

/**
 * @param {HTMLMediaElement} element
 * @param {MediaStreamTrack | null} track
 * @returns {boolean} True if the element had another track.
 */
export function attachTrack(element, track) {
  const currentTrack = element.srcObject instanceof MediaStream ? element.srcObject.getTracks()[0] : null;
  if (currentTrack !== track) element.srcObject = track && new MediaStream([track]);
  return currentTrack !== track;
}

/**
 * Keeps one child element per item. Elements are reused by key, so that focus and playback continue.
 * @template T
 */
export class KeyedList {
  /** @type {Map<string, HTMLElement>} */
  #elements = new Map();
  #container;
  #getKey;
  #createElement;

  /**
   * @param {Element} container
   * @param {(item: T) => string} getKey
   * @param {(item: T) => HTMLElement} createElement
   */
  constructor(container, getKey, createElement) {
    this.#container = container;
    this.#getKey = getKey;
    this.#createElement = createElement;
  }

  /**
   * @param {T[]} items
   * @param {(element: HTMLElement, item: T) => void} updateElement
   */
  render(items, updateElement) {
    const elements = new Map(items.map((item) => [this.#getKey(item), this.#elements.get(this.#getKey(item)) ?? this.#createElement(item)]));
    for (const [, element] of [...this.#elements].filter(([key]) => !elements.has(key))) {
      // The focus would fall to the page's body.
      const heading = element.contains(document.activeElement) && element.closest('aside, main')?.querySelector('[tabindex="-1"]');
      if (heading instanceof HTMLElement) heading.focus({ preventScroll: true });
      // A live track keeps its media element and that element's player alive, and Chromium permits 1,000 players.
      for (const video of element.querySelectorAll('video')) attachTrack(video, null);
      element.remove();
    }
    this.#elements = elements;
    const focusedElement = document.activeElement;
    let nextElement = this.#container.firstElementChild;
    [...elements.values()].forEach((element, index) => {
      if (element === nextElement) nextElement = element.nextElementSibling;
      else this.#container.insertBefore(element, nextElement);
      updateElement(element, items[index]);
    });
    // Moving an element removes the focus from it.
    if (focusedElement instanceof HTMLElement && focusedElement !== document.activeElement) focusedElement.focus({ preventScroll: true });
  }
}
