// Chooses what the stage shows. It has no I/O.

/** @import { Member, SpareTile } from '../client/messages.js' */

import { getSourceID } from '../client/sources.js';

/**
 * @typedef {object} View The participant's choices. A key names a tile across its member's sessions.
 * @property {'speaker' | 'gallery'} mode
 * @property {number} pageIndex
 * @property {string[]} pinnedKeys
 * @property {string[]} dismissedKeys The screens and spotlights that existed when the gallery was chosen. Any other interrupts it.
 * @property {boolean} isSideEnlarged
 * @property {import('./zoom.js').SavedZoom & {key: string}} [zoom] That of the main screen before a reload.
 */

/**
 * @typedef {object} StageTile
 * @property {string} key
 * @property {Member} member
 * @property {'camera' | 'screen'} kind
 * @property {number} sourceID
 * @property {number} maxLayer
 * @property {boolean} isSelf
 * @property {boolean} [followsSpeaker]
 * @property {SpareTile} [spare]
 */

/**
 * @typedef {object} Layout
 * @property {'speaker' | 'gallery'} mode
 * @property {StageTile[]} main A screen, else the pinned and spotlighted members, else the speaker. Empty in a gallery without a screen.
 * @property {StageTile[]} side The pinned and spotlighted members beside a screen.
 * @property {StageTile[]} others One page of the remaining tiles.
 * @property {string[]} presentedKeys The screens and spotlights that interrupt a gallery.
 * @property {number} pageIndex
 * @property {number} pageCount
 */

/**
 * @typedef {object} ScreenLimits
 * @property {number} mainLayer
 * @property {number} stripSize The thumbnails beside the main tiles.
 * @property {number} reservedTileCount The servers reserve capacity for these at the join.
 * @property {number} gallerySize A forwarder admits tiles beyond the reserved ones when they are shown.
 */

/** @type {ScreenLimits} */
export const LAPTOP_LIMITS = { mainLayer: 2, stripSize: 5, reservedTileCount: 16, gallerySize: 32 };
/** @type {ScreenLimits} */
export const PHONE_LIMITS = { mainLayer: 1, stripSize: 3, reservedTileCount: 6, gallerySize: 6 };
/** @type {View} */
export const DEFAULT_VIEW = { mode: 'speaker', pageIndex: 0, pinnedKeys: [], dismissedKeys: [], isSideEnlarged: false };
/** The most pinned and spotlighted members that are shown large. */
export const MAX_FEATURED_COUNT = 4;

/**
 * @param {ScreenLimits} limits
 * @returns {{slotLayers: number[], maxSlotCount: number}} Options of a MeetingSession. A narrow window can be enlarged later.
 */
export function getSlotOptions(limits) {
  return { slotLayers: [limits.mainLayer, ...Array(limits.reservedTileCount - 1).fill(0)], maxSlotCount: LAPTOP_LIMITS.gallerySize };
}

/**
 * Each level halves the reserved tiles. The main tile has 360p.
 * @param {ScreenLimits} limits
 * @param {number} cpuLimitLevel
 * @returns {ScreenLimits}
 */
export function applyCPULimit(limits, cpuLimitLevel) {
  if (cpuLimitLevel === 0) return limits;
  const reduceCount = (/** @type {number} */ count) => Math.max(count >> cpuLimitLevel, 2);
  return { ...limits, mainLayer: 1, stripSize: reduceCount(limits.stripSize), gallerySize: reduceCount(limits.reservedTileCount) };
}

/**
 * @param {{id: string}} member
 * @param {'camera' | 'screen'} kind
 */
export function getTileKey({ id }, kind) {
  return `${kind} ${id}`;
}

/**
 * @param {{members: Member[], self?: Member, speaker: {current: number, previous: number}}} meeting
 * @param {View} view
 * @param {ScreenLimits} limits
 * @param {boolean} [isFullScreen] A screen then displaces the thumbnails.
 * @returns {Layout}
 */
export function computeLayout({ members, self, speaker }, view, limits, isFullScreen = false) {
  const candidates = listCandidates(members, self, view.pinnedKeys);
  const remote = candidates.filter((tile) => !tile.isSelf);
  const pinned = view.pinnedKeys.flatMap((key) => candidates.find((tile) => tile.key === key) ?? []);
  const screens = remote.filter((tile) => tile.kind === 'screen');
  const spotlighted = remote.filter((tile) => tile.kind === 'camera' && tile.member.spotlighted);
  // A teacher who spotlights somebody keeps watching the class.
  const presentedKeys = [...screens, ...(self?.role === 'teacher' ? [] : spotlighted)].map(({ key }) => key);
  const mode = presentedKeys.every((key) => view.dismissedKeys.includes(key)) ? view.mode : 'speaker';
  const screen = pinned.findLast((tile) => tile.kind === 'screen') ?? screens.at(0);
  const featured = mode === 'gallery' ? [] : [...new Set([...pinned, ...spotlighted])].filter((tile) => tile !== screen).slice(0, MAX_FEATURED_COUNT);
  let main = screen ? [screen] : featured;
  const followsSpeaker = main.length === 0 && mode === 'speaker';
  if (followsSpeaker) main = listSpeakerTile(remote.length > 0 ? remote : candidates, speaker);
  const side = screen ? featured : [];
  const remaining = screen && isFullScreen && mode === 'speaker' ? [] : candidates.filter((tile) => !main.includes(tile) && !side.includes(tile));
  const pageSize = getPageSize(mode, main.length, side.length, limits);
  const pageCount = Math.max(Math.ceil(remaining.length / pageSize), 1);
  const pageIndex = Math.min(view.pageIndex, pageCount - 1);
  const page = remaining.slice(pageIndex * pageSize, (pageIndex + 1) * pageSize);
  const spare = followsSpeaker ? selectSpareTile(candidates.slice(pageIndex * pageSize, (pageIndex + 1) * pageSize + 1), page) : undefined;
  /** @type {(tiles: StageTile[], layer: number) => StageTile[]} */
  const assignLayer = (tiles, layer) => tiles.map((tile) => ({ ...tile, maxLayer: Math.min(layer, limits.mainLayer) }));
  return {
    mode,
    main: assignLayer(main, getGridLayer(main.length)).map((tile) => ({ ...tile, followsSpeaker, spare })),
    side: assignLayer(side, 1),
    others: assignLayer(page, main.length > 0 ? 0 : getGridLayer(page.length)),
    presentedKeys,
    pageIndex,
    pageCount,
  };
}

/**
 * @param {StageTile[]} candidates The tiles that the page can have for any speaker.
 * @param {StageTile[]} page
 * @returns {SpareTile | undefined}
 */
function selectSpareTile(candidates, page) {
  const cameras = candidates.filter((tile) => !tile.isSelf && tile.kind === 'camera' && tile.member.camera);
  const index = cameras.findIndex((tile) => !page.includes(tile));
  return index < 0 ? undefined : { source_id: cameras[index].sourceID, index, surplus_id: cameras.at(-1)?.sourceID };
}

/**
 * @param {'speaker' | 'gallery'} mode
 * @param {number} mainCount
 * @param {number} sideCount
 * @param {ScreenLimits} limits
 */
function getPageSize(mode, mainCount, sideCount, limits) {
  if (mainCount === 0) return limits.gallerySize;
  const freeSlotCount = limits.reservedTileCount - mainCount - sideCount;
  return mode === 'gallery' ? Math.min(freeSlotCount, limits.gallerySize) : Math.min(Math.max(limits.stripSize - sideCount, 1), freeSlotCount);
}

/** @param {number} tileCount */
function getGridLayer(tileCount) {
  if (tileCount <= 2) return 2;
  return tileCount <= 4 ? 1 : 0;
}

/** @param {Member} member A shared screen's sound uses the source `microphone` too. */
export function hasMicrophoneOn(member) {
  return Boolean(member.microphone) && !member.screen_audio_only;
}

/**
 * @param {Member[]} members
 * @returns {Member[]} Those who share a screen, teachers first. The first one has the stage of a member without a pinned screen.
 */
export function listPresenters(members) {
  return members.filter((member) => member.screen).sort((first, second) => Number(second.role === 'teacher') - Number(first.role === 'teacher'));
}

/**
 * @param {string[]} pinnedKeys
 * @param {string} key
 * @param {Member[]} members
 * @returns {string[]} Beyond MAX_FEATURED_COUNT, key replaces the oldest pin without a tile, or else the oldest.
 */
export function addPin(pinnedKeys, key, members) {
  const presentKeys = new Set(listCandidates(members, undefined, []).map((tile) => tile.key));
  const replacedKey = pinnedKeys.length < MAX_FEATURED_COUNT ? undefined : (pinnedKeys.find((other) => !presentKeys.has(other)) ?? pinnedKeys[0]);
  return [...pinnedKeys.filter((other) => other !== replacedKey), key];
}

/** @param {Member} member */
export function hasTile(member) {
  return member.role !== 'viewer' || Boolean(member.camera || member.microphone || member.spotlighted);
}

/**
 * The order does not depend on who speaks, so tiles keep their positions.
 * @param {Member[]} members
 * @param {Member | undefined} self
 * @param {string[]} pinnedKeys
 * @returns {StageTile[]} Teachers' screens, students' screens, the participant, teachers and featured members, cameras, then members without video.
 */
function listCandidates(members, self, pinnedKeys) {
  /** @type {(member: Member, kind: 'camera' | 'screen') => StageTile} */
  const createTile = (member, kind) => ({ key: getTileKey(member, kind), member, kind, sourceID: getSourceID(member, kind), maxLayer: 0, isSelf: member === self });
  const screens = listPresenters(members).map((member) => createTile(member, 'screen'));
  /** @type {StageTile[][]} */
  const camerasByRank = [[], [], [], []];
  for (const tile of members.filter(hasTile).map((member) => createTile(member, 'camera'))) camerasByRank[getRank(tile, pinnedKeys)].push(tile);
  return screens.concat(...camerasByRank);
}

/**
 * @param {StageTile} tile
 * @param {string[]} pinnedKeys
 */
function getRank({ key, member, isSelf }, pinnedKeys) {
  if (isSelf) return 0;
  if (member.role === 'teacher' || member.spotlighted || pinnedKeys.includes(key)) return 1;
  return member.camera ? 2 : 3;
}

/**
 * @param {StageTile[]} tiles
 * @param {{current: number, previous: number}} speaker
 * @returns {StageTile[]} At most one camera. A large preview of the participant's own screen would repeat itself in the capture.
 */
function listSpeakerTile(tiles, speaker) {
  const cameras = tiles.filter((tile) => tile.kind === 'camera');
  const tile = cameras.find(({ member }) => member.index === speaker.current) ?? cameras.find(({ member }) => member.index === speaker.previous);
  return tile ? [tile] : cameras.slice(0, 1);
}
