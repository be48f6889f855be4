/** @typedef {'microphone' | 'camera' | 'screen'} SourceKind */

/**
 * A video source to receive. A list of requests has the highest priority first.
 * @typedef {object} TileRequest
 * @property {number} sourceID
 * @property {number} maxLayer 0 is 180p, 1 is 360p and 2 is 720p.
 * @property {boolean} [followsSpeaker] While no gateway runs, the forwarder then replaces the source with each new speaker's camera.
 * @property {import('./messages.js').SpareTile} [spare] How the other tiles change then.
 */

/**
 * The order is that of the sending media sections, and gives the low bits of a source ID.
 * @type {readonly SourceKind[]}
 */
export const SOURCE_KINDS = ['microphone', 'camera', 'screen'];

/** By the contentHint of a screen's track. */
export const SCREEN_FRAME_RATES = { detail: 10, motion: 30 };

const SOURCE_IDS_PER_MEMBER = 4;
/** The low bits of a camera that the forwarder has selected for a tile that follows the speaker. */
const SELECTED_CAMERA_BITS = 3;

/**
 * @param {{index: number}} member
 * @param {SourceKind} kind
 * @returns {number}
 */
export function getSourceID(member, kind) {
  return member.index * SOURCE_IDS_PER_MEMBER + SOURCE_KINDS.indexOf(kind);
}

/**
 * @param {number} sourceID
 * @returns {SourceKind}
 */
export function getSourceKind(sourceID) {
  return SOURCE_KINDS[sourceID % SOURCE_IDS_PER_MEMBER];
}

/**
 * @param {SourceKind} kind
 * @param {MediaStreamTrack | null} track
 */
export function validateSource(kind, track) {
  if (!SOURCE_KINDS.includes(kind)) throw new TypeError(`kind is ${kind}; expected one of ${SOURCE_KINDS.join(', ')}`);
  const trackKind = kind === 'microphone' ? 'audio' : 'video';
  if (track !== null && track?.kind !== trackKind) throw new TypeError(`track is ${track?.kind ?? track}; expected null or a MediaStreamTrack of kind ${trackKind}`);
}

/** @param {TileRequest[]} requests A gateway ends the session at a subscription that it cannot decode. */
export function validateTileRequests(requests) {
  for (const { sourceID, maxLayer, spare } of requests) {
    if (sourceID !== sourceID >>> 0) throw new TypeError(`sourceID is the ${typeof sourceID} ${sourceID}; expected a result of getSourceID`);
    if (![0, 1, 2].includes(maxLayer)) throw new TypeError(`maxLayer is ${JSON.stringify(maxLayer)}; expected 0, 1 or 2`);
    const { source_id: spareID = 1, surplus_id: surplusID = 1, index = 0 } = spare ?? {};
    if (index !== (index & 0xff) || [spareID, surplusID].some((id) => id !== id >>> 0 || getSourceKind(id) !== 'camera')) {
      throw new TypeError(`spare is ${JSON.stringify(spare)}; expected source IDs of cameras and an index from 0 to 255`);
    }
  }
}

/**
 * Maps requests to slots. A source keeps its slot, because changing it costs a keyframe.
 * @param {TileRequest[]} requests Duplicates, and requests beyond slotCount, are dropped.
 * @param {{slot: number, source_id: number}[]} previousTiles
 * @param {number} slotCount
 * @returns {import('./messages.js').Tile[]}
 */
export function assignSlots(requests, previousTiles, slotCount) {
  const acceptedRequests = requests
    .filter((request, index) => requests.findIndex((other) => other.sourceID === request.sourceID) === index)
    .slice(0, slotCount);
  const previousSlots = new Map(previousTiles.map((tile) => [tile.source_id, tile.slot]));
  const keptSlots = new Set(acceptedRequests.map((request) => previousSlots.get(request.sourceID)));
  const freeSlots = [...Array(slotCount).keys()].filter((slot) => !keptSlots.has(slot));
  let freeSlotIndex = 0;
  return acceptedRequests.map((request) => ({
    slot: previousSlots.get(request.sourceID) ?? freeSlots[freeSlotIndex++],
    source_id: request.sourceID,
    max_layer: request.maxLayer,
    ...(request.followsSpeaker && { follows_speaker: true }),
    ...(request.spare && { spare: request.spare }),
  }));
}

/** @param {number} sourceID */
export function getMemberIndex(sourceID) {
  return Math.floor(sourceID / SOURCE_IDS_PER_MEMBER);
}

/** @param {number | undefined} sourceID */
export function isSelectedCamera(sourceID) {
  return (sourceID ?? 0) % SOURCE_IDS_PER_MEMBER === SELECTED_CAMERA_BITS;
}
