// Divides a microphone's signal into utterances. It has no I/O.

/** The RMS level of -40 dBFS. Silence is not sent, because speech-to-text models invent words for it. */
const MIN_SPEECH_LEVEL = 0.01;
/** A shorter sound is a click or a cough. */
const MIN_SPEECH_MS = 200;
const MAX_LEADING_SILENCE_MS = 2000;
/** An utterance ends at a pause. A long one ends between two words, and at last anywhere, so that its caption is not late. */
const PAUSE_MS = 600;
const WORD_GAP_MS = 100;
const LONG_UTTERANCE_MS = 4000;
const MAX_UTTERANCE_MS = 8000;

/** Decides where one segment of the signal ends. */
export class UtteranceDetector {
  /** From the first speech to the present. */
  utteranceMs = 0;
  silenceMs = 0;
  #speechMs = 0;

  get hasSpeech() {
    return this.#speechMs >= MIN_SPEECH_MS;
  }

  /**
   * @param {number} level
   * @param {number} durationMs
   * @returns {boolean} True if the segment ends after this block.
   */
  addBlock(level, durationMs) {
    const isSpeech = level >= MIN_SPEECH_LEVEL;
    this.silenceMs = isSpeech ? 0 : this.silenceMs + durationMs;
    if (isSpeech) this.#speechMs += durationMs;
    if (this.#speechMs === 0) return this.silenceMs >= MAX_LEADING_SILENCE_MS;
    this.utteranceMs += durationMs;
    return this.utteranceMs >= MAX_UTTERANCE_MS || this.silenceMs >= (this.utteranceMs >= LONG_UTTERANCE_MS ? WORD_GAP_MS : PAUSE_MS);
  }
}
