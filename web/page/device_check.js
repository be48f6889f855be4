/** @import { LocalDevices } from './devices.js' */

import { attachTrack, findElement, handleClick, runAction, setPressed, setVisible } from './dom.js';

const DEVICE_KINDS = /** @type {const} */ (['microphone', 'camera']);
const LEVEL_INTERVAL_MS = 80;

/**
 * Shows the preview until the participant presses Join.
 * @param {LocalDevices} devices
 * @param {boolean} canPublish
 * @returns {Promise<void>}
 */
export function runDeviceCheck(devices, canPublish) {
  setVisible('#preview', canPublish);
  setVisible('#device-choices', canPublish);
  const levelMeter = new LevelMeter();
  const render = () => {
    attachTrack(findElement('#preview video', HTMLVideoElement), devices.tracks.camera);
    setVisible('#preview .placeholder', !devices.tracks.camera);
    levelMeter.setTrack(devices.tracks.microphone);
    for (const kind of DEVICE_KINDS) setPressed(`#preview-${kind}`, devices.tracks[kind] !== null);
    runAction(() => renderDeviceChoices(devices));
  };
  devices.addEventListener('change', render);
  for (const kind of DEVICE_KINDS) {
    handleClick(`#preview-${kind}`, () => (devices.tracks[kind] ? devices.stop(kind) : devices.start(kind)));
    const select = findElement(`#${kind}-choice`, HTMLSelectElement);
    select.addEventListener('change', () => {
      devices.deviceIDs[kind] = select.value;
      runAction(() => devices.start(kind));
    });
    if (canPublish) runAction(() => devices.start(kind));
  }
  return new Promise((resolve) => {
    handleClick('#join', () => {
      devices.removeEventListener('change', render);
      attachTrack(findElement('#preview video', HTMLVideoElement), null);
      levelMeter.setTrack(null);
      resolve();
    });
  });
}

/** @param {LocalDevices} devices */
async function renderDeviceChoices(devices) {
  const available = await navigator.mediaDevices.enumerateDevices();
  for (const kind of DEVICE_KINDS) {
    const activeID = devices.tracks[kind]?.getSettings().deviceId ?? devices.deviceIDs[kind];
    const options = available
      .filter((device) => device.kind === (kind === 'camera' ? 'videoinput' : 'audioinput'))
      .map((device) => new Option(device.label || `Default ${kind}`, device.deviceId, false, device.deviceId === activeID));
    findElement(`#${kind}-choice`, HTMLSelectElement).replaceChildren(...options);
  }
}

/** Shows the microphone's peak level. */
class LevelMeter {
  #meter = findElement('#microphone-level', HTMLMeterElement);
  /** @type {MediaStreamTrack | null} */
  #track = null;
  #stop = () => {};

  /** @param {MediaStreamTrack | null} track */
  setTrack(track) {
    if (track === this.#track) return;
    this.#track = track;
    this.#stop();
    this.#stop = track ? this.#start(track) : () => {};
  }

  /** @param {MediaStreamTrack} track */
  #start(track) {
    const context = new AudioContext();
    const analyser = context.createAnalyser();
    context.createMediaStreamSource(new MediaStream([track])).connect(analyser);
    const samples = new Float32Array(analyser.fftSize);
    const timer = setInterval(() => {
      analyser.getFloatTimeDomainData(samples);
      this.#meter.value = Math.sqrt(Math.max(0, ...samples));
    }, LEVEL_INTERVAL_MS);
    return () => {
      clearInterval(timer);
      context.close();
      this.#meter.value = 0;
    };
  }
}
