import { PATH_POLL_INTERVAL_MS } from './path_monitor.js';

/** The key of the member's own microphone. No source has this ID. */
export const OWN_SOURCE_ID = 0;
/** The totalAudioEnergy of -50 dBov during one interval. */
const MIN_SPEECH_ENERGY = (1e-5 * PATH_POLL_INTERVAL_MS) / 1000;
/** 2 s span the pauses within speech. */
const HOLD_INTERVAL_COUNT = 2000 / PATH_POLL_INTERVAL_MS;

/** Detects which microphones are audible, from a transport's statistics. */
export class VoiceActivity {
  /** @type {Map<string, number>} The last totalAudioEnergy of each statistics entry. */
  #energies = new Map();
  /** @type {Map<number, number>} The intervals for which each source stays active. */
  #remainingCounts = new Map();

  /** @param {number} sourceID */
  isActive(sourceID) {
    return this.#remainingCounts.has(sourceID);
  }

  /**
   * @param {{id?: string, type?: string, trackIdentifier?: string, totalAudioEnergy?: number}[]} statistics
   * @param {(trackID: string | undefined) => number | undefined} findSourceID Returns the source of an audio slot.
   * @returns {boolean} True if the active sources have changed.
   */
  observeStatistics(statistics, findSourceID) {
    const previous = this.#remainingCounts;
    const current = new Map([...previous].filter(([, count]) => count > 1).map(([sourceID, count]) => [sourceID, count - 1]));
    const previousEnergies = this.#energies;
    this.#energies = new Map();
    for (const { id = '', type, trackIdentifier, totalAudioEnergy: energy } of statistics) {
      if (energy === undefined) continue;
      const sourceID = type === 'media-source' ? OWN_SOURCE_ID : findSourceID(trackIdentifier);
      if (sourceID !== undefined && energy - (previousEnergies.get(id) ?? energy) > MIN_SPEECH_ENERGY) current.set(sourceID, HOLD_INTERVAL_COUNT);
      this.#energies.set(id, energy);
    }
    this.#remainingCounts = current;
    return current.size !== previous.size || [...current.keys()].some((sourceID) => !previous.has(sourceID));
  }
}
