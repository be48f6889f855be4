/** @import { Poll } from '../client/messages.js' */
/** @import { MeetingSession } from '../client/session.js' */
/** @import { ActionTracker } from './actions.js' */
/** @import { TeacherControls } from './moderation.js' */

import { cloneTemplate, findElement, handleClick, setText, setVisible, showNotice } from './dom.js';
import { formatNumber, translate } from './localization.js';
import { getDisplayName } from './names.js';

/** The latest poll: its ballot or its results. */
export class PollView {
  #ballot = findElement('#ballot', HTMLFormElement);
  #results = findElement('#poll-results', HTMLElement);
  /** @type {Poll | undefined} A vote is for the poll that the page shows. */
  #shownPoll;
  #session;
  #actions;

  /**
   * @param {MeetingSession} session
   * @param {TeacherControls} teacherControls
   * @param {ActionTracker} actions
   * @param {() => void} showPoll
   */
  constructor(session, teacherControls, actions, showPoll) {
    this.#session = session;
    this.#actions = actions;
    const question = findElement('#poll-question', HTMLElement);
    handleClick('#show-poll', showPoll);
    handleClick('#close-poll', () => {
      question.focus();
      return teacherControls.moderate('close_poll');
    });
    this.#ballot.addEventListener('submit', (event) => {
      event.preventDefault();
      if (actions.isPending('vote') || session.poll?.voted) return;
      const [pollID, option] = [this.#shownPoll?.id ?? 0, Number(new FormData(this.#ballot).get('option'))];
      question.focus();
      actions.runAction({ key: 'vote', label: translate('Vote') }, () => session.vote(pollID, option));
    });
  }

  render() {
    const { self, poll } = this.#session;
    const isTeacher = self?.role === 'teacher';
    const canVote = poll !== undefined && self !== undefined && !isTeacher && !poll.closed && !poll.voted;
    setVisible('#poll-section', isTeacher || poll !== undefined);
    setVisible('#poll', poll !== undefined);
    setVisible('#ballot', canVote);
    const isHidden = findElement('#poll', HTMLElement).closest('[hidden], details:not([open])') !== null;
    setVisible('#poll-banner', canVote && isHidden);
    if (!poll) return;
    if (poll.id !== this.#shownPoll?.id) this.#createRows(poll);
    else if (poll.closed && !this.#shownPoll.closed && isHidden) showNotice(translate('The poll has ended. Its results are under Activities.'));
    if (poll !== this.#shownPoll) this.#renderResults(poll);
    this.#shownPoll = poll;
    findElement('#vote', HTMLButtonElement).disabled = this.#actions.isPending('vote');
    setText('#poll-privacy', poll.anonymous ? translate('Anonymous: nobody sees who chose an answer.') : translate('Teachers see who chose each answer.'));
    setText('#poll-state', describeState(poll, isTeacher));
    setVisible('#close-poll', isTeacher && !poll.closed);
  }

  /** @param {Poll} poll */
  #createRows({ question, options }) {
    const createRows = (/** @type {string} */ templateSelector) => options.map((option, index) => {
      const row = cloneTemplate(templateSelector);
      setText('.option', option, row);
      row.querySelector('input')?.setAttribute('value', String(index));
      return row;
    });
    setText('#poll-question', question);
    findElement('#ballot-options', HTMLElement).replaceChildren(...createRows('#ballot-option-template'));
    this.#results.replaceChildren(...createRows('#poll-result-template'));
  }

  /** @param {Poll} poll */
  #renderResults({ counts, votes = [], vote_count: voteCount = 0 }) {
    this.#results.hidden = counts === undefined;
    setVisible('#poll-overflow', votes.length > 0 && votes.length < voteCount);
    counts?.forEach((count, index) => {
      const row = this.#results.children[index];
      const names = votes.filter(({ option }) => option === index).map(({ participant_id: id, name }) => getDisplayName({ id, name }));
      setText('.count', formatNumber(count), row);
      setText('.voters', new Intl.ListFormat(document.documentElement.lang, { style: 'narrow' }).format(names), row);
      findElement('.bar', HTMLElement, row).style.width = `${(100 * count) / Math.max(voteCount, 1)}%`;
    });
  }
}

/**
 * @param {Poll} poll
 * @param {boolean} isTeacher
 */
function describeState({ closed, voted, anonymous, vote_count: voteCount = 0 }, isTeacher) {
  if (closed) return translate('The poll has ended. Votes: {count}', { count: voteCount });
  if (isTeacher && anonymous) return translate('The results appear when you end the poll. Votes so far: {count}', { count: voteCount });
  if (isTeacher) return translate('Votes so far: {count}', { count: voteCount });
  return voted ? translate('Your vote is counted. The results appear when the poll ends.') : translate('You have one vote, and cannot change it.');
}
