/** @import { ServerMessage } from './messages.js' */
/** @import { VersionHistory } from './version_history.js' */

/** Exceeds the captions that a resume repeats. */
const MAX_REMEMBERED_ID_COUNT = 1000;

/**
 * @typedef {object} CaptionOptions
 * @property {string} [speakerID] The member of the same room who said the text. By default, the sender.
 * @property {number} [room] The room of the speech. The caption is refused if the sender has left it.
 * @property {number} [startUnixMs] The start of the speech, on the local clock.
 * @property {number} [durationMs]
 * @property {number} [rosterVersion] The session's at the start of the speech. Audio is refused if a teacher has muted the sender since.
 * @property {number} [endRosterVersion] The session's at the end of the speech. A recording omits the caption unless it ran in both versions.
 *   Both default to the versions at startUnixMs and durationMs later, for speech of the last minute.
 */

/**
 * @param {string | {audio: Uint8Array, format: string}} content A text, or a file with one utterance of the sender.
 * @param {CaptionOptions} options
 * @param {number} clockOffsetMs The owner gateway's wall clock less the local one.
 * @param {VersionHistory} versions
 */
export function buildCaption(content, { speakerID, room, startUnixMs, durationMs = 0, rosterVersion, endRosterVersion }, clockOffsetMs, versions) {
  const startTimeMs = performance.now() - Math.max(durationMs, startUnixMs ? Date.now() - startUnixMs : 0);
  const speechVersions = { roster_version: rosterVersion ?? versions.findVersionAt(startTimeMs), end_roster_version: endRosterVersion ?? versions.findVersionAt(startTimeMs + durationMs) };
  const body = typeof content === 'string' ? { text: content } : { audio: btoa(Array.from(content.audio, (byte) => String.fromCharCode(byte)).join('')), audio_format: content.format };
  return { ...body, speaker_id: speakerID, room, start_unix_ms: startUnixMs && Math.round(startUnixMs + clockOffsetMs), duration_ms: Math.round(durationMs), ...speechVersions };
}

/** Turns the gateway's captions and their repetitions into one event per caption. */
export class CaptionReceiver {
  /** @type {Set<string>} The ID and time of each caption, because a later lesson can repeat an ID. */
  #receivedKeys = new Set();
  #target;

  /** @param {EventTarget} target */
  constructor(target) {
    this.#target = target;
  }

  /** @param {ServerMessage} message */
  handleMessage({ captions = [] }) {
    for (const detail of captions) {
      const key = `${detail.id} ${detail.start_unix_ms}`;
      if (this.#receivedKeys.has(key)) continue;
      const [oldestKey] = this.#receivedKeys.add(key);
      if (this.#receivedKeys.size > MAX_REMEMBERED_ID_COUNT) this.#receivedKeys.delete(oldestKey);
      this.#target.dispatchEvent(new CustomEvent('caption', { detail }));
    }
  }
}
