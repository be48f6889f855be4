/** @import { AbsencePolicy, Action, LobbyParticipant, Member } from '../client/messages.js' */
/** @import { ActionParameters, MeetingSession } from '../client/session.js' */
/** @import { ActionTracker } from './actions.js' */
/** @import { Choice } from './dialog.js' */

import { MAX_SPOTLIGHT_COUNT } from '../client/galemeet.js';
import { REACTION_TIME_MS, recordStateChange } from './click_guard.js';
import { openChoiceDialog } from './dialog.js';
import { cloneTemplate, findElement, handleClick, KeyedList, setText, setVisible, showNotice } from './dom.js';
import { hasTile } from './layout.js';
import { defineMessages, translate } from './localization.js';
import { describeRoomEntry, getDisplayName, getRoomName } from './names.js';

/** Each setting, with the actions that turn it on and off. */
const SETTING_ACTIONS = /** @type {const} */ ([
  ['mute_all', 'mute_all', 'unmute_all'],
  ['lobby', 'enable_lobby', 'disable_lobby'],
  ['locked', 'lock', 'unlock'],
  ['chat_disabled', 'disable_chat', 'enable_chat'],
  ['cameras_disabled', 'disable_cameras', 'enable_cameras'],
  ['screens_disabled', 'disable_screens', 'enable_screens'],
  ['automatic_captions', 'enable_automatic_captions', 'disable_automatic_captions'],
]);

/** @type {Record<string, string>} */
const ACTION_LABELS = defineMessages({
  stop_audio: 'Mute',
  stop_all_audio: 'Mute all',
  mute: 'Block microphone',
  reset_permission: 'Unblock microphone',
  allow_to_speak: 'Ask to speak',
  spotlight: 'Spotlight for everyone',
  unspotlight: 'Remove spotlight',
  lower_hand: 'Lower hand',
  stop_video: 'Stop video',
  remove: 'Remove',
  ban: 'Remove and ban',
  unban: 'Lift ban',
  admit: 'Admit',
  admit_all: 'Admit all',
  end: 'End for all',
  mute_all: 'Keep all students muted',
  unmute_all: 'Let all students speak',
  enable_lobby: 'Turn on the lobby',
  disable_lobby: 'Turn off the lobby',
  lock: 'Lock the meeting',
  unlock: 'Unlock the meeting',
  disable_chat: 'Turn off the students’ chat',
  enable_chat: 'Allow the students’ chat',
  disable_cameras: 'Turn off the students’ cameras',
  enable_cameras: 'Allow the students’ cameras',
  disable_screens: 'Let only teachers share screens',
  enable_screens: 'Let students share screens',
  start_recording: 'Start recording',
  pause_recording: 'Pause recording',
  stop_recording: 'Stop recording',
  set_teacher_absence: 'Change what happens if no teacher is left',
  open_rooms: 'Open rooms',
  close_rooms: 'Close rooms',
  set_room_timer: 'Change the timer',
  move_to_room: 'Move to another room',
  open_poll: 'Start poll',
  close_poll: 'End poll',
  allow_captions: 'Allow typing captions',
  revoke_captions: 'Stop their captions',
  enable_automatic_captions: 'Turn on automatic captions',
  disable_automatic_captions: 'Turn off automatic captions',
});
const DESTRUCTIVE_ACTIONS = ['remove', 'ban', 'end'];
/** A repetition of these would shuffle the groups again, extend the timer again, or replace the poll. */
const UNREPEATABLE_ACTIONS = ['open_rooms', 'set_room_timer', 'open_poll'];
const KEY_PREFIX = 'moderate';

/** A teacher's settings, lobby and actions on members. The servers enforce them. */
export class TeacherControls {
  #absenceSelect = findElement('#setting-teacher_absence', HTMLSelectElement);
  #lobbyRows = this.#createList('lobby', { '.admit': 'admit', '.deny': 'remove' });
  #bannedRows = this.#createList('banned', { '.unban': 'unban' });
  /** @type {{version?: number, timeMs: number}[]} The renderings of the lobby, from the newest that the teacher can have noticed. */
  #lobbyHistory = [];
  #announcedLobbyCount = 0;
  /** @type {Set<string>} */
  #announcedHandIDs = new Set();
  #session;
  #actions;
  #writeTo;

  /**
   * @param {MeetingSession} session
   * @param {ActionTracker} actions
   * @param {(member: Member) => void} writeTo Starts a private message.
   */
  constructor(session, actions, writeTo) {
    this.#writeTo = writeTo;
    this.#actions = actions;
    this.#session = session;
    for (const [name, enableAction, disableAction] of SETTING_ACTIONS) {
      const checkbox = findElement(`#setting-${name}`, HTMLInputElement);
      checkbox.addEventListener('change', () => {
        // The box shows neither state until the action is enforced or refused.
        checkbox.indeterminate = true;
        this.moderate(checkbox.checked ? enableAction : disableAction);
      });
    }
    this.#absenceSelect.addEventListener('change', () => this.moderate('set_teacher_absence', { policy: /** @type {AbsencePolicy} */ (this.#absenceSelect.value) }));
    handleClick('#admit-all', ({ timeStamp }) => this.moderate('admit_all', { lobbyVersion: this.#trimLobbyHistory(timeStamp)[0]?.version }));
    // A closed tab has no later page that could report the action.
    addEventListener('beforeunload', (event) => this.isApplying() && event.preventDefault());
    handleClick('#end-meeting', () => openChoiceDialog(translate('End the meeting for everyone?'), [this.createChoice('end')]));
    handleClick('#mute-all', async () => (await this.moderate('stop_all_audio')) && showNotice(translate('All students are muted.')));
  }

  isApplying() {
    return this.#actions.isPending(KEY_PREFIX);
  }

  render() {
    const { self, settings, lobby, bans } = this.#session;
    setVisible('#teacher-controls', self?.role === 'teacher');
    if (!this.isApplying()) {
      for (const [name] of SETTING_ACTIONS) {
        const [checkbox, checked] = [findElement(`#setting-${name}`, HTMLInputElement), settings[name] ?? false];
        if (checkbox.checked !== checked && !checkbox.indeterminate && checkbox.offsetParent) recordStateChange(checkbox);
        Object.assign(checkbox, { checked, indeterminate: false });
      }
      this.#absenceSelect.value = settings.teacher_absence ?? 'continue';
    }
    if (lobby.count > this.#announcedLobbyCount) showNotice(translate('{count} waiting in the lobby.', { count: lobby.count }));
    this.#announcedLobbyCount = lobby.count;
    if (self?.role === 'teacher') this.#announceRaisedHands();
    this.#lobbyHistory = lobby.count > 0 ? [...this.#trimLobbyHistory(performance.now()), { version: lobby.version, timeMs: performance.now() }] : [];
    setVisible('#lobby', lobby.count > 0);
    setText('#lobby-title', translate('Lobby ({count})', { count: lobby.count }));
    this.#lobbyRows.render(lobby.participants ?? [], updateName);
    setVisible('#bans', bans.length > 0);
    this.#bannedRows.render(bans, updateName);
  }

  /** @param {number} nowMs */
  #trimLobbyHistory(nowMs) {
    const noticedCount = this.#lobbyHistory.filter(({ timeMs }) => nowMs - timeMs >= REACTION_TIME_MS).length;
    return this.#lobbyHistory.slice(Math.max(noticedCount - 1, 0));
  }

  #announceRaisedHands() {
    const raised = this.#session.members.filter((member) => member.hand_order);
    const added = raised.filter(({ id }) => !this.#announcedHandIDs.has(id));
    if (added.length === 1 && added[0].room) showNotice(translate('Help requested in room {room}: {name}', { room: added[0].room, name: getDisplayName(added[0]) }));
    else if (added.length === 1) showNotice(translate('Hand raised: {name}', { name: getDisplayName(added[0]) }));
    else if (added.length > 1) showNotice(translate('{count} hands raised.', { count: added.length }));
    this.#announcedHandIDs = new Set(raised.map(({ id }) => id));
  }

  /** @param {string} memberID */
  openMemberActions(memberID) {
    const { members } = this.#session;
    const member = members.find(({ id }) => id === memberID);
    if (!member) return;
    const canModerate = member.role !== 'teacher';
    const availability = {
      allow_to_speak: canModerate && member.permission !== 'muted' && (!member.microphone || member.hand_order),
      stop_audio: canModerate && (member.microphone || member.permission === 'speak'),
      lower_hand: member.hand_order,
      spotlight: hasTile(member) && !member.spotlighted,
      unspotlight: member.spotlighted,
      mute: canModerate && member.permission !== 'muted',
      reset_permission: canModerate && member.permission === 'muted',
      stop_video: canModerate && (member.camera || member.screen),
      allow_captions: canModerate && !member.captioner,
      revoke_captions: canModerate && member.captioner,
      remove: canModerate,
      ban: canModerate,
    };
    const choices = Object.entries(availability).filter(([, isAvailable]) => isAvailable).map(([action]) => this.createChoice(action, member));
    const callChoice = choices.find(({ value }) => value === 'allow_to_speak');
    if (callChoice) callChoice.onSelect = () => this.callOn(memberID);
    if (callChoice && (member.room ?? 0) !== this.#session.room) callChoice.label = translate('Join and call on');
    if (canModerate && this.#session.rooms) choices.unshift({ ...this.createChoice('move_to_room'), onSelect: () => this.openRoomChoices(member) });
    if (member !== this.#session.self) choices.unshift({ value: 'message', label: translate('Send a private message'), isDestructive: false, onSelect: () => this.#writeTo(member) });
    openChoiceDialog(getDisplayName(member), choices);
  }

  /** @param {string} memberID The teacher enters that member's room first. */
  async callOn(memberID) {
    const session = this.#session;
    const findMember = () => session.members.find(({ id }) => id === memberID);
    const room = findMember()?.room ?? 0;
    if (findMember() && room !== session.room && !(await this.#actions.runAction({ key: 'room', label: describeRoomEntry(room) }, () => session.enterRoom(room)))) return;
    const participant = findMember();
    // The gateway's refusal would not name the block, which another teacher may just have set.
    if (participant?.permission === 'muted') showNotice(translate('The microphone of {name} is blocked. Unblock it first.', { name: getDisplayName(participant) }));
    else if (participant) await this.moderate('allow_to_speak', { participant });
  }

  /**
   * @param {() => unknown} leaveMeeting
   * @returns {boolean} True if leaving would end the meeting for other members, in which case a dialog has opened.
   */
  confirmFinalLeave(leaveMeeting) {
    const { self, members, settings } = this.#session;
    if (self?.role !== 'teacher' || settings.teacher_absence !== 'end' || members.length === 1 || members.some((member) => member !== self && member.role === 'teacher')) return false;
    openChoiceDialog(translate('You are the last teacher. If you leave, the meeting ends for everyone.'), [{ value: 'leave', label: translate('Leave'), isDestructive: true, onSelect: leaveMeeting }]);
    return true;
  }

  /** @param {Member} member */
  openRoomChoices(member) {
    const rooms = [...Array((this.#session.rooms?.count ?? 0) + 1).keys()].filter((room) => room !== (member.room ?? 0));
    openChoiceDialog(getDisplayName(member), rooms.map((room) => ({
      value: String(room), label: getRoomName(room), isDestructive: false, onSelect: () => this.moderate('move_to_room', { participant: member, room }),
    })));
  }

  /**
   * @param {string} action A key of ACTION_LABELS.
   * @param {Member} [participant]
   * @returns {Choice}
   */
  createChoice(action, participant) {
    return { value: action, label: translate(ACTION_LABELS[action]), isDestructive: DESTRUCTIVE_ACTIONS.includes(action), onSelect: () => this.moderate(action, { participant }) };
  }

  /**
   * @param {string} name Names the list and its template.
   * @param {Record<string, string>} actionBySelector
   * @returns {KeyedList<LobbyParticipant>}
   */
  #createList(name, actionBySelector) {
    return new KeyedList(findElement(`#${name}-list`, HTMLElement), (participant) => participant.id, (participant) => {
      const row = cloneTemplate(`#${name}-template`);
      for (const [selector, action] of Object.entries(actionBySelector)) handleClick(selector, () => this.moderate(action, { participant }), row);
      return row;
    });
  }

  /**
   * @param {string} action
   * @param {{participant?: LobbyParticipant, label?: string} & ActionParameters} [parameters]
   * @returns {Promise<boolean>} True once the action is enforced.
   */
  async moderate(action, { participant, label = translate(ACTION_LABELS[action]), ...parameters } = {}) {
    if (action === 'spotlight' && this.#session.members.filter((member) => member.spotlighted).length >= MAX_SPOTLIGHT_COUNT) {
      showNotice(translate('The spotlight holds {count} people. Remove one of them first.', { count: MAX_SPOTLIGHT_COUNT }));
      return false;
    }
    const description = { key: `${KEY_PREFIX} ${action} ${participant?.id ?? ''}`, label, name: participant && getDisplayName(participant) };
    if (UNREPEATABLE_ACTIONS.includes(action) && this.#actions.isPending(description.key)) return false;
    const isEnforced = await this.#actions.runAction(description, () => this.#session.moderate(/** @type {Action} */ (action), { participantID: participant?.id, ...parameters }));
    if (isEnforced && action === 'unban' && this.#session.settings.locked) {
      showNotice(translate('The ban is lifted, but {name} cannot return while the meeting is locked.', { name: description.name ?? '' }));
    }
    return isEnforced;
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
