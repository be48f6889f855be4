/** @import { LobbyParticipant, Member } from '../client/messages.js' */
/** @import { MeetingSession } from '../client/session.js' */

import { canPublish } from '../client/galemeet.js';
import { cloneTemplate, findElement, handleClick, KeyedList, runAction, setText, setVisible, showNotice } from './dom.js';
import { getDisplayName } from './names.js';

/** Each setting, with the actions that turn it on and off. */
const SETTING_ACTIONS = /** @type {const} */ ([
  ['mute_all', 'mute_all', 'unmute_all'],
  ['lobby', 'enable_lobby', 'disable_lobby'],
  ['locked', 'lock', 'unlock'],
  ['chat_disabled', 'disable_chat', 'enable_chat'],
  ['cameras_disabled', 'disable_cameras', 'enable_cameras'],
  ['screens_disabled', 'disable_screens', 'enable_screens'],
]);

/** @typedef {{action: string, label: string, isDestructive?: boolean}} Choice */

/** A teacher's settings, lobby and actions on members. The servers enforce them. */
export class TeacherControls {
  #absenceSelect = findElement('#setting-teacher_absence', HTMLSelectElement);
  #lobbyRows = this.#createList('lobby', { '.admit': 'admit', '.deny': 'remove' });
  #bannedRows = this.#createList('banned', { '.unban': 'unban' });
  /** Counts the actions that are not enforced yet. */
  #pendingActionCount = 0;
  #announcedLobbyCount = 0;
  /** @type {Set<string>} */
  #announcedHandIDs = new Set();
  #session;
  #requestRender;

  /**
   * @param {MeetingSession} session
   * @param {() => void} requestRender
   */
  constructor(session, requestRender) {
    this.#requestRender = requestRender;
    this.#session = session;
    for (const [name, enableAction, disableAction] of SETTING_ACTIONS) {
      const checkbox = findElement(`#setting-${name}`, HTMLInputElement);
      checkbox.addEventListener('change', () => {
        // The box shows neither state until the action is enforced or refused.
        checkbox.indeterminate = true;
        this.#moderate(checkbox.checked ? enableAction : disableAction);
      });
    }
    this.#absenceSelect.addEventListener('change', () => this.#moderate('set_teacher_absence', { policy: this.#absenceSelect.value }));
    handleClick('#admit-all', () => this.#moderate('admit_all'));
    handleClick('#end-meeting', () => this.#openDialog('End the meeting for everyone?', [{ action: 'end', label: 'End for all', isDestructive: true }]));
  }

  isApplying() {
    return this.#pendingActionCount > 0;
  }

  render() {
    const { self, settings, lobby, bans } = this.#session;
    setVisible('#teacher-controls', self?.role === 'teacher');
    if (this.#pendingActionCount === 0) {
      for (const [name] of SETTING_ACTIONS) {
        Object.assign(findElement(`#setting-${name}`, HTMLInputElement), { checked: settings[name] ?? false, indeterminate: false });
      }
      this.#absenceSelect.value = settings.teacher_absence ?? 'continue';
    }
    if (lobby.count > this.#announcedLobbyCount) showNotice(`${lobby.count} waiting in the lobby.`);
    this.#announcedLobbyCount = lobby.count;
    if (self?.role === 'teacher') this.#announceRaisedHands();
    setVisible('#lobby', lobby.count > 0);
    setText('#lobby-title', `Lobby (${lobby.count})`);
    this.#lobbyRows.render(lobby.participants ?? [], updateName);
    setVisible('#bans', bans.length > 0);
    this.#bannedRows.render(bans, updateName);
  }

  #announceRaisedHands() {
    const raised = this.#session.members.filter((member) => member.hand_order);
    const added = raised.filter(({ id }) => !this.#announcedHandIDs.has(id));
    // The name comes last, so that its direction does not affect the other words.
    if (added.length > 0) showNotice(added.length === 1 ? `Hand raised: ${getDisplayName(added[0])}` : `${added.length} hands raised.`);
    this.#announcedHandIDs = new Set(raised.map(({ id }) => id));
  }

  /** @param {string} memberID */
  openMemberActions(memberID) {
    const { members, settings } = this.#session;
    const member = members.find(({ id }) => id === memberID);
    if (!member) return;
    const choices = [
      canPublish(member, 'microphone', settings) ? { action: 'mute', label: 'Mute' } : { action: 'allow_to_speak', label: 'Allow to speak' },
      ...(member.hand_order ? [{ action: 'lower_hand', label: 'Lower hand' }] : []),
      ...(member.camera || member.screen ? [{ action: 'stop_video', label: 'Stop video' }] : []),
      { action: 'remove', label: 'Remove', isDestructive: true },
      { action: 'ban', label: 'Remove and ban', isDestructive: true },
    ];
    this.#openDialog(getDisplayName(member), choices, member);
  }

  /**
   * @param {string} title
   * @param {Choice[]} choices
   * @param {Member} [participant]
   */
  #openDialog(title, choices, participant) {
    const buttons = choices.map(({ action, label, isDestructive }) => {
      const button = Object.assign(document.createElement('button'), { value: action, textContent: label, className: isDestructive ? 'danger' : '' });
      button.addEventListener('click', () => this.#moderate(action, { participant }));
      return button;
    });
    setText('#action-title', title);
    findElement('#action-buttons', HTMLElement).replaceChildren(...buttons);
    findElement('#action-dialog', HTMLDialogElement).showModal();
  }

  /**
   * @param {string} name Names the list and its template.
   * @param {Record<string, string>} actionBySelector
   * @returns {KeyedList<LobbyParticipant>}
   */
  #createList(name, actionBySelector) {
    return new KeyedList(findElement(`#${name}-list`, HTMLElement), (participant) => participant.id, (participant) => {
      const row = cloneTemplate(`#${name}-template`);
      for (const [selector, action] of Object.entries(actionBySelector)) handleClick(selector, () => this.#moderate(action, { participant }), row);
      return row;
    });
  }

  /**
   * @param {string} action
   * @param {{participant?: LobbyParticipant, policy?: string}} [parameters]
   */
  async #moderate(action, { participant, policy } = {}) {
    this.#pendingActionCount++;
    this.#requestRender();
    await runAction(() => this.#session.moderate(action, { participantID: participant?.id, policy }));
    this.#pendingActionCount--;
    this.#requestRender();
  }
}

/**
 * @param {HTMLElement} row
 * @param {LobbyParticipant} participant
 */
function updateName(row, participant) {
  row.dataset.memberId = participant.id;
  setText('.name', getDisplayName(participant), row);
  for (const button of row.querySelectorAll('button')) button.ariaLabel = `${button.textContent}: ${getDisplayName(participant)}`;
}
