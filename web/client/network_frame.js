/** Gathering host candidates takes about 100 ms. */
const GATHERING_TIMEOUT_MS = 500;

/**
 * Chromium tells a document of a new local address up to 2 s late, but a new document starts with the current ones.
 * A peer connection of this hidden frame bridges that time. It needs a document.body. At each change between the frame and
 * the page, the session's audioStream changes and the camera restarts at its base layer.
 */
export class NetworkFrame {
  #element = document.body.appendChild(Object.assign(document.createElement('iframe'), { hidden: true }));
  #window = /** @type {Window & typeof globalThis} */ (this.#element.contentWindow);
  /** @type {AudioContext | null} */
  #audioContext = null;

  /**
   * @param {Set<string>} knownAddresses
   * @returns {Promise<NetworkFrame | null>} Null if the computer has no other address.
   */
  static async openForNewAddress(knownAddresses) {
    const frame = new NetworkFrame();
    const probe = frame.createPeerConnection({});
    const hasNewAddress = await new Promise((resolve) => {
      setTimeout(resolve, GATHERING_TIMEOUT_MS, false);
      probe.onicecandidate = ({ candidate }) => {
        // Without the permission for a device, the address is hidden and the socket has the wildcard address.
        if (candidate?.address && !candidate.address.endsWith('.local') && !knownAddresses.has(candidate.address)) resolve(true);
      };
      probe.createDataChannel('');
      probe.setLocalDescription().catch(() => resolve(false));
    });
    probe.close();
    if (hasNewAddress) return frame;
    frame.close();
    return null;
  }

  /** @param {RTCConfiguration} configuration */
  createPeerConnection(configuration) {
    return new this.#window.RTCPeerConnection(configuration);
  }

  /**
   * Only an element of the frame can play the audio that the frame receives.
   * @param {MediaStreamTrack} track
   * @returns {MediaStreamTrack} A copy that the page can play.
   */
  exportAudioTrack(track) {
    const stream = new this.#window.MediaStream([track]);
    const player = Object.assign(this.#window.document.createElement('audio'), { srcObject: stream, muted: true, autoplay: true });
    this.#window.document.body.append(player);
    this.#audioContext ??= new AudioContext();
    const destination = this.#audioContext.createMediaStreamDestination();
    this.#audioContext.createMediaStreamSource(stream).connect(destination);
    return destination.stream.getAudioTracks()[0];
  }

  close() {
    this.#audioContext?.close();
    this.#audioContext = null;
    this.#element.remove();
  }
}
