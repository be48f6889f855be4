/** @import { MeetingSession } from '../client/session.js' */

const POLL_INTERVAL_MS = 1000;
/** A failover takes less. */
const MAX_IDLE_POLL_COUNT = 3;

/** Finds the received tracks whose pictures have stopped, as after the crash of a member's tab, long before that member expires. */
export class FreezeMonitor {
  /** @type {Map<string, {frameCount: number, idlePollCount: number}>} By track ID. */
  #statesByTrackID = new Map();

  /**
   * @param {MeetingSession} session
   * @param {() => void} onChange
   */
  constructor(session, onChange) {
    const timer = setInterval(async () => {
      if (session.state === 'ended') return clearInterval(timer);
      if (this.#observeStatistics([...((await session.getStats().catch(() => undefined))?.values() ?? [])])) onChange();
    }, POLL_INTERVAL_MS);
  }

  /** @param {MediaStreamTrack | null} track Has just got a source. It was idle for want of one. */
  resetTrack(track) {
    this.#statesByTrackID.delete(track?.id ?? '');
  }

  /** @param {MediaStreamTrack | null} track */
  isFrozen(track) {
    return (this.#statesByTrackID.get(track?.id ?? '')?.idlePollCount ?? 0) >= MAX_IDLE_POLL_COUNT;
  }

  /**
   * @param {any[]} statistics The entries of an RTCStatsReport.
   * @returns {boolean} True if a track has frozen or resumed.
   */
  #observeStatistics(statistics) {
    const previousStates = this.#statesByTrackID;
    /** @type {Map<string, number>} A track has one entry for each forwarder that has sent it. */
    const frameCounts = new Map();
    for (const { type, kind, trackIdentifier: id, framesDecoded = 0 } of statistics) {
      if (type === 'inbound-rtp' && kind === 'video') frameCounts.set(id, (frameCounts.get(id) ?? 0) + framesDecoded);
    }
    let hasChanged = false;
    this.#statesByTrackID = new Map([...frameCounts].map(([id, frameCount]) => {
      const previous = previousStates.get(id) ?? { frameCount: -1, idlePollCount: 0 };
      const idlePollCount = frameCount === previous.frameCount ? previous.idlePollCount + 1 : 0;
      hasChanged ||= idlePollCount >= MAX_IDLE_POLL_COUNT !== previous.idlePollCount >= MAX_IDLE_POLL_COUNT;
      return [id, { frameCount, idlePollCount }];
    }));
    return hasChanged;
  }
}
