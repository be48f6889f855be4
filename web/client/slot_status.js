import { FIRST_VIDEO_SLOT_SSRC, SLOT_STATUS_BIT, SLOT_STATUS_LAYER_COUNT_SHIFT, SLOT_STATUS_REDUCED_BIT, SLOT_STATUS_SOURCE_MASK, SLOT_STATUS_SUSPENDED_BIT } from './protocol.js';

/**
 * @typedef {object} ReportedSlot
 * @property {number} slot
 * @property {number} source_id
 * @property {boolean} isSuspended
 * @property {boolean} isReduced
 */

/** Reads what a forwarder puts into the octet counts of its sender reports. See SlotStatus in api/signaling. */
export class SlotStatusReader {
  /** @type {Map<number, ReportedSlot>} The video slots that were reported since the gateway was lost. */
  slots = new Map();
  /** The demand for the session's own camera, or -1 without a status. */
  cameraLayerCount = -1;
  /** @type {Map<number, string>} Identifies each SSRC's last report, which an idle slot keeps. */
  #reports = new Map();

  /** Follows a join, a resume, and each status that a joined session has applied. */
  reset() {
    this.slots.clear();
    this.cameraLayerCount = -1;
  }

  /**
   * @param {any[]} statistics The entries of an RTCStatsReport.
   * @param {boolean} hasCurrentStatus The gateway's last viewer_status may be newer than the reports, and applies instead.
   * @returns {boolean} True if a new report has changed the status.
   */
  observeStatistics(statistics, hasCurrentStatus) {
    const encodeStatus = () => JSON.stringify([this.cameraLayerCount, ...this.slots.values()]);
    const previousStatus = encodeStatus();
    for (const { ssrc, bytesSent: octetCount, reportsSent: reportCount } of statistics.filter((entry) => entry.type === 'remote-outbound-rtp')) {
      const isNew = this.#reports.get(ssrc) !== `${reportCount} ${octetCount}`;
      this.#reports.set(ssrc, `${reportCount} ${octetCount}`);
      if (hasCurrentStatus || !isNew || !(octetCount & SLOT_STATUS_BIT)) continue;
      this.cameraLayerCount = (octetCount & ~SLOT_STATUS_BIT) >>> SLOT_STATUS_LAYER_COUNT_SHIFT;
      // Each video slot also has an SSRC for retransmissions.
      const slot = ((ssrc & 0xffff) - FIRST_VIDEO_SLOT_SSRC) / 2;
      if (slot < 0) continue;
      this.slots.set(slot, { slot, source_id: octetCount & SLOT_STATUS_SOURCE_MASK, isSuspended: Boolean(octetCount & SLOT_STATUS_SUSPENDED_BIT), isReduced: Boolean(octetCount & SLOT_STATUS_REDUCED_BIT) });
    }
    return encodeStatus() !== previousStatus;
  }
}
