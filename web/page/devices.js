/** @import { SourceKind } from '../client/sources.js' */

/** @type {Record<string, string>} */
const DEVICE_ERROR_TEXTS = {
  NotAllowedError: 'is blocked. Allow it in the browser’s site settings.',
  NotFoundError: 'was not found.',
  NotReadableError: 'is in use by another program.',
};

/** The participant's capture tracks. It dispatches `change` when one starts or stops. */
export class LocalDevices extends EventTarget {
  /** @type {Record<SourceKind, MediaStreamTrack | null>} */
  tracks = { microphone: null, camera: null, screen: null };
  /** The selected devices. An empty ID is the browser's default. */
  deviceIDs = { microphone: '', camera: '' };
  /** @type {(kind: SourceKind) => void} Called when the browser ends a track, as its "Stop sharing" button does. */
  onTrackEnded = () => {};
  /** @type {Map<SourceKind, Promise<MediaStreamTrack>>} Starts that wait for the device or for the participant's permission. */
  pendingStarts = new Map();

  /** @param {SourceKind} kind */
  start(kind) {
    const result = this.#startTrack(kind).finally(() => this.pendingStarts.delete(kind));
    this.pendingStarts.set(kind, result);
    return result;
  }

  /** @param {SourceKind} kind */
  async #startTrack(kind) {
    const [track] = (await this.#captureStream(kind)).getTracks();
    if (kind === 'screen') track.contentHint = 'detail';
    track.onended = () => {
      this.stop(kind);
      this.onTrackEnded(kind);
    };
    this.#replaceTrack(kind, track);
    return track;
  }

  /** @param {SourceKind} kind */
  stop(kind) {
    if (this.tracks[kind]) this.#replaceTrack(kind, null);
  }

  /**
   * @param {SourceKind} kind
   * @param {MediaStreamTrack | null} track
   */
  #replaceTrack(kind, track) {
    this.tracks[kind]?.stop();
    this.tracks[kind] = track;
    this.dispatchEvent(new Event('change'));
  }

  /** @param {SourceKind} kind */
  async #captureStream(kind) {
    try {
      if (kind === 'screen') return await navigator.mediaDevices.getDisplayMedia({ video: { width: { max: 1920 }, frameRate: 10 } });
      const deviceId = this.deviceIDs[kind] ? { exact: this.deviceIDs[kind] } : undefined;
      const constraints = kind === 'camera' ? { video: { deviceId, width: 1280, height: 720, frameRate: 30 } } : { audio: { deviceId } };
      return await navigator.mediaDevices.getUserMedia(constraints);
    } catch (error) {
      // The browser reports a canceled choice of screen as a denied permission.
      if (kind === 'screen' && error instanceof Error && error.name === 'NotAllowedError') throw new Error('No screen was shared.', { cause: error });
      const reason = (error instanceof Error && DEVICE_ERROR_TEXTS[error.name]) || `could not start: ${error}`;
      throw new Error(`The ${kind} ${reason}`, { cause: error });
    }
  }
}
