/** @import { PollDefinition } from '../client/messages.js' */
/** @import { MeetingSession } from '../client/session.js' */
/** @import { TeacherControls } from './moderation.js' */

import { MAX_POLL_OPTION_BYTES, MAX_POLL_OPTION_COUNT, MAX_POLL_QUESTION_BYTES } from '../client/protocol.js';
import { findElement, setText, showNotice } from './dom.js';
import { translate } from './localization.js';

/** A teacher's next poll. */
export class PollForm {
  #form = findElement('#poll-form', HTMLFormElement);
  #question = findElement('#poll-text', HTMLInputElement);
  /** @type {{question: string, previousID?: number} | undefined} This teacher's poll, until the page has seen it closed or replaced. */
  #ownPoll;
  #session;

  /**
   * @param {MeetingSession} session
   * @param {TeacherControls} teacherControls
   */
  constructor(session, teacherControls) {
    this.#session = session;
    const [question, button] = [this.#question, findElement('#open-poll', HTMLButtonElement)];
    this.#form.addEventListener('submit', async (event) => {
      event.preventDefault();
      const options = findElement('#poll-options', HTMLTextAreaElement).value.split('\n').map((line) => line.trim()).filter(Boolean);
      const poll = { question: question.value.trim(), options, anonymous: findElement('#poll-anonymous', HTMLInputElement).checked };
      const problem = findProblem(poll);
      setText('#poll-problem', problem);
      if (problem) return;
      findElement('#poll-section summary', HTMLElement).focus();
      button.disabled = true;
      const previousID = session.poll?.id;
      if (await teacherControls.moderate('open_poll', { poll })) [question.value, this.#ownPoll] = ['', { question: poll.question, previousID }];
      button.disabled = false;
      this.render();
    });
  }

  render() {
    const { self, poll } = this.#session;
    this.#form.hidden = self?.role !== 'teacher' || (poll !== undefined && !poll.closed);
    if (!this.#ownPoll || !poll || poll.id === this.#ownPoll.previousID) return;
    const { question } = this.#ownPoll;
    if (poll.closed || poll.question !== question) this.#ownPoll = undefined;
    if (poll.question === question) return;
    this.#question.value = question;
    showNotice(translate('Another poll has replaced yours. Your question is in the form again when that poll ends.'));
  }
}

/** @param {PollDefinition} poll */
function findProblem({ question, options }) {
  const countBytes = (/** @type {string} */ text) => new TextEncoder().encode(text).length;
  if (!question) return translate('Write a question.');
  if (countBytes(question) > MAX_POLL_QUESTION_BYTES) return translate('The question is too long.');
  if (options.length < 2 || options.length > MAX_POLL_OPTION_COUNT) return translate('Write 2 to {count} answers, one per line.', { count: MAX_POLL_OPTION_COUNT });
  if (new Set(options).size < options.length) return translate('Two answers are the same.');
  const longIndex = options.findIndex((option) => countBytes(option) > MAX_POLL_OPTION_BYTES);
  return longIndex < 0 ? '' : translate('Answer {number} is too long.', { number: longIndex + 1 });
}
