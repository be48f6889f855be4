/** @import { Member } from '../client/messages.js' */
/** @import { MeetingSession } from '../client/session.js' */
/** @import { TeacherControls } from './moderation.js' */
/** @import { Stage } from './stage.js' */

import { cloneTemplate, findElement, handleClick, KeyedList, setPressed, setText, setVisible } from './dom.js';
import { getTileKey, hasMicrophoneOn, hasTile } from './layout.js';
import { defineMessages, translate } from './localization.js';
import { getDisplayName, getRoomName, renderAvatar, searchNames } from './names.js';

/** Bounds the rendering cost in an assembly. The search reaches the other members. */
const MAX_ROW_COUNT = 100;
/** @type {Record<string, string>} */
const ROLE_TEXTS = defineMessages({ teacher: 'Teacher', student: '', viewer: 'View only' });
const PERMISSION_TEXTS = defineMessages({ speak: 'May speak', muted: 'Microphone blocked' });

/** The roster panel. Raised hands come first, in the order of their raising. */
export class PeoplePanel {
  #panel = findElement('#people-panel', HTMLElement);
  #search = findElement('#people-search', HTMLInputElement);
  #rows = new KeyedList(findElement('#people-list', HTMLElement), (/** @type {Member} */ member) => member.id, (member) => this.#createRow(member));
  /** @type {WeakMap<HTMLElement, {member: Member, name: string, handRank: number, isPinned: boolean, room: number}>} The roster replaces a member that changes. */
  #renderedByRow = new WeakMap();
  #session;
  #stage;
  #teacherControls;

  /**
   * @param {MeetingSession} session
   * @param {Stage} stage
   * @param {TeacherControls} teacherControls
   */
  constructor(session, stage, teacherControls) {
    this.#stage = stage;
    this.#session = session;
    this.#teacherControls = teacherControls;
    this.#search.addEventListener('input', () => this.render());
  }

  clearLesson() {
    this.#search.value = '';
  }

  render() {
    if (this.#panel.hidden) return;
    const { members } = this.#session;
    const handQueue = members.filter((member) => member.hand_order).sort((first, second) => Number(first.hand_order) - Number(second.hand_order));
    const ordered = handQueue.concat(members.filter((member) => !member.hand_order));
    const matches = searchNames(ordered, this.#search.value);
    setText('#people-title', translate('People ({count})', { count: members.length }));
    const overflowText = matches.length > MAX_ROW_COUNT ? translate('{count} more. Search to find them.', { count: matches.length - MAX_ROW_COUNT }) : '';
    setText('#people-overflow', matches.length === 0 ? translate('Nobody here has that name.') : overflowText);
    this.#rows.render(matches.slice(0, MAX_ROW_COUNT), (row, member) => this.#updateRow(row, member, handQueue.indexOf(member) + 1));
  }

  /** @param {Member} member */
  #createRow(member) {
    const row = cloneTemplate('#person-template');
    handleClick('.actions', () => this.#teacherControls.openMemberActions(member.id), row);
    handleClick('.call-on', () => this.#teacherControls.callOn(member.id), row);
    handleClick('.mute-member', () => this.#teacherControls.moderate('stop_audio', { participant: member }), row);
    // Both buttons disappear with their effect.
    for (const selector of ['.call-on', '.mute-member']) handleClick(selector, () => findElement('.actions', HTMLElement, row).focus(), row);
    handleClick('.pin-member', () => this.#stage.togglePin(getTileKey(member, 'camera')), row);
    return row;
  }

  /**
   * @param {HTMLElement} row
   * @param {Member} member
   * @param {number} handRank From 1, or zero if the hand is down.
   */
  #updateRow(row, member, handRank) {
    const rendered = this.#renderedByRow.get(row);
    const isPinned = this.#stage.isPinned(getTileKey(member, 'camera'));
    const name = getDisplayName(member);
    const { room } = this.#session;
    if (rendered?.member === member && rendered.name === name && rendered.handRank === handRank && rendered.isPinned === isPinned && rendered.room === room) return;
    this.#renderedByRow.set(row, { member, name, handRank, isPinned, room });
    row.dataset.memberId = member.id;
    renderAvatar(findElement('.avatar', HTMLElement, row), member);
    setText('.name', member === this.#session.self ? translate('{name} (you)', { name }) : name, row);
    const details = [
      translate(ROLE_TEXTS[member.role]),
      member.room && getRoomName(member.room),
      handRank > 0 && translate('Hand {rank}', { rank: handRank }),
      member.microphone && member.screen_audio_only && translate('Shares the screen’s sound'),
      member.spotlighted && translate('In the spotlight'),
      member.captioner && translate('Types captions'),
      member.permission && translate(PERMISSION_TEXTS[member.permission]),
    ];
    setText('.detail', details.filter(Boolean).join(' · '), row);
    const isTeacher = this.#session.self?.role === 'teacher';
    const canModerate = isTeacher && member.role !== 'teacher';
    const canCallOn = canModerate && handRank > 0 && member.permission !== 'muted';
    setVisible('.raised-hand', handRank > 0 && !canCallOn, row);
    setVisible('.has-camera', Boolean(member.camera) && handRank === 0, row);
    setVisible('.has-microphone', hasMicrophoneOn(member) && !canModerate, row);
    const isInOwnRoom = (member.room ?? 0) === room;
    /** @type {(selector: string, isVisible: boolean, label: string) => unknown} */
    const renderButton = (selector, isVisible, label) => Object.assign(findElement(selector, HTMLElement, row), { hidden: !isVisible, ariaLabel: label });
    renderButton('.call-on', canCallOn, isInOwnRoom ? translate('Call on {name}', { name }) : translate('Join and call on {name}', { name }));
    setText('.call-on', isInOwnRoom ? translate('Call on') : translate('Join and call on'), row);
    renderButton('.mute-member', canModerate && Boolean(member.microphone || member.permission === 'speak'), member.microphone ? translate('Mute {name}', { name }) : translate('End the turn of {name}', { name }));
    findElement('.mute-member', HTMLElement, row).classList.toggle('silent', !hasMicrophoneOn(member));
    renderButton('.pin-member', hasTile(member) && isInOwnRoom, translate('Pin to the stage: {name}', { name }));
    renderButton('.actions', isTeacher, translate('Actions for {name}', { name }));
    setPressed('.pin-member', isPinned, row);
  }
}
