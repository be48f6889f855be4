// Chooses what the stage shows. It has no I/O.

/** @import { Member } from '../client/messages.js' */

import { getSourceID } from '../client/sources.js';

/**
 * @typedef {object} View
 * @property {'speaker' | 'gallery'} mode
 * @property {number} pageIndex
 * @property {number} pinnedSourceID Zero if nothing is pinned.
 */

/**
 * @typedef {object} StageTile
 * @property {Member} member
 * @property {'camera' | 'screen'} kind
 * @property {number} sourceID
 * @property {number} maxLayer
 * @property {boolean} isSelf
 */

/** @typedef {{main: StageTile | null, others: StageTile[], pageIndex: number, pageCount: number}} Layout */
/** @typedef {{mainLayer: number, stripSize: number, gallerySize: number}} ScreenLimits */

/** @type {ScreenLimits} */
export const LAPTOP_LIMITS = { mainLayer: 2, stripSize: 5, gallerySize: 16 };
/** @type {ScreenLimits} */
export const PHONE_LIMITS = { mainLayer: 1, stripSize: 3, gallerySize: 6 };

/**
 * @param {ScreenLimits} limits
 * @returns {number[]} The slots that every view within limits fits.
 */
export function getSlotLayers(limits) {
  return [limits.mainLayer, ...Array(limits.gallerySize - 1).fill(0)];
}

/**
 * @param {{members: Member[], self?: Member, speaker: {current: number, previous: number}}} meeting
 * @param {View} view
 * @param {ScreenLimits} limits
 * @returns {Layout}
 */
export function computeLayout({ members, self, speaker }, view, limits) {
  const candidates = listCandidates(members, self);
  const main = selectMainTile(candidates, view, speaker);
  const remaining = candidates.filter((tile) => tile !== main);
  const pageSize = main ? limits.stripSize : limits.gallerySize;
  const pageCount = Math.max(Math.ceil(remaining.length / pageSize), 1);
  const pageIndex = Math.min(view.pageIndex, pageCount - 1);
  const page = remaining.slice(pageIndex * pageSize, (pageIndex + 1) * pageSize);
  const pageLayer = main ? 0 : Math.min(getGalleryLayer(page.length), limits.mainLayer);
  return {
    main: main && { ...main, maxLayer: limits.mainLayer },
    others: page.map((tile) => ({ ...tile, maxLayer: pageLayer })),
    pageIndex,
    pageCount,
  };
}

/** @param {number} tileCount */
function getGalleryLayer(tileCount) {
  if (tileCount <= 2) return 2;
  return tileCount <= 4 ? 1 : 0;
}

/** @param {Member} member */
export function hasTile(member) {
  return member.role !== 'viewer' || Boolean(member.camera || member.microphone);
}

/**
 * The order does not depend on who speaks, so tiles keep their positions.
 * @param {Member[]} members
 * @param {Member | undefined} self
 * @returns {StageTile[]} Other teachers' screens, students' screens, the participant, teachers, cameras, then members without video.
 */
function listCandidates(members, self) {
  /** @type {(member: Member, kind: 'camera' | 'screen') => StageTile} */
  const createTile = (member, kind) => ({ member, kind, sourceID: getSourceID(member, kind), maxLayer: 0, isSelf: member === self });
  const screens = members.filter((member) => member.screen && member !== self).map((member) => createTile(member, 'screen'));
  screens.sort((first, second) => Number(second.member.role === 'teacher') - Number(first.member.role === 'teacher'));
  /** @type {StageTile[][]} */
  const camerasByRank = [[], [], [], []];
  for (const member of members) {
    if (hasTile(member)) camerasByRank[getRank(member, self)].push(createTile(member, 'camera'));
  }
  return screens.concat(...camerasByRank);
}

/**
 * @param {Member} member
 * @param {Member | undefined} self
 */
function getRank(member, self) {
  if (member === self) return 0;
  if (member.role === 'teacher') return 1;
  return member.camera ? 2 : 3;
}

/**
 * @param {StageTile[]} candidates
 * @param {View} view
 * @param {{current: number, previous: number}} speaker
 * @returns {StageTile | null}
 */
function selectMainTile(candidates, view, speaker) {
  const pinned = candidates.find((tile) => tile.sourceID === view.pinnedSourceID);
  if (pinned || view.mode === 'gallery') return pinned ?? null;
  const remote = candidates.filter((tile) => !tile.isSelf);
  return (
    remote.find((tile) => tile.kind === 'screen') ??
    remote.find((tile) => tile.member.index === speaker.current) ??
    remote.find((tile) => tile.member.index === speaker.previous) ??
    remote[0] ??
    candidates[0] ??
    null
  );
}
