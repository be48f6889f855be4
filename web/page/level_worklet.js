// Reports the RMS level of an input. Unlike a timer, an audio worklet is not throttled while the teacher presents another window.

const BLOCK_DURATION_MS = 50;
const { AudioWorkletProcessor, registerProcessor, sampleRate } = /** @type {any} */ (globalThis);

registerProcessor('level', class extends AudioWorkletProcessor {
  #squareSum = 0;
  #sampleCount = 0;

  /** @param {Float32Array[][]} inputs */
  process([[samples = new Float32Array()]]) {
    for (const sample of samples) this.#squareSum += sample * sample;
    this.#sampleCount += samples.length;
    const durationMs = (1000 * this.#sampleCount) / sampleRate;
    if (durationMs >= BLOCK_DURATION_MS) {
      this.port.postMessage({ level: Math.sqrt(this.#squareSum / this.#sampleCount), durationMs });
      this.#squareSum = this.#sampleCount = 0;
    }
    return true;
  }
});
