/** @import { SourceKind } from '../client/sources.js' */

import { defineMessages, translate } from './localization.js';
import { captureScreen, configureScreen } from './screen_capture.js';

/** @typedef {'microphone' | 'camera'} DeviceKind */
/** @typedef {Record<DeviceKind, {isOn: boolean, deviceID: string}>} DevicePreferences An empty ID is the browser's default. */

/** @type {readonly DeviceKind[]} */
export const DEVICE_KINDS = ['microphone', 'camera'];

/** Firefox reports a busy camera as an AbortError. */
const BUSY_ERROR_NAMES = ['NotReadableError', 'AbortError'];

/** @type {Record<DeviceKind, Record<string, string>>} By the name of the browser's error, or by another cause. */
const PROBLEM_TEXTS = defineMessages({
  microphone: {
    NotAllowedError: 'This page is not allowed to use your microphone. Allow it in the site settings, next to the address bar, and in your system’s privacy settings. Then turn it on again.',
    NotFoundError: 'No microphone was found. Connect one, then turn it on.',
    NotReadableError: 'Another program is using your microphone. Close that program, then turn it on again.',
    failed: 'Your microphone could not start. Reconnect it, or choose another one.',
    switchFailed: 'That microphone could not start, so the previous one stays on. Close any other program that uses it.',
    paused: 'Your device has paused your microphone. End any call, and close other apps that use it.',
    disconnected: 'Your microphone was disconnected. Turn it on again to use another one.',
  },
  camera: {
    NotAllowedError: 'This page is not allowed to use your camera. Allow it in the site settings, next to the address bar, and in your system’s privacy settings. Then turn it on again.',
    NotFoundError: 'No camera was found. Connect one, then turn it on.',
    NotReadableError: 'Another program is using your camera. Close that program, then turn it on again.',
    failed: 'Your camera could not start. Reconnect it, or choose another one.',
    switchFailed: 'That camera could not start, so the previous one stays on. Close any other program that uses it.',
    paused: 'Your device has paused your camera. End any call, and close other apps that use it.',
    disconnected: 'Your camera was disconnected. Turn it on again to use another one.',
  },
});

/**
 * The participant's capture tracks. The last request for a source decides, in whatever order the devices start.
 * It dispatches `change` when any property changes, and `problem` with the text in `detail`.
 */
export class LocalDevices extends EventTarget {
  /** @type {Record<SourceKind, MediaStreamTrack | null>} */
  tracks = { microphone: null, camera: null, screen: null };
  /** @type {MediaStreamTrack | null} The sound of the shared screen. */
  screenAudioTrack = null;
  #isScreenVideo = false;
  /** @type {Record<SourceKind, string>} Why a source does not work as the participant has chosen. */
  problems = { microphone: '', camera: '', screen: '' };
  deviceIDs = { microphone: '', camera: '' };
  /** @type {Set<SourceKind>} The sources that the participant has turned on in this page. */
  chosenKinds = new Set();
  /** @type {Map<SourceKind, object>} The newest request of each source that waits for its device or for permission. */
  #pendingStarts = new Map();

  /** @param {DevicePreferences | undefined} preferences Without them, the default devices start. */
  restorePreferences(preferences) {
    for (const kind of DEVICE_KINDS) {
      this.deviceIDs[kind] = preferences?.[kind].deviceID ?? '';
      if (preferences?.[kind].isOn ?? true) this.#start(kind);
    }
  }

  /** @returns {DevicePreferences} */
  getPreferences() {
    const describe = (/** @type {DeviceKind} */ kind) => ({ isOn: this.isRequested(kind), deviceID: this.deviceIDs[kind] });
    return { microphone: describe('microphone'), camera: describe('camera') };
  }

  /** @param {SourceKind} kind */
  isStarting(kind) {
    return this.#pendingStarts.has(kind);
  }

  /** @param {SourceKind} kind A source that is starting is shown as on, so the press cancels its start. */
  toggle(kind) {
    if (this.isRequested(kind)) return this.stop(kind);
    this.chosenKinds.add(kind);
    this.#start(kind);
  }

  /**
   * Never turns a device on.
   * @param {DeviceKind} kind
   * @param {string} deviceID
   */
  selectDevice(kind, deviceID) {
    this.deviceIDs[kind] = deviceID;
    if (this.isRequested(kind)) this.#start(kind);
  }

  /** @param {boolean} isVideo Favors the frame rate over the resolution. */
  setScreenMode(isVideo) {
    this.#isScreenVideo = isVideo;
    // A session reads a track's contentHint when it is published.
    if (this.tracks.screen) this.#start('screen', '', new MediaStream([this.tracks.screen, this.screenAudioTrack].flatMap((track) => track?.clone() ?? [])));
  }

  /** @param {SourceKind} kind For the microphone, this includes the screen's sound. */
  stopPublishedSource(kind) {
    if (kind === 'microphone') {
      this.screenAudioTrack?.stop();
      this.screenAudioTrack = null;
    }
    this.#finishRequest(kind, null, '');
  }

  /** @param {SourceKind} kind */
  stop(kind) {
    if (this.isRequested(kind)) this.#finishRequest(kind, null, '');
  }

  /** @param {SourceKind} kind */
  isRequested(kind) {
    return this.tracks[kind] !== null || this.isStarting(kind);
  }

  /**
   * @param {SourceKind} kind
   * @param {string} [problem] Is reported if the source starts.
   * @param {MediaStream} [stream] Replaces a new capture.
   */
  async #start(kind, problem = '', stream = undefined) {
    const request = {};
    const isNewest = () => this.#pendingStarts.get(kind) === request;
    const previousID = this.tracks[kind]?.getSettings().deviceId;
    this.#pendingStarts.set(kind, request);
    this.problems[kind] = '';
    this.dispatchEvent(new Event('change'));
    try {
      stream ??= await this.#captureStream(kind).catch((error) => {
        if (!isNewest() || this.tracks[kind]?.readyState !== 'live' || !BUSY_ERROR_NAMES.includes(error.name)) throw error;
        // Many phones open one camera at a time.
        this.tracks[kind]?.stop();
        return this.#captureStream(kind);
      });
      const [track] = kind === 'microphone' ? stream.getAudioTracks() : stream.getVideoTracks();
      if (kind === 'screen') await configureScreen(track, this.#isScreenVideo);
      if (!isNewest()) return stream.getTracks().forEach((unused) => unused.stop());
      this.#watchTrack(kind, track);
      this.#finishRequest(kind, track, problem, stream.getAudioTracks()[0]);
    } catch (error) {
      if (!isNewest()) return;
      if (kind === 'screen' || !previousID || problem) return this.#finishRequest(kind, null, describeProblem(kind, /** @type {Error} */ (error)));
      this.deviceIDs[kind] = previousID;
      this.#start(kind, translate(PROBLEM_TEXTS[kind].switchFailed));
    }
  }

  /**
   * @param {SourceKind} kind
   * @param {MediaStreamTrack} track
   */
  #watchTrack(kind, track) {
    const initialPermission = queryPermission(kind);
    // The browser's own "Stop sharing" button also ends a track.
    track.onended = async () => {
      const problem = kind === 'screen' ? '' : await describeEndedTrack(kind, initialPermission);
      if (this.tracks[kind] === track) this.#finishRequest(kind, null, problem);
    };
    if (kind === 'screen') return;
    // An iPad mutes its tracks during a call, or while another app has the device.
    track.onmute = track.onunmute = () => {
      if (this.tracks[kind] === track) this.#setProblem(kind, track.muted ? translate(PROBLEM_TEXTS[kind].paused) : '');
    };
  }

  /**
   * @param {SourceKind} kind
   * @param {MediaStreamTrack | null} track
   * @param {string} problem
   * @param {MediaStreamTrack | null} [audioTrack] That of a screen.
   */
  #finishRequest(kind, track, problem, audioTrack = null) {
    this.#pendingStarts.delete(kind);
    this.tracks[kind]?.stop();
    this.tracks[kind] = track;
    if (kind === 'screen') {
      this.screenAudioTrack?.stop();
      this.screenAudioTrack = audioTrack;
    }
    this.#setProblem(kind, problem);
  }

  /**
   * @param {SourceKind} kind
   * @param {string} problem
   */
  #setProblem(kind, problem) {
    this.problems[kind] = problem;
    this.dispatchEvent(new Event('change'));
    if (problem) this.dispatchEvent(new CustomEvent('problem', { detail: problem }));
  }

  /**
   * @param {SourceKind} kind
   * @returns {Promise<MediaStream>} From the default device if the selected one is missing.
   */
  async #captureStream(kind) {
    if (kind === 'screen') return captureScreen();
    const selectedID = this.deviceIDs[kind];
    const deviceId = selectedID ? { exact: selectedID } : undefined;
    try {
      return await navigator.mediaDevices.getUserMedia(kind === 'camera' ? { video: { deviceId, width: 1280, height: 720, frameRate: 30 } } : { audio: { deviceId } });
    } catch (error) {
      if (!selectedID || !['OverconstrainedError', 'NotFoundError'].includes(/** @type {Error} */ (error).name)) throw error;
      if (this.deviceIDs[kind] === selectedID) this.deviceIDs[kind] = '';
      return this.#captureStream(kind);
    }
  }
}

/**
 * @param {SourceKind} kind
 * @returns {Promise<PermissionState | undefined>} Undefined if the browser has no permission of that name.
 */
async function queryPermission(kind) {
  return navigator.permissions?.query({ name: /** @type {PermissionName} */ (kind) }).then(({ state }) => state, () => undefined);
}

/**
 * A track ends in the same way whether its device is unplugged or its permission is revoked.
 * @param {DeviceKind} kind
 * @param {Promise<PermissionState | undefined>} initialPermission
 */
async function describeEndedTrack(kind, initialPermission) {
  const permission = await queryPermission(kind);
  const isRevoked = permission === 'denied' || (permission === 'prompt' && (await initialPermission) === 'granted');
  return translate(PROBLEM_TEXTS[kind][isRevoked ? 'NotAllowedError' : 'disconnected']);
}

/**
 * @param {SourceKind} kind
 * @param {Error} error
 */
function describeProblem(kind, error) {
  // The browser reports a canceled choice of screen as a denied permission.
  if (kind === 'screen') return translate('No screen was shared.');
  return translate(PROBLEM_TEXTS[kind][error.name] ?? PROBLEM_TEXTS[kind].failed);
}
