// Makes a click act on what the user saw. It discards one whose target has changed too recently to be noticed.

import { showNotice } from './dom.js';
import { translate } from './localization.js';

/** The time in which a user notices a change and stops a click that is under way. */
export const REACTION_TIME_MS = 800;
const DOUBLE_CLICK_INTERVAL_MS = 500;
const DOUBLE_CLICK_DISTANCE_PIXELS = 10;
const CONTROL_SELECTOR = 'button, label, summary';
/** Toggles and steps, on which each click of a quick series is intended. */
const REPEATABLE_SELECTOR = '[aria-pressed], label, summary, .zoom button, #paging button';

/** @type {{control: Element, bounds: DOMRect, timeMs: number}[]} The previous bounds of controls that have moved or disappeared. */
let displacements = [];
/** @type {WeakMap<Element, number>} */
const stateChangeTimes = new WeakMap();
/** @type {{event: MouseEvent, control: Element | null} | null} */
let previousClick = null;

export function startClickGuard() {
  document.addEventListener('click', checkClick, { capture: true });
}

/** @param {() => void} render Changes the page without the user's input. */
export function trackDisplacements(render) {
  // Measuring a row that content-visibility skips would lay it out.
  const isShown = (/** @type {Element} */ control) => control.checkVisibility?.({ contentVisibilityAuto: true, visibilityProperty: true }) ?? true;
  const entries = [...document.querySelectorAll(CONTROL_SELECTOR)].filter(isShown).map((control) => ({ control, bounds: control.getBoundingClientRect() }));
  render();
  const timeMs = performance.now();
  displacements = displacements.filter((displacement) => timeMs - displacement.timeMs < REACTION_TIME_MS);
  for (const { control, bounds } of entries) {
    const { x, y } = control.getBoundingClientRect();
    if (x !== bounds.x || y !== bounds.y) displacements.push({ control, bounds, timeMs });
  }
}

/** @param {Element} toggle Was switched by somebody else, so that a press which is under way would switch it back. */
export function recordStateChange(toggle) {
  stateChangeTimes.set(toggle.closest(CONTROL_SELECTOR) ?? toggle, performance.now());
}

/** @param {MouseEvent} event */
function checkClick(event) {
  const control = /** @type {Element} */ (event.target).closest(CONTROL_SELECTOR);
  // A click from the keyboard has no count. It goes to the focus, which moves with its control.
  const hasPointer = event.detail > 0;
  const isRepeated = hasPointer && (isDoubleClickOnOtherControl(event, control) || (event.detail > 1 && control === previousClick?.control && control?.matches(REPEATABLE_SELECTOR) === false));
  const isOutdated = control !== null && (isRecent(stateChangeTimes.get(control), event) || (hasPointer && hasReplacedOtherControl(event, control)));
  if (isRepeated || isOutdated) {
    event.preventDefault();
    event.stopPropagation();
    if (!isRepeated) showNotice(translate('The page changed just before your click, so nothing was done. Check it and try again.'));
  } else if (hasPointer) {
    previousClick = { event, control };
  }
}

/**
 * @param {number | undefined} timeMs
 * @param {MouseEvent} event
 */
function isRecent(timeMs, event) {
  return timeMs !== undefined && event.timeStamp - timeMs < REACTION_TIME_MS;
}

/**
 * @param {MouseEvent} event
 * @param {Element} target
 */
function hasReplacedOtherControl(event, target) {
  const { x, y } = event;
  return displacements.some(({ control, bounds, timeMs }) =>
    // A modal dialog covers the controls that move behind it.
    control !== target && control.closest('dialog') === target.closest('dialog') && isRecent(timeMs, event) &&
    x >= bounds.left && x <= bounds.right && y >= bounds.top && y <= bounds.bottom);
}

/**
 * The first half of a double click may put another button under the pointer, such as a dialog's confirmation.
 * @param {MouseEvent} event
 * @param {Element | null} control
 */
function isDoubleClickOnOtherControl(event, control) {
  if (!previousClick || control === previousClick.control) return false;
  const { x, y, timeStamp } = previousClick.event;
  return Math.hypot(event.x - x, event.y - y) < DOUBLE_CLICK_DISTANCE_PIXELS && (event.detail > 1 || event.timeStamp - timeStamp < DOUBLE_CLICK_INTERVAL_MS);
}
