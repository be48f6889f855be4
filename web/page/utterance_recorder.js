import { UtteranceDetector } from './utterance_detector.js';

export const WORKLET_URL = new URL('level_worklet.js', import.meta.url);
/** The audio is sent a second time, beside the media. */
const BITS_PER_SECOND = 24_000;
const FORMATS = ['webm', 'mp4'];
/** Firefox never starts an audio context on a computer without an output device. */
const START_TIMEOUT_MS = 5000;

/** @typedef {{file: Blob, format: string, startUnixMs: number, durationMs: number, rosterVersion: number}} Utterance */

/** Encodes each utterance of a track as a file of its own. */
export class UtteranceRecorder {
  #context = new AudioContext();
  #format = FORMATS.find((format) => MediaRecorder.isTypeSupported(`audio/${format}`)) ?? FORMATS[0];
  /** @type {{recorder: MediaRecorder, detector: UtteranceDetector, rosterVersion: number} | null} */
  #segment = null;
  #isStopped = false;
  #stream;
  #getRosterVersion;
  #onUtterance;

  /**
   * @param {MediaStreamTrack} track
   * @param {() => number} getRosterVersion Each utterance has its result at the start of the speech.
   * @param {(utterance: Utterance) => void} onUtterance
   */
  constructor(track, getRosterVersion, onUtterance) {
    this.#getRosterVersion = getRosterVersion;
    this.#stream = new MediaStream([track]);
    this.#onUtterance = onUtterance;
  }

  /** @returns {Promise<void>} Rejected if the track's level cannot be measured. */
  async start() {
    this.#startSegment();
    await this.#context.audioWorklet.addModule(WORKLET_URL).catch((error) => this.#isStopped || Promise.reject(error));
    if (this.#isStopped) return;
    const meter = new AudioWorkletNode(this.#context, 'level', { numberOfOutputs: 0 });
    meter.port.onmessage = ({ data: { level, durationMs } }) => this.#addBlock(level, durationMs);
    this.#context.createMediaStreamSource(this.#stream).connect(meter);
    await Promise.race([this.#context.resume().catch(() => {}), new Promise((resolve) => setTimeout(resolve, START_TIMEOUT_MS))]);
    if (!this.#isStopped && this.#context.state !== 'running') throw new Error(`the audio context is ${this.#context.state} after ${START_TIMEOUT_MS} ms`);
  }

  /** An unfinished utterance is still reported. */
  stop() {
    this.#isStopped = true;
    this.#startSegment();
    this.#context.close();
  }

  /**
   * @param {number} level
   * @param {number} durationMs
   */
  #addBlock(level, durationMs) {
    const segment = this.#segment;
    if (segment?.detector.utteranceMs === 0) segment.rosterVersion = this.#getRosterVersion();
    if (segment?.detector.addBlock(level, durationMs)) this.#startSegment();
  }

  /** The next recorder starts before the previous one stops, so that no sample is lost. */
  #startSegment() {
    const previous = this.#segment;
    this.#segment = null;
    if (!this.#isStopped && this.#stream.active) {
      const recorder = new MediaRecorder(this.#stream, { mimeType: `audio/${this.#format}`, audioBitsPerSecond: BITS_PER_SECOND });
      const segment = { recorder, detector: new UtteranceDetector(), rosterVersion: 0 };
      // The end of the track also stops a recorder.
      recorder.ondataavailable = ({ data: file }) => {
        const { detector: { hasSpeech, utteranceMs, silenceMs }, rosterVersion } = segment;
        if (hasSpeech && file.size > 0) this.#onUtterance({ file, format: this.#format, startUnixMs: Date.now() - utteranceMs, durationMs: utteranceMs - silenceMs, rosterVersion });
      };
      recorder.start();
      this.#segment = segment;
    }
    previous?.recorder.stop();
  }
}
