/** A source without a second picture, such as a still screen, is shown after this time. */
const SINGLE_FRAME_TIMEOUT_MS = 250;

/** Firefox lists a slot's new source before the track has that picture. The track has it once the next one is listed. */
export class FrameGate {
  /** @type {{source: number, rtpTimestamp: number, timeMs: number} | undefined} */
  #firstFrame;

  /**
   * @param {{source: number, rtpTimestamp: number} | undefined} newest The slot's newest contributing source.
   * @param {number} timeMs
   * @returns {number | undefined} The source that the track shows, if that is certain.
   */
  findShownSource(newest, timeMs) {
    if (!newest) return undefined;
    const { source, rtpTimestamp } = newest;
    if (this.#firstFrame?.source !== source) this.#firstFrame = { source, rtpTimestamp, timeMs };
    return rtpTimestamp !== this.#firstFrame.rtpTimestamp || timeMs - this.#firstFrame.timeMs >= SINGLE_FRAME_TIMEOUT_MS ? source : undefined;
  }
}
