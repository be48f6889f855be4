import { cloneTemplate, findElement, handleClick, KeyedList, setText } from './dom.js';
import { describeFailedAction, describeUnconfirmedAction } from './errors.js';
import { readItem, writeItem } from './storage.js';

/**
 * @typedef {object} Action
 * @property {string} key Equal for an action and its repetition.
 * @property {string} label
 * @property {string} [name] That of the participant whom it concerns.
 * @property {string} [problem] Absent while the action has no outcome.
 */

const STORAGE_KEY = 'galemeet.actions';

/** Reports each action that was not confirmed until the user dismisses or repeats it, also after a reload or the meeting's end. */
export class ActionTracker extends EventTarget {
  /** @type {Action[]} */
  #actions;
  #rows = new KeyedList(findElement('#failed-actions ul', HTMLElement), (/** @type {Action} */ action) => action.key, ({ key }) => {
    const row = cloneTemplate('#failed-action-template');
    handleClick('.dismiss', () => this.#setActions(this.#listWithoutFailures(key)), row);
    return row;
  });
  #owner;
  /** That of the actions, or zero before any join. */
  #lessonID;

  /** @param {string} owner Identifies the link, because the tab may open another one. */
  constructor(owner) {
    super();
    this.#owner = owner;
    const stored = readItem(STORAGE_KEY);
    this.#actions = stored?.owner === owner ? stored.actions : [];
    this.#lessonID = stored?.lessonID ?? 0;
    this.#setActions(this.#actions.map((action) => ({ problem: describeUnconfirmedAction(), ...action })));
  }

  /** @param {number} lessonID Another lesson's reports are removed, because they name its participants and quote its captions. */
  enterLesson(lessonID) {
    const previousID = this.#lessonID;
    this.#lessonID = lessonID;
    if (previousID !== 0 && previousID !== lessonID) this.#setActions(this.#actions.filter(({ problem }) => !problem));
  }

  /** @param {string} keyPrefix */
  isPending(keyPrefix) {
    return this.#actions.some(({ key, problem }) => !problem && key.startsWith(keyPrefix));
  }

  /**
   * @param {Action} action
   * @param {() => Promise<unknown>} sendRequest
   * @returns {Promise<boolean>} True if the request has succeeded.
   */
  async runAction(action, sendRequest) {
    this.#setActions([...this.#listWithoutFailures(action.key), action]);
    const failures = await sendRequest().then(() => [], (error) => [{ ...action, problem: describeFailedAction(error) }]);
    this.#setActions([...this.#actions.filter((other) => other !== action), ...failures]);
    return failures.length === 0;
  }

  /** @param {string} key */
  #listWithoutFailures(key) {
    return this.#actions.filter((action) => !action.problem || action.key !== key);
  }

  /** @param {Action[]} actions */
  #setActions(actions) {
    this.#actions = actions;
    // A tab that crashes has no pagehide event.
    writeItem(STORAGE_KEY, actions.length > 0 ? { owner: this.#owner, lessonID: this.#lessonID, actions } : null);
    const failures = new Map(actions.filter(({ problem }) => problem).map((action) => [action.key, action]));
    this.#rows.render([...failures.values()], (row, { label, name = '', problem = '' }) => {
      setText('.label', label, row);
      setText('.name', name, row);
      setText('.reason', problem, row);
    });
    this.dispatchEvent(new Event('change'));
  }
}
