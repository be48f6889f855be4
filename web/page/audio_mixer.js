/** Combines the microphone and the sound of a shared screen, because a member has one audio source. */
export class AudioMixer {
  /** @type {MediaStreamTrack[]} */
  #inputs = [];
  /** @type {MediaStreamTrack | null} */
  #output = null;
  /** @type {AudioContext | null} */
  #context = null;

  /**
   * @param {MediaStreamTrack[]} inputs
   * @returns {MediaStreamTrack | null} The same track as long as inputs stays the same. A single input is returned itself.
   */
  mixTracks(inputs) {
    if (inputs.length === this.#inputs.length && inputs.every((track) => this.#inputs.includes(track))) return this.#output;
    this.#context?.close();
    [this.#inputs, this.#output, this.#context] = [inputs, inputs[0] ?? null, null];
    if (inputs.length > 1) {
      const context = (this.#context = new AudioContext());
      const destination = context.createMediaStreamDestination();
      for (const track of inputs) context.createMediaStreamSource(new MediaStream([track])).connect(destination);
      [this.#output] = destination.stream.getTracks();
    }
    return this.#output;
  }
}
