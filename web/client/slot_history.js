/** @import { Tile } from './messages.js' */

/** Covers a subscription's way to the forwarder, and the pictures that are still in flight or buffered then. */
const SETTLE_TIME_MS = 1000;

/**
 * Decides when a slot's track shows its tile's source. The newest picture proves that only if no other source
 * can follow it. After the subscriptions A, B, A, a picture of A may be from the first one, with B still to come.
 */
export class SlotHistory {
  /** @type {Map<number, {sourceIDs: number[], settleTime: number, displacedID: number}>} The sources since the slot's last proven picture. */
  #slots = new Map();

  /** @param {Tile[]} tiles The new subscription. */
  recordTiles(tiles) {
    for (const { slot, source_id: sourceID } of tiles) {
      const sourceIDs = this.#slots.get(slot)?.sourceIDs ?? [];
      if (sourceIDs.at(-1) === sourceID) continue;
      const settleTime = sourceIDs.includes(sourceID) ? performance.now() + SETTLE_TIME_MS : 0;
      this.#slots.set(slot, { sourceIDs: [...sourceIDs.filter((id) => id !== sourceID), sourceID], settleTime, displacedID: sourceIDs.at(-1) ?? 0 });
    }
  }

  /**
   * @param {Tile} tile
   * @param {(sourceID: number) => MediaStreamTrack | null} getTrack Returns the slot's track if its newest picture is from sourceID.
   * @param {MediaStreamTrack | undefined} previousTrack The last result for the tile's source.
   * @returns {MediaStreamTrack | undefined}
   */
  selectTrack({ slot, source_id: sourceID }, getTrack, previousTrack) {
    const history = this.#slots.get(slot);
    if (!history || performance.now() < history.settleTime) return undefined;
    const track = getTrack(sourceID);
    if (track) history.sourceIDs = [sourceID];
    // Signaling that stalls for longer than SETTLE_TIME_MS lets the displaced source arrive after all.
    return track ?? (getTrack(history.displacedID) === previousTrack ? undefined : previousTrack);
  }
}
