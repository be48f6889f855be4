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
 * @param {string} selector
 * @param {() => unknown} handler A rejection is shown as a notice.
 * @param {ParentNode} [root]
 */
export function handleClick(selector, handler, root) {
  findElement(selector, HTMLButtonElement, root).addEventListener('click', () => runAction(handler));
}

/**
 * @param {string} selector
 * @param {boolean} isOn
 * @param {boolean} isStarting
 */
export function renderDeviceButton(selector, isOn, isStarting) {
  setPressed(selector, isOn);
  findElement(selector, HTMLButtonElement).ariaBusy = String(isStarting);
}

const DOUBLE_CLICK_INTERVAL_MS = 500;
const DOUBLE_CLICK_DISTANCE_PIXELS = 10;

/** The first half of a double click may move another button under the pointer, such as the next student's Admit. */
export function ignoreMisplacedClicks() {
  /** @type {{event: MouseEvent, button: Element | null} | null} */
  let first = null;
  /** @param {MouseEvent} event */
  const checkClick = (event) => {
    // A click from the keyboard has no count.
    if (event.detail === 0) return;
    const button = /** @type {Element} */ (event.target).closest('button');
    const isRepeated = first !== null && Math.hypot(event.x - first.event.x, event.y - first.event.y) < DOUBLE_CLICK_DISTANCE_PIXELS &&
      (event.detail > 1 || event.timeStamp - first.event.timeStamp < DOUBLE_CLICK_INTERVAL_MS);
    if (isRepeated && button !== first?.button) {
      event.preventDefault();
      event.stopPropagation();
    } else {
      first = { event, button };
    }
  };
  document.addEventListener('click', checkClick, { capture: true });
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
